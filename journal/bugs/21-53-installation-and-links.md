# 21.53: `district install` gave harmful advice, or omitted a linked `state`

**Found by** the tester of the last fixes, a model, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `nodes` linked to the destination, the error of [21.52](21-52-interrupted-installation.md) advised deleting the only copy. | Each file was compared with itself. | The command refuses a destination that is the original. |
| After a kill that followed the deletion of `identity.key`, a repetition advised revoking the device, and `district.key` stayed behind unnoticed. | Only that file identifies a node's directory, and the deletion had no order. | It is deleted last. |
| With a linked `state`, the command succeeded, and the installed node had no messages. 0.5.0 has this too. | `Path.rglob` does not enter a linked directory. | A link that is not to a file is refused by name. |

**Cost.** A linked `state` must be replaced by its target first.

**Test.** `test_installation_into_the_same_directory_does_not_advise_a_deletion` and the two tests after it, in `tests/provisioning/test_installation.py`. Each fails without its fix.
On real processes, the finder's script passes for the same directory, and stops at the refusal for a linked `state`. A kill at each of the seven deletions left a remainder that the repetition recognized.

# 21.54: with links, `install` and `remove-secrets` could still delete a node's only keys

**Found by** the tester of the final fixes, a model, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `nodes` linked elsewhere, an installation into the node's own directory deleted the original and the copy. 0.5.0 has this too. | Only equal paths were refused. | The destination and each of its parents are compared with the original by inode. |
| With a bind mount, or links to the files, the error of 21.52 advised deleting the only copy. | Paths were compared instead of inodes. | The same, and a file is no copy of itself. |
| `remove-secrets` deleted the keys of a node whose `state` linked to an unmounted disk. 0.5.0 has this too. | `Path.exists` follows the link. | A dangling link counts as state. |

**Test.** `test_installation_into_the_linked_original_deletes_nothing` and the two tests after it, in `tests/provisioning/test_installation.py`, fail without the fixes. In the finder's script, each case is now refused. No other tester has tried the change.

# 21.48: `backup` reported "keys and messages" for a copy without messages

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** With `state` as a link to an empty mount point, `backup` succeeded with that text and copied no database.

**Cause.** The fix of 21.40 refuses only an absent target, and the text was a constant.

**Fix.** `backup` refuses a `state` that links to an empty directory. The text depends on whether the copy has a database, which also covers a `state` that is itself the mount point.

**Test.** `test_backup_refuses_a_symbolic_link_to_an_empty_mount_point` in `tests/node/test_backup_faults.py`, and the test after it.

**Cost.** A node with a linked `state` must run once before its first backup. An empty `state` that is no link cannot be told from a node that has never run, so the exit status is 0 there.

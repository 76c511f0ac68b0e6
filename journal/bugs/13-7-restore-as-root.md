# `restore` as root locked the service user out

**Found by.** The tester of messaging leads, a model, on real processes.

**Symptom.** `restore` exited with 0, and the node could not start.

**Cause.** The restored files belonged to the caller.

**Fix.** Root gives them to the owner of the target directory, or of its parent.

**Test.** `tests/node/test_restore.py::test_restore_as_root_keeps_the_owner`.

**Cost.** None.

# SIGTERM left a hidden copy of the secret keys

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** After an ended `backup` or `district install`, the stick had `identity.key` in a hidden directory.

**Cause.** Only an exception removed the staging directory, whose name was random.

**Fix.** SIGTERM and SIGHUP raise an exception during staging. The name follows from the target, so repeating the command also removes what SIGKILL or a power
loss left.

**Test.** `tests/node/test_restore.py::test_ended_backup_leaves_no_hidden_keys`.

**Cost.** None.

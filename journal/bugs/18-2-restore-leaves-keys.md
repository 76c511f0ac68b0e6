# A killed restore left secret keys in a hidden directory

**Found by.** It was a lead from an earlier release. The fixer of storage, a model, reproduced it by killing a process.

**Symptom.** `.restore` kept the backup's keys until the next restore.

**Cause.** The keys were copied before the database, which is the long step, and only a restore removed the directory.

**Fix.** A merge stages only the database, and reads the keys from the backup itself. For a new target, the keys are copied last. A start removes `.restore` and the temporary files of key writes.

**Test.** `test_restore_that_is_killed_leaves_no_key` in `tests/node/test_backup_faults.py`, and the test after it.

**Cost.** None.

**Open.** A new target appears by one rename, so that it is complete or absent. Its keys must have another name just before that, and no handler runs after SIGKILL or a power loss.
In that moment, they stay in a directory of mode 700 beside the target, until the command is repeated. Writing them after the rename would leave an incomplete node instead. The case `before_its_last_rename` is the expected failure.

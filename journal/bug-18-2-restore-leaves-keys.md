# A killed restore left secret keys in a hidden directory

**Found by.** It was a lead from the previous release. The fixer of storage, a model, reproduced it by killing a process.

**Symptom.** `.restore` kept the backup's keys until the next restore.

**Cause.** The keys were copied before the database, which is the long step, and only a restore removed the directory.

**Fix.** The keys are copied last. A start removes `.restore` and the temporary files of key writes. A kill between the copy of the keys and the end of a merge leaves them
until that start. The private staging directory of a new target is still removed only when the command is repeated.

**Test.** `tests/node/test_backup_faults.py::test_start_removes_the_temporary_files_of_a_killed_process`, and the test before it.

**Cost.** None.

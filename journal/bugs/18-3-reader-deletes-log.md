# `backup` and `export` deleted the log of an empty database

**Found by.** The tester of the operator's tools, a model, on real processes.

**Symptom.** Twenty recoverable messages were lost. `restore` also accepted an empty database.

**Cause.** Readers checked only the log. SQLite deletes the log of an empty file.

**Fix.** Readers also check the header, as a start does. `backup` refuses a log or a replacement that lacks its database.

**Test.** `tests/node/test_backup_faults.py::test_log_of_an_empty_database_is_left_for_the_recovery`, and the next two tests.

**Cost.** None.

# A migration without space left a file that no release could open

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** Neither the new nor the earlier release started.

**Cause.** `upgrade_schema` committed each step.

**Fix.** All steps are one transaction.

**Test.** `tests/messaging/store/test_schema_failure.py::test_migration_without_space_leaves_the_earlier_schema`.

**Cost.** The write-ahead log holds all steps at once.

# An empty database file was replaced with no report

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** The node started with no messages and no warning, and deleted the write-ahead log.

**Cause.** SQLite takes an empty file for a new one.

**Fix.** A new database appears atomically with its schema, so an empty file, or a log without its file, is always damage. The log's rows are recovered.

**Test.** `tests/messaging/store/test_file_damage.py::test_empty_or_missing_file_is_reported_and_its_log_is_read`.

**Cost.** None measured.

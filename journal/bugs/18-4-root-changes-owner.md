# `publish` as root locked out the service user

**Found by.** The tester of the operator's tools, a model, on real processes.

**Symptom.** The node failed with "Permission denied".

**Cause.** The replaced roster and key belonged to root.

**Fix.** `write_private_file` keeps the owner of a file that root replaces, in every command.

**Test.** `tests/node/test_backup_faults.py::test_file_that_root_replaces_keeps_its_owner`.

**Cost.** None.

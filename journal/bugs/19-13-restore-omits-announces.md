# A merge did not restore a gateway's presigned announces

- **Found by** the tester of the gateways, a model.
- **Symptom.** `announces.bin` was still missing after `restore` onto the same gateway.
- **Cause.** The file was new, and not among those that a merge replaces.
- **Fix.** A merge copies it if it is missing.
- **Test.** `test_merge_restores_missing_presigned_announces` in `tests/node/test_backup_faults.py`.
- **Cost.** None.

# SOS copies were unreadable after a revocation

- **Found by** the tester of command, a model.
- **Symptom.** Once the lost coordinator was revoked, the next one did not show its proven SOS.
- **Cause.** Only the newest command key was tried.
- **Fix.** Every accepted key is tried, and a new roster repeats the request. A revoked coordinator has the earlier keys, so only an SOS entry is merged.
- **Test.** `test_copy_is_readable_after_its_coordinator_is_revoked` in `tests/incident/test_sos_ends.py`.
- **Cost.** None.

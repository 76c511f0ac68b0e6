# A relay reported a full disk after it had saved the roster

- **Found by** a tester of 0.4.0, a model.
- **Symptom.** `membership.last_update_error` kept the storage error until the next restart.
- **Cause.** The updater kept a second copy of the writer's error, and never cleared it.
- **Fix.** Only the writer reports storage errors.
- **Test.** `test_revocation_applies_on_a_full_disk_and_is_saved_later` in `tests/node/updates/test_unsaved_revocation.py`, simulated.
- **Cost.** None.

# The API confirmed a roster update that it had not saved

- **Found by** the lead, a model, in a comparison of 0.4.0 with 0.2.0.
- **Symptom.** On a full disk, `POST /membership/update` returned 200, and a restart discarded the update. 0.2.0 returned 507.
- **Cause.** Since [17.25](17-25-full-disk-ignores-revocation.md), a change takes effect in memory, and only a field of the response showed that it was unsaved.
- **Fix.** The route repeats any pending write, and returns 507 unless all is stored. The change stays in force. `publish` continues with the rest of the change, and then exits with an error, as before.
- **Test.** `test_update_that_is_in_force_but_unsaved_gets_status_507` in `tests/node/updates/test_full_disk_processes.py`, on a real process.
- **Cost.** The `publish` of 0.4.0 stops at the first 507 of a newer node, and has to be repeated for each update.

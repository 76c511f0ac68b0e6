# A failed closure hid a live SOS

- **Found by** the tester of command, a model.
- **Symptom.** The SOS stayed closed after its closer was revoked, and acknowledged after its closure expired.
- **Cause.** Only an expiry counted as a failure, and an earlier acknowledgement outlasted the closure.
- **Fix.** A revoked author's answer lapses once the sender is heard after its creation. A lapsed closure voids the acknowledgements before it.
- **Test.** `test_sos_is_open_after_its_closure_has_failed_and_can_be_acknowledged_again` in `tests/incident/test_sos_ends.py`.
- **Cost.** None.

# A revocation moved an SOS back to an old position in TAK

- **Found by** the tester of clients, a model, on real processes.
- **Symptom.** Once its sender was revoked, the alert returned to the SOS's own position. If that had none, TAK got no cancellation.
- **Cause.** The feed's positions omit revoked members, and it fell back on the SOS.
- **Fix.** It first takes the newest saved position of the sender.
- **Test.** `test_tak_alert_stays_at_the_newest_position_of_a_revoked_sender` in `tests/incident/test_sos_ends.py`.
- **Cost.** None.

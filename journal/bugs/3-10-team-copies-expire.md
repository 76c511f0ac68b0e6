# The team's copies expired after an hour

- **Found by** the tester of command, a model.
- **Symptom.** A teammate that was reachable after 70 minutes never got the SOS. A named coordinator never got a repeated cancellation.
- **Cause.** The copies had the default expiry and were sent once. Only `command` was answered.
- **Fix.** The copies last 6 hours and are renewed. The end is repeated to every member that acknowledges.
- **Test.** `test_teammate_that_returns_late_gets_the_sos_and_exports_it` in `tests/incident/test_sos_ends.py`.
- **Cost.** Retries to absent teammates continue for 6 hours.

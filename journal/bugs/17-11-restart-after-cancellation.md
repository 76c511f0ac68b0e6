# A restart dropped the broadcast of a cancellation

- **Found by** the tester of recorded histories, a model.
- **Symptom.** A neighbor kept its alarm.
- **Cause.** A start resumed only the alerts that had not ended.
- **Fix.** It also resumes the broadcasts of an end that is under 6 hours old.
- **Test.** `test_nearby_handheld_that_was_off_learns_of_the_end` in `tests/incident/test_sos_ends.py`.
- **Cost.** None beyond the broadcasts.

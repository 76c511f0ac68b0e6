# A reopening was never broadcast if its author stopped

- **Found by** the tester of the fix of bug 3.9, a model, on real processes. That fix caused it, and no release has it.
- **Symptom.** The coordinator stopped within a minute of acknowledging a reopened SOS. Handhelds of other teams kept the live SOS as `closed`.
- **Cause.** The broadcast waited for the next poll, and no peer takes over a message that its recipient has proven.
- **Fix.** The first broadcast leaves at once.
- **Test.** `test_reopening_reaches_another_team_if_its_author_then_stops` in `tests/incident/test_sos_ends.py`.
- **Cost.** None.
- **Still open** (the case `missed_reopening`). Only the author repeats it, so a handheld outside the team that misses every broadcast until the author stops keeps `closed`. Letting every coordinator repeat it would multiply the airtime by their number, and the outbox's lease lasts only while a message is pending.

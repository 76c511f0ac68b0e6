# A reopening was never broadcast if its author stopped

- **Found by** the tester of the fix of bug 3.9, a model, on real processes. That fix caused it, and no release has it.
- **Symptom.** The coordinator stopped within a minute of acknowledging a reopened SOS. Handhelds of other teams kept the live SOS as `closed`.
- **Cause.** The broadcast waited for the next poll, and no peer takes over a message that its recipient has proven.
- **Fix.** The first broadcast leaves at once.
- **Test.** `test_reopening_reaches_another_team_if_its_author_then_stops` in `tests/incident/test_sos_ends.py`.
- **Second fix.** Only the author repeated it, so a handheld that was off until the author stopped kept `closed`. The same held for a closure after a reopening. Once such an answer is proven, the coordinators now contend for a lease on it, and the holder repeats it. Letting every coordinator repeat it would multiply the airtime by their number.
- **Cost.** A claim to each peer every 3 s, for 6 hours after a reopening. One more broadcast at each takeover. An author with 0.5.0 claims nothing, so a newer peer repeats its answer too.
- **Tests.** The case `missed_reopening`, `test_one_coordinator_repeats_a_reopening` and `test_closure_after_a_reopening_reaches_another_team_if_its_author_then_stops`. On real processes, the handheld stayed `closed` for the 10 minutes of the run with 0.5.0, and followed with the fix.

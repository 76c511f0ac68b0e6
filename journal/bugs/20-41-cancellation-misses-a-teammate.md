# An absent teammate kept a cancelled SOS, and `sos close` sent nothing

- **Found by** a reviewer of the SOS code, a model, by reading. The simulator repeats it; it was not run on real processes.
- **Symptom.** A sender cancels its SOS while an alerted teammate is off, and is then switched off itself. The teammate keeps the SOS as open, and `command` had no way to end it there.
- **Cause.** Only the sender passes a cancellation on, and `close_alert` ignored any SOS that had ended.
- **Fix.** `sos close` now sends the first closure of a cancelled SOS, which reaches the team and is broadcast as any other. The coordinators keep showing `cancelled`.
- **Cost.** That of a closure, if a person closes an SOS that has just been cancelled.
- **Test.** `test_absent_teammate_learns_of_the_cancellation_of_a_sender_that_is_then_off` in `tests/incident/test_sos_ends.py`.
- **Still open** (the case `missed_cancellation`). Without `sos close`, the teammate waits until the sender is on again. A coordinator does not know whom the sender has alerted, so it would have to message the team after every cancellation. That was not tried.

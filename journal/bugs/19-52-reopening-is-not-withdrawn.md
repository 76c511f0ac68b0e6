# A reopening left an ended SOS active at the teammates

- **Found by** the tester of the fix of bug 3.9, a model, on real processes. That fix caused it, and no release has it.
- **Symptom.** The sender had the closure, but its proof was lost, so the SOS reopened at `command`. The acknowledgement told the team that it was open. The sender answered with the closure, and nobody told the team. `sos close` did nothing.
- **Cause.** Only a person's closure of an active SOS followed a reopening.
- **Fix.** `sos close` now closes an SOS that has ended, if the field was last told that it is open. A closure that follows a reopening is broadcast even if the sender has proven it, as the reopening was.
- **Test.** `test_reopening_is_withdrawn_if_only_the_proof_of_the_closure_was_lost` in `tests/incident/test_sos_ends.py`.
- **Undone.** The first fix sent that closure automatically. Its tester, a model, found on real processes that a peer with a slow clock still counted the old closure, and so closed a live SOS at the casualty and at every coordinator. That is worse than a false alarm, so the automatic closure was removed (`test_peer_that_still_shows_a_reopened_sos_as_closed_does_not_close_it`).
- **Second fix.** Once the sender has cancelled the SOS, forwarded a closure or proven one, a coordinator broadcasts a withdrawal of the reopening: a closure whose order key directly follows the reopening's. It cannot end a live SOS. It needs the sender's own evidence and no clock, it is saved in no log, and the sender ignores broadcast answers. Handhelds with 0.5.0 accept it as any closure.
- **A resent closure** is a person's decision, but unproven, so it gets no withdrawal: the SOS could reopen once more. If the SOS had reopened, the resend now also writes a new closure, as `sos close` would.
- **Cost.** Up to about 11 broadcasts, in place of the reopening's. A handheld shows `closed` after a withdrawal, also if the sender cancelled, and its inbox names the coordinator that broadcast it.
- **Tests.** The cases `nobody_closes_it_again`, and `test_reopening_is_withdrawn_only_once_the_sender_cancels`. On real processes, the teammate stayed `acknowledged` with 0.5.0, and was `closed` about 100 s after the sender's answer with the fix.

# A reopening left an ended SOS active at the teammates

- **Found by** the tester of the fix of bug 3.9, a model, on real processes. That fix caused it, and no release has it.
- **Symptom.** The sender had the closure, but its proof was lost, so the SOS reopened at `command`. The acknowledgement told the team that it was open. The sender answered with the closure, and nobody told the team. `sos close` did nothing.
- **Cause.** Only a person's closure of an active SOS followed a reopening.
- **Fix.** `sos close` now closes an SOS that has ended, if the field was last told that it is open. A closure that follows a reopening is broadcast even if the sender has proven it, as the reopening was.
- **Test.** `test_reopening_is_withdrawn_if_only_the_proof_of_the_closure_was_lost` in `tests/incident/test_sos_ends.py`.
- **Undone.** The first fix sent that closure automatically. Its tester, a model, found on real processes that a peer with a slow clock still counted the old closure, and so closed a live SOS at the casualty and at every coordinator. That is worse than a false alarm, so the automatic closure was removed (`test_peer_that_still_shows_a_reopened_sos_as_closed_does_not_close_it`).
- **Still open** (the case `nobody_closes_it_again`). Until a person runs `sos close`, handhelds that had only `command`'s closure show the SOS as active. The same holds after the resend of an old closure, whose order key precedes the reopening's.

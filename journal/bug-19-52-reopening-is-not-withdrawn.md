# A reopening left an ended SOS active at the teammates

- **Found by** the tester of the fix of bug 3.9, a model, on real processes. That fix caused it, and no release has it.
- **Symptom.** The sender had the closure, but its proof was lost, so the SOS reopened at `command`. The acknowledgement told the team that it was open. The sender answered with the closure, and nobody told the team. `sos close` did nothing.
- **Cause.** Only a person's closure of an active SOS followed a reopening.
- **Fix.** If an SOS has ended and the field was last told that it is open, the coordinator that said so closes it again within a minute, or else another within three, and `sos close` does so at once. A closure that follows a reopening is broadcast even if the sender has proven it, as the reopening was.
- **Test.** `test_reopening_is_withdrawn_if_only_the_proof_of_the_closure_was_lost` in `tests/incident/test_sos_ends.py`.
- **Cost.** The record has a closure that no person wrote, also after a cancellation.

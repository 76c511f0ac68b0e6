# A closure's text could be read as the end of a newer, live SOS

- **Found by** the tester of the fix of bug 19.52, a model, once on real processes.
- **Symptom.** A teammate's newest message read "SOS of alpha has ended" while a second SOS of alpha was live. Every state was correct.
- **Cause.** The text of a closure or withdrawal named only the sender.
- **Fix.** It starts with "Earlier" while the coordinator has a later, active SOS of that sender. A text that was written before that SOS stays as it is.
- **Test.** `test_closure_of_an_earlier_sos_does_not_read_as_that_of_the_active_one` in `tests/incident/test_sos_ends.py`, simulated. The tester's case was not run again.

# A late first copy reopened an SOS whose sender had the closure

- **Found by** the tester of the fix of bug 20.40, a model, on real processes. That fix caused it, and no release has it.
- **Symptom.** An SOS named two coordinators, one of which was off. Its sender proved the closure, and had no power overnight. Its pending copy then reached the second coordinator, which showed the SOS as open.
- **Cause.** Any arrival of the SOS counted as a repetition. A closure stops the repetitions, but not a pending copy.
- **Fix.** Only an envelope that is marked as a repetition counts, or the sender's broadcast to the handhelds nearby. Both stop once the sender has a closure.
- **Test.** `test_late_first_copy_reopens_no_sos_whose_sender_has_the_closure` in `tests/incident/test_sos_ends.py`. The tester's script passes on real processes.
- **Follow-up.** The first version omitted that broadcast, so a neighbor kept a live SOS closed, as with 0.5.0. The tester of the change, a model, found it on real processes (`test_senders_broadcast_reopens_an_sos_after_its_closure_has_expired`).

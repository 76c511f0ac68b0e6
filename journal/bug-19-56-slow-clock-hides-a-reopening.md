# A coordinator with a slow clock keeps a reopened SOS closed

- **Found by** the tester of the fix of bug 19.52, a model, on real processes. 0.4.0 does the same.
- **Symptom.** An SOS reopened at one coordinator, and stayed `closed` at a peer whose clock was slow by more than the time since the closure's expiry.
- **Cause.** `SosService._list_lapsed_answers` compares the time at which this node heard the sender with the closure's expiry by its author's clock.
- **Not fixed.** It was found too late for a tested change, and no fix was tried. Comparing steady times, or treating a later reopening in the log as decisive, are the candidates.
- **Test.** The case `reopening_at_a_slow_clock` in `tests/incident/test_sos_ends.py` is an expected failure.

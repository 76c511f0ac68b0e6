# A node with a full disk ignored a revocation

- **Found by** the last tester of recorded histories, a model, on real processes.
- **Symptom.** A coordinator kept the old roster, took over the revoked author's order, and a handheld showed it. A relay or gateway did the same, and was cut off when the old key was retired.
- **Cause.** A node applied a roster update or a key only once it had saved it.
- **Fix.** `MembershipWriter` applies the change in memory, and repeats the write every 30 s. A node that restarts before then catches up as if it had been off. `publish` spreads such a change, but exits with an error.
  A roster in memory would exceed the state budget of a relay or gateway. These request an early grant instead, and so get the key and [refuse the revoked members](bug-17-21-large-update.md).
  On real processes, a gateway and a coordinator had a full file system. With 0.3.0 the handheld showed the order. With the fix it did not, also after a restart of that coordinator, and both saved the roster once they had space.
- **Test.** `tests/provisioning/test_unsaved_revocation.py`, simulated.
- **Open.** A relay or gateway with a full disk still passes no roster on, and refuses added members. The same file has the expected failure.

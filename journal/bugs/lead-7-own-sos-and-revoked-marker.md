# A coordinator's long SOS gained copies, and a revoked member's marker stayed

**Found by.** A tester, a model, as a lead. The developer of delivery, a model, reproduced both in simulation, and not on real processes.

**Symptom.** After a restart, a coordinator's own long SOS had a failed and an unprovable pending copy. Removing a revoked member's private
marker was refused.

**Cause.** Truncated copies of the SOS have other ids, and the log added each to the outbox. The removal was an ordinary message, which
requires a valid recipient.

**Fix.** The log skips a truncated copy of an SOS that the outbox has. A removal accepts a revoked recipient.

**Test.** `tests/incident/test_own_alert_copies.py`. Both tests failed before the fixes.

**Cost.** None.

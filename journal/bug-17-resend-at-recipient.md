# A coordinator cannot resend a failed order that was addressed to itself

**Found by.** A model, during the fixes of `command`.

**Symptom.** The request gets 400, "own address".

**Cause.** A resend is an ordinary submission, which refuses this node's address.

**Fix.** None; time ran out. The text is visible in that coordinator's outbox, and any other coordinator can resend it.

**Test.** `tests/messaging/test_order_recovery.py::test_failed_order_can_be_resent_at_its_recipient` is an expected failure.

**Cost.** None.

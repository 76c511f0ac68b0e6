# A coordinator cannot resend a failed order that was addressed to itself

**Found by.** A model, during the fixes of `command`.

**Symptom.** The request gets 400, "own address".

**Cause.** A resend is an ordinary submission, which refuses this node's address.

**Fix.** A resend of a shared message may have that address. The shared outbox then delivers it locally, as after a takeover.

**Test.** `tests/messaging/delivery/test_order_recovery.py::test_failed_order_can_be_resent_at_its_recipient`.

**Cost.** None.

# An order written just before a handheld attached delayed its earlier orders

**Found by.** The tester of the operator's tools, a model, on real processes.

**Symptom.** A handheld that was switched on showed the newer of two orders at once, and the older one 140 s later.

**Cause.** A coordinator resends its messages when a gateway reports their recipient. To avoid a second copy, it skipped that for the whole handheld if any one message was still on its way.

**Fix.** It skips only the attempts that are on their way.

**Test.** `test_earlier_order_is_resent_at_an_attachment_just_after_a_newer_one` in `tests/messaging/delivery/test_absent_recipients.py`, simulated. Both cases fail without the fix. With the finder's script on real processes, the older order followed after 1 s.

**Cost.** None.

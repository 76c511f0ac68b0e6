# A resend did nothing after the clock was set back

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** The request returned 200 with an older, failed copy.

**Cause.** `find_replacement` ordered shared copies by their wall-clock expiry.

**Fix.** A replacement is a copy that has not failed, or else one with a later row.

**Test.** `tests/messaging/delivery/test_order_recovery.py::test_failed_resend_is_sent_again_after_the_clock_was_set_back`, which fails at f8f1a7b.

**Cost.** None.

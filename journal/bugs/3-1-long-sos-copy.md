# A long SOS had no gateway copy for up to a minute

**Found by.** The tester of history, a model, on real processes.

**Symptom.** A coordinator proved an SOS of several packets and stopped. The next one, with an empty log, did not show it.

**Cause.** `Messenger._receive_envelope` called the notice hook only if the envelope held a whole message, so the alert backup waited for
its periodic refresh.

**Fix.** The hook is called where a message is saved, which covers reassembled fragments, and for broadcasts.

**Test.** `tests/messaging/delivery/test_notice_copies.py::test_fragmented_sos_reaches_the_next_shift_through_a_gateway`, which fails at
f8f1a7b.

**Cost.** None.

# A resend to an outsider lost direct delivery

**Found by.** The tester of clients, a model, by reading the code.

**Symptom.** The resend of a failed direct message was opportunistic.

**Cause.** Only the plaintext had the method, and a failure erased it.

**Fix.** A failed LXMF message keeps the first two bytes of its plaintext. One that failed in an earlier release is still resent as opportunistic.

**Test.** `test_resend_keeps_the_delivery_method` in `tests/messaging/lxmf/test_changing_peers.py`, simulated.

**Cost.** Two bytes for each such message.

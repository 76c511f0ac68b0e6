# 21.64: a broadcast countermand is listed after its author's later text (open)

**Found by** the tester of the radio, a model, on real processes. Release 0.5.0 has it too.

**How it showed.** A coordinator whose clock was 300 s fast delivered an order. 170 s later, another, which lacked that log entry, broadcast a countermand. It then caught up, and sent a text while the handheld still held its order status.
The handheld listed the order, the text and last the countermand.

**Cause.** The text's key directly follows the order's, so the text is proven without an order status. The held status then moves only pending messages, to the next whole second, which is above the text's key.
If the hold outlasts the time between the two orders, nothing moves, and the countermand stays first, as in [21.61](21-61-held-order-status.md).

**Attempt.** We left a key unchanged if the recipient had proven a later one of its author. In simulation, the text was then last, but the countermand came before the order that it cancels, which is no better. We undid that.
No key is free between the order and the text, and a proven message is not sent again, so a fix needs a change of the protocol.

**Test.** `test_broadcast_countermand_stays_before_its_authors_next_text` in `tests/messaging/delivery/test_order_recovery.py`, simulated, is a strict expected failure. It passes if the text follows the countermand's proof.

# 21.65: a delayed order status leaves a countermand before its order (open)

**Found by** the tester of the radio, a model, on real processes, after the fix of [21.61](21-61-held-order-status.md). Release 0.5.0 has it too, for a broadcast even without the delay.

**How it showed.** A coordinator whose clock was 300 s fast delivered an order. About 14 s later, another, which lacked that log entry, broadcast a countermand. The radio faded for 40 s when the handheld's order status was due.
The handheld listed the countermand first, as late, and the order last. In simulation, a unicast countermand has the same result.

**Cause.** The status has the order's age at the time when it was queued, and the sender compares that with the countermand's age when the status arrives.
If the delay exceeds the time between the two orders, the countermand seems older, and its next attempt makes its key final.

**Attempt.** We gave coordinators' messages a margin of 60 s for the delay. That fixed this case in simulation, but then an overtaken order moved above its real countermand, and
`test_countermand_from_a_fast_clock_stays_newest_and_a_resend_is_shown_once` failed. We undid it. The sender cannot tell the two cases apart without the status's time in transit.

**Test.** `test_countermand_is_newest_after_a_delayed_order_status` in `tests/messaging/delivery/test_order_recovery.py`, simulated, is a strict expected failure with a delay of 40 s, for a broadcast and for unicast. It passes with 2 s.

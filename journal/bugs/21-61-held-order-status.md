# 21.61: a broadcast countermand stayed listed before its order

**Found by** the tester of histories, a model, on real processes. Release 0.5.0 has it too.

**How it showed.** A coordinator with a fast clock sent a handheld an order. Another, which lacked that log entry, countermanded it 15 s later with a group message that went out as a broadcast.
The handheld listed the order last, also after the countermand was delivered.

**Cause.** The handheld answers such a message with the age of its newest order key. It encoded that age at reception, and then held the answer for up to 450 s, like every proof of a broadcast.
The sender compared the stale age with the countermand's present age, and took the countermand for the older message.

**Fix.** The handheld computes the answer again when it leaves. If the keys no longer conflict, it sends the original answer, not a proof, because the sender may have raised the key and must still state it.

**Cost.** One more database query for each such answer. No timing or format has changed.

**Still open.** If the fast clock's author writes again while the answer is held, its new order is rightly last, but the countermand can stay before the first order. An answer carries only the newest key.

**Test.** `test_broadcast_countermand_is_newest_although_its_reply_is_held` in `tests/messaging/delivery/test_order_recovery.py`, simulated, fails without the fix. The finder's script passes on real processes.
`test_broadcast_countermand_is_listed_between_two_orders_of_a_fast_clock` is the strict expected failure for the rest.

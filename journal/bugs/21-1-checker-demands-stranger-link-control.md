# 21.1: the checker reported a stranger's dropped link identification as a lost reply

**Found by** CI, in `test_handheld_exchanges_messages_with_coordinator_and_stock_client`. It repeated in 2 of 96 runs on real processes.

**How it showed.** P5: "dropped a reply for handheld0 that arrived at 106.92 s", although every message was shown and proven.

**Cause.** A collision on the radio delayed the proof of a stock client's first direct message, so the client closed its link and sent the message again on a second one. It then identified itself.
Since [11.6](11-6-stranger-direct-rate.md), a gateway drops that packet if it would leave a stranger less than half of the burst for messages. The checker took every packet on an accepted link for a reply.
The filter for a stock client's retries, the first suspect, took no part.

**Fix.** The checker was wrong. P5 covers destinations that the handheld has contacted. This handheld had written to nobody, anyone can make it accept a link, and the drop was documented.
The new outcome `stranger_link_control` applies only to a round-trip, identification or close packet on an accepted link, while the handheld has no contact, and if the uplink bytes show that the packet exceeded half of the burst.
The gateway's own account of the drop is not used.

Admitting these packets was rejected on paper. On the same share, they undo 11.6. On a share of their own, they take the open pool from other strangers' messages, and the checker would still disagree a few links later.

**Test.** `tests/testbed/checker/test_stranger_links.py`, simulated. Its first case fails without the fix. The other four plant a drop just outside each condition, and both checkers report it.
On real processes, with the first proof delayed by 14 s, the CI test failed in 3 of 4 runs before and in none of 4 afterward. Without that delay, three later runs needed a second link, and passed.

# A restarted gateway discarded replies for a handheld behind relays

**Found by:** the tester of gateways, a model

**Symptom:** Admitted replies were lost on lossless links.

**Cause:** Without a route, the gateway transmitted straight to the handheld until the attempts or the retransmission allowance ended.

**Fix:** For 240 s after a start, an outsider's packet without a route gets one direct attempt, which the allowance does not count. It then waits outside the
backlog while the handheld is paged. In 200 simulated restarts with three replies that are each sent once, all three arrived in 11 runs before, in 32 with two
counted attempts, and in 190 with this fix.

In the other runs, the six waiting fragments left back to back and collided with the second relay's frames. That used up the retransmission allowance for
outsiders' packets before the first proof could reset it. The first four attempts to a relay that answers are now exempt from it. Seeds 0 to 199 then had 1
failure instead of 8, and seeds 200 to 399 none. `18-61-equal-frame-ids.md` has the cause of that one.

**Test:** `tests/radio/routing/test_route_recovery.py`. The finder's script passes on real processes.

**Cost:** Paging requests in beacons. A packet for an absent handheld stays queued for up to 300 s. A flood for a handheld behind a relay can take
up to four transmissions of each admitted packet.

# A restarted gateway discarded replies for a handheld behind relays

**Found by:** the tester of gateways, a model

**Symptom:** Admitted replies were lost on lossless links.

**Cause:** Without a route, the gateway transmitted straight to the handheld until the attempts or the retransmission allowance ended.

**Fix:** For 240 s after a start, an outsider's packet without a route gets one direct attempt, which the allowance does not count. It then waits outside the
backlog while the handheld is paged. In 200 simulated restarts with three replies that are each sent once, all three arrived in 11 runs before, in 32 with two
counted attempts, and in 190 with this fix. The other 10 runs had the route and 8 to 11 retransmissions on it, and the gateway dropped a packet in 9 of them.
The probable cause is the retransmission allowance for outsiders' packets, which stays.

**Test:** `tests/radio/test_route_recovery.py`. The finder's script passes on real processes.

**Cost:** Paging requests in beacons. A packet for an absent handheld stays queued for up to 300 s.

# 21.4: an emergency waits for the round-trip packet of a link that a routine text opened (open)

**Found by** the tester of the last fixes, a model, on real processes.

**How it showed.** At a duty cycle of 3%, a routine direct text opened a link to a stock client. An emergency to that client, sent while the round-trip packet awaited credit, took 71 and 72 s.
Before [21.2](21-2-message-overtakes-link-handshake.md), it had not arrived after 340 s.

**Cause.** The round-trip packet is an emergency only if an emergency requested the link. Once queued, it keeps its priority, and so cannot use the duty cycle's reserve.

**Open.** No fix was tried, for lack of time. The queue would have to raise that packet's priority at each hop.

**Test.** `test_emergency_behind_a_queued_handshake_may_use_the_airtime_reserve` in `tests/radio/link/test_layer.py` is an expected failure.

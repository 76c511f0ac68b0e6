# A flapping uplink kept an SOS off TAK

**Found by** the second tester of the console fixes, a model, on real processes.

**Symptom.** The other coordinator was off, and an uplink with a round trip of 1.5 s dropped every 12 s. TAK got no alert in 120 s. This was a regression of [an earlier fix](19-90-returning-coordinator-raises-sos.md).

**Cause.** The feed waited for a slow peer's reply, and each connection renewed that wait.

**Fix.** The feed waits so only once, for at most 45 s after the start. A later wait would gain little, because a feed keeps sending while its node has no uplink.

**Cost.** If the hub's port accepts connections and closes them, the feed still starts after 45 s, where 0.4.0 took 6 s.

**Tests.** `test_flapping_uplink_does_not_silence_the_feed_of_a_lone_coordinator` in `tests/incident/test_returning_feed.py`, simulated.

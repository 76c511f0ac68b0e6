# A standby coordinator that restarted gave CalTopo an older fix (partly open)

- **Found by** the tester of the tools, a model, on real processes with a mock server.
- **Symptom.** A fix to `command`, a newer private one, a restart of the standby and the death of the forwarding coordinator, all within 180 s, gave the latitudes 46.1, 46.2 and 46.1.
- **Cause.** A private fix was announced once, and the peer kept that only in memory.
- **Fix.** A coordinator repeats its CalTopo announcements of the last 180 s to a peer that connects. The tester's script passes.
- **Cost.** Up to 64 datagrams to that peer.
- **Open.** A standby still sends its older fix, while that is under 180 s old, if it has had no contact with the peer since its start or since the private fix, or if the announcement was lost or is not among the last 64. A standby that waited for its peer could not take over from a dead one.
- **Test.** `test_standby_that_was_off_gives_caltopo_no_older_fix` in `tests/daemon/feeds/test_feed_failures.py`, with an expected failure for a dead peer.

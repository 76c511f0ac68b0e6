# A stalled TAK connection raised a cancelled SOS again

**Found by** the last tester, a model, on real processes.

**Symptom.** The packets of the forwarding coordinator were lost for 13 s. Its peer took over, and sent an SOS and its cancellation. The first connection then recovered and delivered the alert, which stayed for up to a minute. This was a regression of [an earlier fix](19-92-silent-tak-connection.md).

**Cause.** The feed gave up its lease, but kept the connection with the unsent events.

**Fix.** A stalled feed that does not forward the log resets its connection, which discards them.

**Cost.** Such a feed reconnects, and sends its private items again.

**Tests.** `test_tak_feed_claims_no_lease_while_its_server_acknowledges_nothing` in `tests/daemon/feeds/test_feed_failures.py`, with a mock socket.

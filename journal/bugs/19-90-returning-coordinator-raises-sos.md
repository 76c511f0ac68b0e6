# A coordinator that returned on a slow uplink raised a cancelled SOS on TAK

**Found by** the tester of clients, a model, on real processes.

**Symptom.** The SOS was cancelled while one coordinator was off. With round trips of 1.5 s, that coordinator raised it again 7 to 9 s after its start, while its status said `catching_up`.

**Cause.** The feed waited 2.5 s for a peer's reply, but the status waited as long as the uplink required. If the SOS had ended over 30 minutes before, no cancellation followed, because the feeds list only recent ends.

**Fix.** After a start, the feed and the status use one condition, `Replica.is_log_incomplete`. A coordinator that hears no peer must still raise what it knows, so a feed now cancels each alert that it has raised, however old the end is, and without the lease.

**Cost.** On a slow uplink, a coordinator that gets no reply starts its feeds up to 45 s after its own start. A first version [waited after every connection](19-95-flapping-uplink-silences-feed.md).

**Tests.** `tests/incident/test_returning_feed.py`, simulated.

# A TAK connection that failed silently kept the feed for 36 s

**Found by** a tester, a model, by reading the code. The fixer of the console, a model, reproduced it on real processes.

**Symptom.** All packets of the forwarding coordinator's TAK connection were dropped, and an SOS arrived. The other coordinator took over after 36 s in two runs, not after about 12 s.

**Cause.** The feed renewed its lease until the kernel closed the connection, after 25 s.

**Fix.** The feed claims no lease while its data has had three retransmission timeouts in a row. A fixed timeout was rejected, because a slow uplink would exceed it with every event. Three runs on real processes took 12 s each.

**Cost.** A lossy connection hands the feed over sooner. An idle connection is still noticed only after about 20 s, or at its next event. The count needs Linux.

**Tests.** `test_tak_feed_claims_no_lease_while_its_server_acknowledges_nothing` in `tests/daemon/feeds/test_feed_failures.py`, with a mock socket.

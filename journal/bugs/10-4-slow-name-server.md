# A slow name server kept a gateway offline

**Found by** the tester of outsiders and modems, a model, on real processes.

**Symptom.** With its first name server down, a restarted gateway never connected to a hub that has a host name.

**Cause.** The look-up succeeded after the resolver's timeout of 5 s. The session abandons a connection attempt after 5 s too, and each attempt began a new look-up.
A longer timeout would have slowed every failover, and would still fail with two silent servers.

**Fix.** The daemon's and the hub's event loop (`daemon/resolver.py`) lets a look-up outlast its caller, and keeps the result. The next attempt joins the look-up or uses its addresses.
This covers every connection of the loop: hubs, federated peers, TCP modems, gpsd and TAK.

**Test.** `test_uplink_uses_the_lookup_of_an_abandoned_attempt` in `tests/daemon/test_resolver.py`. The first case passes on real processes.

**Cost.** While name servers are slow, an attempt waits 1 s and then uses the previous addresses, so a hub that has moved costs one more attempt.

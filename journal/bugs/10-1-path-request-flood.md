# Path requests kept a gateway offline

**Found by:** the tester of gateways, a model

**Symptom:** Four requests a second for a gateway's address made its probes fail.

**Cause:** Each request replaced the one pending response and restarted its delay. A stock hub fails the same test.

**Fix:** The built-in hub keeps responses for each connection. For stock hubs, a session also sends a data packet to itself from the third unanswered probe on.
That needs the hub's id, which any announce gives.
A node that starts at a quiet hub gets one by requesting the path to an auxiliary address. That follows from its secret key and is never rebroadcast, so no client can flood it.

**Test:** `tests/backbone/test_path_request_flood.py`, also against rns 0.9.3. The finder's script passes on
real processes.

**Cost:** One small packet with each repeated probe, and one more path at the hub for a node whose first two probes fail.

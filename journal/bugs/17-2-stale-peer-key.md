# A merge left a stale pairwise key

**Found by:** the tester of the operator's tools, a model

**Symptom:** A running coordinator got no SOS through a gateway that had taken over a short address.

**Cause:** `MemberChannel` caches keys by short address.

**Fix:** Every change of the membership clears the cache. Replay windows, serving gateways, radio routes and health reports are also keyed by short address, but
by the code the next packet replaces each.

**Test:** `tests/backbone/test_reassigned_short_address.py`. On real processes, the SOS took 0.6 s.

**Cost:** One key agreement for each peer after a change.

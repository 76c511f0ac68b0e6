# A restarted hub learned members' paths last

**Found by:** the tester of the gateway leads, a model

**Symptom:** With 50,000 paths, an SOS was two minutes late.

**Cause:** Peers export 400 paths a second, and began with the newest.

**Fix:** Direct clients with a tunnel go first, then handhelds. A path request fetches any other path at once.

**Test:** `tests/backbone/hub/test_federation.py`, `test_late_peer_gets_the_paths_of_members_and_requested_paths_first`. On real processes, the SOS took 3 s.

**Cost:** One sort of all paths when a peer connects.

# Federated hubs disagreed on a path's owner

**Found by:** the tester of gateways, a model

**Symptom:** One hub sent replies to a gateway whose entry had expired.

**Cause:** Each hub preferred its own copy of an announce, so the serving gateway's probes never reached the other owner.

**Fix:** The tunnel id breaks the tie, equally at every hub.

**Test:** `tests/backbone/hub/test_federation.py`, `test_hubs_select_the_same_owner_of_an_announce_that_two_tunnels_hold`. The finder's script passes on real
processes.

**Cost:** A packet may cross one more peer link.

# Handhelds beside a command post could not reach outsiders

**Found by:** the tester of the later fixes, a model

**Symptom:** While two gateways used hubs that were not connected, messages to outsiders stayed pending. This was a regression of the preference for the tree
with a coordinator.

**Cause:** There were three. A handheld guessed that the outsider was on the hub without a coordinator. A relay sent everything to the hub with one. A handheld
has one clock, so it could use only one of two trees with different timebases.

**Fix:** A packet for an outsider goes to both hubs: first along a secondary route, and then to the parent. Members' packets keep their route. A handheld that
hears both trees merges their timebases, with a nonce at each step, and never leaves the coordinator's tree to do so.

Two designs were rejected without being built. Trying the other tree after a timeout fails for proofs and link packets, which nobody repeats, and for outsiders
on both hubs. Moving to the other tree for a while would make the handheld miss orders.

**Test:** `tests/radio/routing/test_separate_hubs.py` and `tests/radio/routing/test_command_reach.py`. On ten further seeds of the 15 simulated cases, 149 of 150 runs met the
test's deadlines. In the other, two relays fell back to the other tree under load, and the last proof took between 750 and 900 s.
In three runs on real processes, outsiders on both hubs proved a text within 21 to 80 s. With 0.3.0, one had not after 200 s.

**Cost:** While hubs differ, packets for outsiders and announces take up to twice the airtime, and some beacons have 4 more bytes. Relays and gateways need
the new release for the secondary route and the merge. A handheld whose path meets the secondary route only at the post's gateway does not reach the other hub, which `19-62-moved-handheld-loses-members.md` keeps open.

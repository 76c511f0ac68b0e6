# Three faults in the preference for a command post

**Found by:** the tester of the network's fixes, a model

**Symptom:** After a restart of the other gateway, an SOS took up to 678 s. A post with its own timebase was ignored. Emergencies to outsiders went to the post
and stayed pending, which was a regression.

**Cause:** A new gateway assumes a coordinator for 132 s, which restarted the hold-down. Timebases were compared only by their uplinks. The preference applied
to all packets.

**Fix:** A beacon counts as a route to a coordinator only after 136 s of uptime, and an emergency ends the hold-down. A handheld changes its timebase for such a
route. Packets for outsiders take the other tree. That is impossible if the two trees have different timebases, because a handheld has one clock: this case is
open.

**Test:** `tests/radio/test_command_reach.py`, with one expected failure. On real processes, the SOS took 2 s and 166 s, and the outsider proved the emergency.

**Cost:** A handheld that has changed its timebase for a post reaches no outsider.

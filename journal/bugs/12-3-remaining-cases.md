# Three faults in the preference for a command post

**Found by:** the tester of the network's fixes, a model

**Symptom:** After a restart of the other gateway, an SOS took up to 678 s. A post with its own timebase was ignored. Emergencies to outsiders went to the post
and stayed pending, which was a regression.

**Cause:** A new gateway assumes a coordinator for 132 s, which restarted the hold-down. Timebases were compared only by their uplinks. The preference applied
to all packets.

**Fix:** A beacon counts as a route to a coordinator only after 136 s of uptime, and an emergency ends the hold-down. A handheld changes its timebase for such a
route. `12-3-outsiders-beside-a-post.md` describes how packets reach outsiders.

**Test:** `tests/radio/routing/test_command_reach.py`. On real processes, the SOS took 2 s and 166 s, and the outsider proved the emergency.

**Cost:** None that remains.

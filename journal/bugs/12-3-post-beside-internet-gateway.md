# A command post missed a handheld in range

**Found by:** the tester of the operator's tools, a model

**Symptom:** While another gateway had internet but no coordinator, neither the SOS nor the post's order arrived.

**Cause:** Routing did not distinguish uplinks to unconnected hubs.

**Fix:** Coordinators acknowledge a gateway's health report. A gateway that has heard none for 132 s marks its beacons, and nodes avoid its tree once a
difference has lasted. A higher advertised cost would have saturated in deep trees, and moved routes whenever the first coordinator starts.

**Test:** `tests/radio/routing/test_command_reach.py`. On real processes, both arrived after 227 s.

**Cost:** One backbone message a minute from each collector to each gateway, and 4 bytes in each beacon while no coordinator is reachable. The move takes
minutes.

This fix cut handhelds off from outsiders, which `12-3-outsiders-beside-a-post.md` corrects.

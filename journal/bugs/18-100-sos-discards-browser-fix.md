# An SOS discarded the browser's fix for an older one

**Found by** the tester of the clients, a model, in Chromium on real processes.

**Symptom.** The browser reported no further fix for 65 s. The SOS then carried the node's position of the previous day, 70 km away.

**Cause.** The page dropped a browser fix after 60 s without comparing it with the node's, and dated every fix to the present.

**Fix.** The page sends the newer fix with its real time, and keeps the browser's fix across views. A page that was cut off may not know the node's newest fix, so the node compares the two again.

**Cost.** In `POST /sos`, a newer position of the node replaces a `location` that is over a minute old. A reload discarded the fix of the browser until [it was stored](19-88-reload-discards-fix.md).

**Tests.** The two SOS tests in `tests/console/test_stale_state.py`. No real phone was tested.

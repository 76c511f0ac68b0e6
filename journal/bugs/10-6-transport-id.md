# A hub's restart stranded downstream paths

**Found by:** the tester of gateways, a model

**Symptom:** Outsiders behind another hub could not reach handhelds.

**Cause:** The hub drew a new transport id, and downstream hubs kept addressing the old one.

**Fix:** The id is a hash of the host name and the listen address. The hub has no directory in which to store one.

**Test:** `tests/backbone/hub/test_restart.py`, the first test. The finder's script passes on real processes.

**Cost:** The id changes once at the upgrade, and whenever the host name does.

# A transport node's echo displaced a federated path

**Found by:** the tester of gateways, a model

**Symptom:** The gateway could not reach command, while both were online.

**Cause:** An announce was compared only with the hub's own paths, and the selection ignored hops.

**Fix:** An announce must supersede the selected path, also a peer's. Between hubs, fewer hops win a tie.

**Test:** `tests/backbone/hub/test_federation.py`, the tests of the echo and of the longer path. The script passes on real processes, also with rnsd 0.9.3.

**Cost:** As on one hub, a replayed announce moves no path until the old one is withdrawn.

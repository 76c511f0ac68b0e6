# One long announce split the federation

**Found by:** the tester of gateways, a model, and the tester of outsiders, a model

**Symptom:** Hubs reconnected without end.

**Cause:** The PATH message exceeded the peer's frame limit, so the update counts never matched.

**Fix:** The hub drops an announce whose body exceeds 1,000 bytes.

**Test:** `tests/backbone/hub/test_federation.py`, `test_announce_of_the_maximum_frame_size_does_not_disconnect_peers`. On real processes, 240 of 240 packets
crossed.

**Cost:** None for packets within Reticulum's MTU of 500 bytes.

# An acknowledgement removed the packet of another frame

**Found by:** the fixer of the network, a model, in 1 of 400 simulated restarts

**Symptom:** An outsider's reply was lost on lossless links, and no drop was counted.

**Cause:** A frame's id has 16 bits. Two frames of one gateway had the same id, so the acknowledgement of the second also removed the packet of the first.

**Fix:** A node pads a frame whose id another queued packet has. A match with another node's frame remains possible, and is left to the sender's retry.

**Test:** Seed 138 in `tests/radio/routing/test_route_recovery.py`. Simulated only.

**Cost:** Two bytes in such a frame.

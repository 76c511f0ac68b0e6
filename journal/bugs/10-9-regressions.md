# The fix of the receive window broke narrow uplinks and federation

**Found by:** the tester of the network's fixes, a model

**Symptom:** At 128 kbit/s, an order and an SOS did not arrive in 120 s. A burst of 5,000 announces disconnected federated hubs.

**Cause:** A fixed window of 192 KiB queued announces in the link for longer than a challenge lasts. The limit on unsent bytes in the kernel made a peer's write
buffer overflow.

**Fix:** The window follows the throughput. A peer's connection buffers 4 MiB.

**Test:** `tests/daemon/test_announce_backlog.py`, the last two tests. On real processes, the orders took 5, 6 and 12 s, all 8 replies crossed the federation,
and both original cases still pass.

**Cost:** The window needs a few seconds to grow.

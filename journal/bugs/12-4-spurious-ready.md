# One noise byte slowed a plain TNC until a restart

**Found by** the tester of outsiders and modems, a model, on real processes with a simulated TNC.

**Symptom.** After the byte 0x0F between two frames, every frame waited 15 s.

**Cause.** That byte reads as READY, and one READY made the node await one for every later frame.

**Fix.** Each READY earns the wait for one that does not come, up to 20 (`radio/access/modem.py`). Clearing the flag at the first timeout was rejected: a modem that does report, and is only delayed by a busy channel, would then get frames too early.

**Test.** `test_node_stops_waiting_for_ready_that_no_longer_comes` in `tests/radio/access/test_modem_backlog.py`. The first case passes on real processes.

**Cost.** Each such byte still delays one frame by 15 s.

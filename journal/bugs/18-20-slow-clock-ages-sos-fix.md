# A slow clock made the live position of an SOS look hours old

**Found by.** The tester of clients, a model, on real processes.

**Symptom.** A handheld had gpsd and a clock that was 2 hours slow. The coordinator's banner said "fix 2 h ago", and CalTopo never got the position.

**Cause.** Reports had the GPS time, but an SOS had the wall time, and a recipient can correct only a fast clock.

**Fix.** An SOS with a position has the GPS time if that is later. The node knows it from its first GPS report after each start.

**Test.** `tests/messaging/test_sos_gps_time.py`, simulated.

**Cost.** Until the clock catches up, later messages carry an order key of 7 bytes.

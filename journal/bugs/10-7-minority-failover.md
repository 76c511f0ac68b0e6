# Nodes kept leaving the only working hub

**Found by:** the tester of gateways, a model

**Symptom:** With two of three hubs hung, nodes reconnected every 6 s.

**Cause:** The minority penalty bypassed the failback delay.

**Fix:** It does not do so for a hub that has accepted a connection without answering.

**Test:** `tests/backbone/test_session.py`, the last test. On real processes, the gateway was online in all samples, to the nearest percent.

**Cost:** A node returns to such a hub up to 300 s later.

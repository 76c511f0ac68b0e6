# Failures were shown late or never (partly open)

**Found by:** the tester of the console, a model, and `docs/reference/health.md`

**Symptom:** A phone showed a dead gateway as connected for up to 230 s. A parent's ninth dead child, and a gateway that does not transmit, were `up`.

**Cause:** The status followed routing, which keeps a relay until it is lost. The monitor had eight slots. Nothing tests that a gateway is heard.

**Fix:** The status shows no uplink once every relay with one is overdue, within 90 s in the simulated test. A busy channel has longer beacon intervals, so it
takes longer there. The monitor has a slot for every neighbor. The gateway that does not transmit is open: it needs a probe that a handheld answers, which was
not built.

**Test:** `tests/node/test_failure_detection.py`, with one expected failure. Simulated only.

**Cost:** 288 bytes of each relay's and gateway's state. A few missed beacons can briefly show no gateway.

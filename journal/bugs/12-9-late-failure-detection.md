# Failures were shown late or never

**Found by:** the tester of the console, a model, and `docs/reference/health.md`

**Symptom:** A phone showed a dead gateway as connected for up to 230 s. A parent's ninth dead child, and a gateway that does not transmit, were `up`.

**Cause:** The status followed routing, which keeps a relay until it is lost. The monitor had eight slots. Nothing tested that a gateway is heard.

**Fix:** The status shows no uplink once every relay with one is overdue, within 90 s in the simulated test. A busy channel has longer beacon intervals, so it
takes longer there. The monitor has a slot for every neighbor. A gateway that hears other nodes, but has had no child and no answer
for 300 s, probes up to three of them. If none acknowledges, it reports `no_modem`. Silence alone does not count, because all handhelds may be off.

**Test:** `tests/node/health/test_failure_detection.py`. Simulated only.

**Cost:** 288 bytes of each relay's and gateway's state. A few missed beacons can briefly show no gateway. An idle gateway
without children probes every 10 minutes, and shows `no_modem` if its only links work in one direction.

**Limit:** A gateway that hears no node cannot test its transmitter. Its radio is half-duplex, so only another radio can confirm a frame, and a dead antenna looks exactly like an empty cell.
The same holds for an unused gateway that hears only other trees, since a link that works in one direction looks like a dead transmitter. Neither breaks a promise: no message counts as delivered,
a handheld there shows no gateway, and the first one that solicits a beacon causes a probe.

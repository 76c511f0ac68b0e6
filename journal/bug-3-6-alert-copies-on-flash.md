# A gateway lost its copies of SOS alerts

**Found by:** an earlier simulation by a model (`sos.md`)

**Symptom:** A restart erased the copies, and 170 to 570 remote addresses overwrote them.

**Cause:** They were in borrowed memory.

**Fix:** They are in 120 checksummed slots on flash. A copy can now outlast the removals, so a gateway that comes online sends its copies to each coordinator.
The flash grew instead of the announce store shrinking, which would have moved stored announces.

**Test:** `tests/incident/test_alert_backup.py`, the last four tests. Simulated only.

**Cost:** `flash.bin` grows from 1,000,000 to 1,048,576 bytes, which earlier releases refuse. An unchanged copy writes 800 bytes an hour. A gateway with failed
flash stores no copy.

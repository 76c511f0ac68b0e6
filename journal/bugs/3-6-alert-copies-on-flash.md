# A gateway lost its copies of SOS alerts

**Found by:** an earlier simulation by a model (`sos.md`)

**Symptom:** A restart erased the copies, and 170 to 570 remote addresses overwrote them.

**Cause:** They were in borrowed memory.

**Fix:** They are in 120 checksummed slots at the end of the flash. A copy can now outlast the removals, so a gateway that comes online sends its copies to each
coordinator. A first version extended the file to 1 MiB. The tester of storage, a model, found that release 0.2.0 then refused to start.

**Test:** `tests/incident/streams/test_stored_alerts.py`, and the file's size in `tests/gateway/whitelist/test_flash_faults.py`. Simulated only: `benchmarks/sos_shift_change.py
9002 2000 --restart-gateway` showed 60 of 60 alerts within 2 s.

**Cost:** The announce cache has 1,937 slots instead of 2,535. In a larger roster, the announces of the lost slots are fetched again. An unchanged copy writes
800 bytes an hour. A gateway with failed flash stores no copy.

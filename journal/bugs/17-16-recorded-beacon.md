# A recorded beacon gave a false uplink

**Found by:** the tester of clients and connectors, a model

**Symptom:** A handheld with a working relay followed a dead gateway for 90 to 108 s.

**Cause:** It adopted any timebase that offered an uplink while its neighbors had none.

**Fix:** It first solicits the sender, and requires the nonce.

**Test:** `tests/radio/routing/test_first_contact.py`, `test_handheld_with_a_working_relay_joins_a_gateway_but_not_its_recording`. The finder's script passes on real
processes.

**Cost:** A solicitation and a beacon before such a handheld joins a real gateway.

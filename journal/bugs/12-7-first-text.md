# The first text between new handhelds could take minutes

**Found by:** the tester of clients and connectors, a model

**Symptom:** 6 of 80 starts took 71 to 208 s.

**Cause:** A handheld joined the relay's timebase between its message and the proof, and rejected the proof. A later copy of the acknowledgement then started
the proof timeout of 58 to 75 s. Also, a root without an uplink never turned a waiting packet after it learned the route.

**Fix:** A message that its recipient acknowledged without a proof is repeated once after the acknowledgement timeout. The root turns its waiting packets.

**Test:** `tests/radio/routing/test_first_contact.py`, the first two tests. Simulated only: 10 of 400 starts took 76 to 199 s before, and the slowest now takes 31 s.

**Cost:** One more frame if the recipient cannot prove the message.

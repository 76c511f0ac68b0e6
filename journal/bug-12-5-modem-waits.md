# Replies can wait for minutes in an RNode or plain TNC (open)

**Found by:** earlier simulations by a model (`modem-backlog.md`)

**Symptom:** On a saturated channel, admitted replies waited over 100 s in the modem or were dropped there. The deferral that limits this silences a handheld
for up to 600 s.

**Cause:** These modems do not report when a frame has left, and the host cannot make them transmit.

**Fix:** None. A deferral of at most 150 s was simulated. In the overloaded RNode district of `independent-check-storage-and-emergencies.md`, seeds 8820 to
8829, the share on time was equal on five seeds, lower on four and higher on one, and 39 messages stayed pending instead of 24. A cell of 250 hidden handhelds
broke no promise on six seeds with either limit. The limit therefore stays at 600 s.

**Test:** `tests/radio/test_deferral_limit.py`, an expected failure.

**Cost:** None.

# A burst of emergencies can be slower than routine priority (open)

**Found by:** an earlier simulation by a model

**Symptom:** On three seeds, two of four cases were a few seconds slower than at routine priority.

**Cause:** Unknown. In a burst, emergencies get no airtime privileges, and one seed's difference has a standard deviation of about 20 s, so three seeds may show
only noise.

**Fix:** None was tried.

**Test:** The expected failures of `test_burst_of_emergencies_meets_every_target_on_three_seeds` in `tests/promises/test_stability.py`.

**Cost:** None.

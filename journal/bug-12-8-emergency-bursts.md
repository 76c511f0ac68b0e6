# A burst of emergencies can be slower than routine priority (open)

**Found by:** an earlier simulation by a model

**Symptom:** Some cases of 12 or 30 simultaneous emergencies were a few seconds slower than at routine priority.

**Cause:** If every message is an emergency, priority has nothing to overtake, and the sign of the difference is chance. On seeds 1 to 60 of `sos-12`, the
slowest emergency was no slower than routine on 29 seeds with release 0.2.0, and on 30 after the other radio fixes. The mean differences were +0.2 and +1.6 s,
with a standard deviation of 21 to 22 s. The slowest proof took a mean of 40 and 43 s.

**Fix:** None. No change was tried beyond those of `bursts-and-large-trees.md`. The other radio fixes changed which seeded cases fail: the two earlier expected
failures pass, and three other cases fail, two of them in the test of 31 seeds. Seeds and limits are unchanged.

**Test:** The expected failures in `tests/promises/test_stability.py`.

**Cost:** None.

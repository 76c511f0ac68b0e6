# A burst of emergencies can be slower than routine priority (within the noise)

**Found by:** an earlier simulation by a model

**Symptom:** Some cases of 12 or 30 simultaneous emergencies were a few seconds slower than at routine priority.

**Cause:** If every message is an emergency, priority has nothing to overtake, and the sign of the difference is chance. On seeds 1 to 60 of `sos-12`, the
slowest emergency was no slower than routine on 29 seeds with release 0.2.0, and on 30 after the other radio fixes. The mean differences were +0.2 and +1.6 s,
with a standard deviation of 21 to 22 s. The slowest proof took a mean of 40 and 43 s.

Traces show where the time goes at either priority. Handhelds cannot hear the relay above their own, so their frames break those that bring acknowledgements
and proofs. With 30 handhelds, most frames are lost because several handhelds start in the same slot after a frame ends.

**Fix:** None. About 25 changes to timeouts, gaps, persistence and batching were simulated in random combinations, on seeds from 9000. Two helped clearly:
the cell keeps silent until its relay's proofs have returned, and that relay waits 1.2 s for further emergencies. The table has the means over the seeds
from 9500 (96 for `sos-12`, 64 for `sos-30`), half of them on plain TNCs.

| Time to a proof, median and slowest | `sos-12` | `sos-30` |
| --- | --- | --- |
| Unchanged | 17 s, 40 s | 56 s, 124 s |
| Those two, a relay persistence of 0.9, and a handheld timeout of 3.5 s | 15 s, 37 s | 51 s, 133 s |
| Those, and a persistence of 0.15 for handhelds' retries | 15 s, 35 s | 53 s, 121 s |

The standard error of the slowest is 2 s and 4 s. The last design, without the shorter timeout, is the commit "Keep a cell silent while a burst's proofs
return". Two of the three failing cases passed with it, but two cases of `sos-30` failed, so it was reverted. A gain of 5 s does not decide a test whose seeds
differ by 20 s. Slots that the relay assigns would probably be needed. Seeds and limits are unchanged.

**Test:** `tests/promises/test_stability.py` required the median of 3 and of 31 seeds to be at most 0. With no true difference that is a coin toss for each figure, and three of the cases had become expected failures.
These are the differences from routine priority on seeds 2101 to 2131 at f39db8d0, simulated with 0.1 announces a second:

| Mean, standard deviation and median, in s | The median proof | The slowest proof |
| --- | --- | --- |
| `sos-12` | +0.6, 7, -0.9 | -1.3, 14, -4.4 |
| `sos-12` on plain TNCs | +0.8, 8, +1.8 | +1.4, 19, +1.3 |
| `sos-30` | -10, 23, -7.8 | -14, 38, -11 |
| `sos-30` on plain TNCs | -37, 83, -11 | -43, 112, -3.3 |

The test now takes two bounds of the median from the same 31 seeds. The 9th smallest difference must be at most 0, or emergencies are slower with 99% confidence. Noise alone would satisfy that,
so the 21st must also be at most 10 s for the median proof and 20 s for the slowest, and 25 s and 50 s with 30 handhelds. The margins are about 2.5 standard errors above the bounds that this table predicts.
With 30 handhelds the median proof was 6 to 11 s earlier in four such measurements, so that figure keeps its old limit too.
A bound of the mean was rejected, because one slow reference run moves it by 10 s. The deadlines still apply to every seed. The test on three of the same seeds is gone, which saves 24 runs.

**Cost:** None.

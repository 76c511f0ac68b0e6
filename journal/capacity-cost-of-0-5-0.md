# What the fixes of 0.5.0 cost in capacity

`benchmarks/field.py load --seeds 9001-9015 --load 4000`, simulated, one run for each release, as the simulator is deterministic.

| | 0.4.0 (82623f5) | 0.5.0 (c1fcc85) |
| --- | --- | --- |
| Districts at 99% on time | 10 | 10 |
| Median district | 99.5% | 99.4% |
| All messages | 97.8% | 96.8% |
| Seed 9004 | 98.0% | 92.5% |
| Seed 9010 | 96.0% | 87.4% |
| Outsiders' messages | 92.4% | 93.4% |

Nearly all of the loss is in those two districts, which already missed the target. Seed 9010 falls from 96.0% to 87.2% in the three commits up to dea273f, the likeliest of which lets a handheld's lookups and proofs through (19.23).
Seed 9004 falls to 96.6% by d1a2650 (19.20), and the rest was not bisected. It is not known whether that is a systematic cost or the usual sensitivity of a district near its limit. Nothing was tuned.

Release 0.6.0, at d783e90, gave the same figures as 0.5.0 on every seed, and at 0585336 the same figures as in the table.

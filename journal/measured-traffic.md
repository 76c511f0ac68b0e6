# Planning from measured traffic

**Problem.** Districts that missed 12,000 messages an hour had one or two saturated trees, beside gateways with room.
All runs are simulated, once each, with `--field --command --frequencies 8`, two coordinators, almost no backbone load and 1,200 s of warm-up. Two runs of a saturated district differ by up to 9 points.

**Result.** The new planner helps the hard districts that tuned it. **On 24 unseen districts at 14,000/h it shows no gain, and fewer of them pass.**

## Why the trees were saturated

The planner drew each handheld's other cells from its relay's links, and expected crowded branches to drain into their neighbors. In seed 5004, two relays planned at 0.26 and 0.23 measured 0.85 and 0.76.
A linear model of the measured traffic predicts a relay's utilization within 0.05 (913 samples): 0.12, plus 1.36 s for each message of its cell, 0.78 s and 0.06 on its link upward, and 0.57 s and 0.12 for each child's.
A logistic fit of the late share gave 0.35% times exp(3.9 u^4) for the cell's relay, exp(2.4 u^4) for each relay above it, and exp(8 exp(-dB/2.5)) for each link. The planner now minimizes that, with fixed cells, every minute.

| Percent on time at 12,000/h, for 900 s | 5001 | 5004 | 5006 | 5008 | 5012 | 5028 | 5030 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (1be90428) | 97.7 | 93.1 | 96.9 | 99.1 | 85.5 | 98.2 | 97.3 |
| Fixed cells and a guessed cost | 97.2 | 97.7 | | 98.5 | 87.8 | 96.0 | |
| A first fit, and moves without a gap | 99.6 | 93.1 | 97.0 | 97.3 | 97.3 | | 98.3 |
| The final fit, in the last run of each | 99.2 | 96.8 | 99.3 | 99.8 | 98.1 | 98.7 | |

The last row mixes commits, and those of 5004 and 5012 have the later scheduler.

## Unseen districts did not confirm it

Seeds 6401-6424 at 14,000/h, for 600 s. No run broke a promise. Only the first pair was held out, since I then traced six of them.

| Scheduler | Planner | Of 24 at 99% | Mean |
| --- | --- | --- | --- |
| Old | Old (ee99d160) | 14 | 96.7 |
| Old | New, with all changes of this entry | 12 | 96.0 |
| With deadlines | The old cost and review interval, with weaker corrections | **17** | 96.6 |
| With deadlines | **New** (41d6ca5f) | 13 | 97.4 |
| With deadlines | New, and a conflict of 0.5 between a link and any relay that its ends hear | 14 | 96.5 |
| With deadlines | New, with dearer moves (0.05), depth (0.4) and weak links (2.4) | 11 | 96.6 |

The means are within the noise, but the old cost passed more often both times. The six traced losses had marginal moves under load, chains where a direct link existed, and one move onto a link of 1 dB that the survey overrated.
Dearer moves did not help, so I suspect the first plan: counts from contention, taken as fixed, may be worse than the old guess when no tree is saturated.
The new planner stays because of the worst districts. **Next, try the old cost for the plan on standby, and the new one only for trees that measure saturation.**

## Other changes

| Defect | Change | Measured |
| --- | --- | --- |
| A moved branch had no uplink for 20 to 140 s, awaiting a sequence number. | It holds its number from the share on, and its route until the first poll. | No gap in the test |
| Up to 200 handhelds missed the start. | Announcements on frequency 0 | Dense 4002, after 200 s: 12 still in contention instead of 182 |
| A cold start knew 160 directed links. | Scans, and assumed reverse links | 182 to 186. No gain on time in 4107. |
| Carrier sense could make a modem seem slow. | Every eighth of the first frames skips it. | Reproduced only in a test. No dense run was `unsupported`, nor one before the change. |
| Handhelds stayed at a deaf gateway, whose price was the lowest. | A price of 30, and no links | 5005: 80% of their later messages on time instead of 53%, and 89% if it is off |
| A displaced relay was sent back to its dead parent, and a new share dropped adopted children. | The parent must report first, and adopted children stay. | No change in 5002 |
| A handheld that cannot retune lost service. | Its relay gets frequency 0. | 231 s in one small district. Listening takes 0.6 to 1.7% of a relay's time. |

Failed or inconclusive: one logarithm for a whole tree let a hopeless leaf hide the saturation of the rest. Dropping a correction while its report was stale made a branch oscillate. Letting busy handhelds weigh prices fully, with weak links dearer in busy cells, gained 0.6 points in six pairs, which is noise.

## Faults and other cases

Seeds from 6441 tuned nothing. Unless stated, these ran before the scheduler had deadlines.

| Case | Target | Seed: percent on time |
| --- | --- | --- |
| `--dense`, 16 frequencies, 6,000/h, 1,800 s of warm-up | 99 | 6441: 98.6; 6442: 98.7; 6443: 99.4 |
| `--crowd area` at 10,000/h | 99 | 1102: 36 (29 before); 4201: 85 |
| A cold start at 10,000/h, from 20 minutes on | 97 | 6444: 99.8; 6445: 92.1; 5010: 98.7; 4107: 72.4 with deadlines (76.0 before) |
| `--faults` at 10,000/h | 97 | 6446: 95.4; 6447: 96.6; 4104: 97.9; 4105: 95.6 with deadlines (86.1 before) |
| The busiest gateway dies: its handhelds' early messages within 300 s | 97 | 6448: 29; 5002: 44; 5005: 87. With deadlines, 6449: 81; 4111: 86. These include handhelds without another route. |
| All uplinks are lost in cells at 3,000/h: texts between teams | 90 | 5002: 27 |

In 1102, 250 handhelds offer one gateway 4,900 messages an hour. In 4105, 1,560 an hour must cross one relay. In 5002, the dead gateway's traffic can only enter two busy trees. Seed 6448 was not traced.
Without any uplink, relays spend half of the first ten minutes in searches for a cell.
Random fault schedule 22041, with 12 messages, exceeds 900 s on a chain of six lossy links. It was not traced.

A review of 400 relays takes 2.2 CPU seconds, in steps of at most 70 ms.

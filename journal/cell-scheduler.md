# The scheduler of saturated cells

**Problem.** Three of 15 unseen districts carried 12,000 messages an hour. This entry asks how much of that is the steady-state protocol, and records its redesign.
All figures are simulated with the radio model's modem, `--field --command`, eight frequencies, a given plan, two coordinators and almost no backbone load, unless stated.

[A later entry](cell-deadlines.md) explains why the trees misled, and removes the longest periods.

## Method

```sh
python benchmarks/cell_trees.py --load 14000            # the busiest tree of eight hard districts
python benchmarks/cell_trees.py --trees 3 --load 16000  # with the two trees that it can shed handhelds to
python benchmarks/cell_trees.py --trees 0 --seeds 4201-4230
```

A tree costs 35 CPU seconds instead of 230. Its *late share* below is the geometric mean over the eight trees, each plus 0.5%, less 0.5%. Each version ran once, and **a factor of 1.5 is noise**.
The planner changed between some versions, which can change a tree. The isolated trees have no walking, no other trees on their frequencies, and start from a settled join.

## Why the hard districts failed

- **Mostly because of the start of cells.** With a given plan, seeds 5008, 5004, 5012, 5001, 5013 and 5006 had 0.9, 4.2, 2.0, 5.7, 1.4 and 4.3% late at 12,000/h, against 23, 18, 17, 11, 4 and 5% with a learned one.
- **Saturation.** A cell's message costs its relay 1.6 s, and a link's 0.75 s at each end. A gateway carries at most about 3,300 an hour, and a childless relay 1,400. The late messages had mostly waited in random access.
- **A weak trunk.** One link of seed 5001 lost half of its frames. Other trees on the same frequency caused under 1% of the losses.
- **Late polls.** Children waited for them for 6 to 25% of their time.
- **Two defects.** A handheld that missed a frame with both its proof and a grant was never told of the proof. At a gateway, a proof cancelled the acknowledgement without which the handheld does not inquire.

The frame-level model was not run on these districts.

## Steps

| Version, each including those above | Late at 14,000/h | Its own measured effect |
| --- | --- | --- |
| Before | 2.0% | |
| Appointments stated in each poll, adaptive period, slots by arrivals, confirmations | 2.1-2.7% | The wait for a poll fell to 0-3%. No gain in the late share. |
| Padded and merged grants, aged requests, larger outbox windows | 2.1% | The windows alone: 2.1% |
| Indications also for handhelds with a grant | 1.5% | |
| Retries before new attempts | 2.3% | |
| Standing requests | 1.3% | Paired with the row above |
| A price for a lasting backlog, fewer slots during one, held aggregates | 1.1% | Three trees at 16,000/h: 7.0, 2.8, 0.3 and 51% became 2.9, 4.0, 1.1 and 53%. No gain shown. |
| Probes | 1.1% | A gateway's timeouts fell from 5% of its time to 1%, and the mean time from 44.8 to 42.4 s. |

The first row's change and the last are shown by the time that they free. Even the sum of all rows is barely above the noise of the late share. At 16,000/h, the last version had 5.1% against 6.4%.

**Emergencies.** These trees ran at 12,000/h, with three times the usual emergencies (305), and with probes.

| Option | All messages late | Emergencies: median; over 60 s |
| --- | --- | --- |
| Five early copies on every hop | 8.6% | 34 s; 64 |
| Confirmed responses, and few copies in busy trees | 1.6% | 26 s; 18 |
| No copies at all | 1.2% | 26 s; 16 |
| The second row, with repeated requests instead of long frames in random access | 1.9% | 23 s; 17 |

In a busy tree the copies nearly all collided, and destroyed other frames. They remain only for trees with spare time.

**Overload.** These are proofs an hour in the trees of seeds 5008 and 5012, over 900 s. Their peaks were not measured; similar trees reach 2,700 to 3,300.

| Version | Twice 12,000/h | Five times |
| --- | --- | --- |
| Before the next row | 2,340; 1,340 | |
| A period of up to 27 s, handhelds that stay in a slow cell, and a lower upward backlog | 2,600; 2,450 | 2,030; 1,940 |

The target of 90% is missed at five times. With `--crowd area` at 10,000/h, seeds 1101, 1102, 4201 and 4202 had 75, 37, 59 and 88% on time. The plan for 1102 gave one gateway 168% of its time.

## Whole districts did not confirm the gain

Seeds 4201 to 4230 tuned nothing. Each ran once at each commit and load, alternately, with 800 s of warm-up and 600 measured seconds. Cells then start at 400 s, during the join and together with the traffic.

| Load | Commit | Of 30 at 99% | Late: median, mean | Median time | Emergencies: p99; over 60 s |
| --- | --- | --- | --- | --- | --- |
| 12,000/h | b1a26fa2, before | 19 | 0.6%, 2.5% | 26 s | 92 s; 11 of 458 |
| | cfeeb706, after | **16** | 0.9%, 3.8% | 24 s | 144 s; 16 |
| 14,000/h | Before | 13 | 1.6%, 5.0% | 28 s | 188 s; 34 of 535 |
| | After | **8** | 2.8%, 5.9% | 27 s | 96 s; 23 |
| 16,000/h | Before | 5 | 5.4%, 7.7% | 30 s | 138 s; 49 of 605 |
| | After | 6 | 5.2%, 8.9% | 31 s | 112 s; 38 |

**The later commit is worse by about one point at each load.** The standard error is 0.6 points at 12,000/h. It also had one violation at 12,000/h and one at 16,000/h, whose kind and seed were not recorded. The earlier commit had none.
The commits also differ in the planner, in repair, and in bundles, for which handhelds leave their frequency. **The cause was not isolated, and it may be this scheduler.** Seeds 4201, 4203, 4213, 4221 and 4226 lost most.
Seeds 4217 and 4225 had 14 to 23% late at every load and both commits, which suggests a failed start and not saturation.

Three other unseen districts, with a learned plan and the usual warm-up, had [99.0 to 99.7% on time at 14,000/h](where-the-time-goes.md#cells-with-adaptive-periods-at-cfeeb706). They have no baseline.
The lesson is the method's: the isolated trees were used for every decision, and the paired comparison of whole districts came last.

## What failed

| Option | Result |
| --- | --- |
| Appointments spread by the planner, and random access ahead of downward packets | 45% late at 16,000/h against 14%. Proofs starved, and half of the upward messages were repeats. |
| Periods of up to 24 s at any saturation | A gateway carried 8% more, but the delay used up the gain: 14% late against 6%. |
| Throttling children to equalize the wait with the parent's cell, and a quick price for the wait | 11.2% against 7.6%. Every cell became late, and each move of a handheld wasted about three grants. |
| The newest requests first, once the oldest is late | Tried only together with the quick price, where one tree collapsed to 53%. |
| Telling the outbox of an overloaded cell, so that new messages pass overdue ones | 39% late against 52% in one tree, little change in five other cases, and 4 to 9% fewer proofs at twice the load. |

## Open

- A probe relies on sensing the response. In one dense run, parents transmitted over 8 to 19% of the responses.
- Under overload, requests in order of age make all of a cell's messages late, where random access let some pass.
- A gateway spends 65% of its time on packets. A large gain needs fewer bytes, or a second parent, and neither was built.
- In an overloaded crowd, the checker twice found a dropped reply (P5). In the case traced, a gateway that a handheld had left refused a proof, and the sending gateway did not look further.

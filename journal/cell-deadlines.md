# Deadlines, and the lossy handhelds of cells

**Problem.** Seven of 15 districts carried 14,000 messages an hour, and [the last scheduler](cell-scheduler.md) had gained only in isolated trees.
All figures are simulated, with `--field --command --frequencies 8`, two coordinators and almost no backbone load. Whole districts have a learned plan.

```sh
python benchmarks/cell_trees.py --trees 0 --seeds 5001-5008,5021-5028 --load 15000 --warmup 1400 --duration 600
```

## Why isolated trees misled

The busiest tree of seed 5008 had 0.6% late at 15,000/h with a given plan, and its district 17% at 14,000/h. Six districts' frames showed what the trees lacked:

- **A backlog from the start.** Cells start 35 s after the traffic, with 200 updates and many first announces. Served in order, that backlog kept whole trees late for 400 to 1,400 s. The trees now start the same way.
- **The behavior under that backlog.** The period rose to 27 s, but a frame has 484 bytes, so a trunk carried less. Throttled polls paid a whole exchange for 160 bytes. A child waited up to 9 s for a poll that never came, and 19% of its time in all.
- **Other trees and walking.** Outside saturated trees, most late messages belonged to a few handhelds on lossy links, or to a link with a hidden interferer.

The first two probably explain why the last scheduler lost a point, but I did not bisect it. The trees still lack the third, and have one-byte addresses.

## Where a saturated radio's time goes

Percent of 900 s. The gateways are from isolated trees at 17,000/h and 18,000/h, and the leaf is from a whole district at 15,000/h, before these changes.

| Use | Gateway, 3,000/h (5008) | Overloaded gateway (5012) | Leaf, 1,550/h (5025) |
| --- | --- | --- | --- |
| Packets, the first time: the least possible | 45 | 51 | 49 |
| Random access slots | 12 | 11 | 14 |
| Preambles, headers and guards of granted slots | 8 | 6 | 10 |
| Unused parts of grants | 5 | 3 | 5 |
| Cell frames' headers, feedback and turnarounds | 9 | 7 | 8 |
| Polls' and responses' headers, turnarounds and probes | 13 | 14 | 6 |
| Repeated packets | 6 | 6 | 5 |
| Waiting, and the rest | 3 | 3 | 3 |

So a radio saturates at about twice its limit, and no overhead exceeds 14%. Outsiders' exchanges, 4% of the messages, have a fifth of the packets' bytes.

## Steps

| Change | Runs | Late before; after |
| --- | --- | --- |
| Requests by deadline with overdue ones last, and a period of at most 18 s | 12 trees at 15,000/h | 2.7%; 3.5% |
| The same | At 18,000/h | 27%; 24% |
| And no throttle, bounded waits for polls, appointments spaced by backlog, exact request sizes | At 17,000/h | 16%; 10% |
| All of those, standing requests by expected messages, and backoffs by due slots (b2f2dd11) | **16 paired districts** at 15,000/h | **6.1%; 4.0%**, with 13 better and 2 worse |
| More attempts in a cell with spare time, inquiries after a gap, searches that return to the lost cell, windows of random length | 6 districts at 15,000/h | 3.8%; 3.2% |
| And frequencies that keep interferers off links, and an emergency's request in the turnaround | The same | 3.2%; **2.0%** |

In the 16 districts, emergencies over 60 s fell from 20 to 12 of 294, and those over 120 s from 4 to 1. **Only 2 of 16 passed 99% at either commit.**
The last two rows ran on the seeds whose traces suggested them, once each, and one district varies by two points between runs. dda447b2 adds one packet at a time for a silent handheld, and a bounded backoff on a lossy link, whose own gains were not measured.

**Interferers.** A poll lasts 2 to 4 s, and even an empty cell sends every 3 to 5 s. The planner counted such a cell's duty cycle of 5%, but in seeds 5003 and 5027 it destroyed 36% and 18% of all polls of a trunk, and the branch collapsed.

## What failed or showed nothing

| Option | Result |
| --- | --- |
| Never treating a request as overdue | 5.2% late against 6.9% in 12 trees at 16,000/h, within the noise. Overdue requests then still raised the cell's price and padding, which was changed but not measured again. **The deadlines' own gain is not established.** |
| No standing requests | 15% against 11% in the trees. They stay. |
| More random access slots during a backlog | 11% against 10% |
| A steeper cost for missed frames, and moves with a grant pending | 2.1% against 1.5% in five districts. Removed. |

These were only estimated from the table, as shares of a saturated gateway's time:

| Idea | Gain | Why it was not built |
| --- | --- | --- |
| A poll in the cell frame's turnaround, and the response after the slots | 7% | Each child would wait for 20% of its time. |
| Message ids that the last relay supplies | 5% | It changes the proof's format and its checker. |
| Teammates' messages without the relay | 3% | It needs a rendezvous. |
| Routine requests in turnarounds, by carrier sense | 3% | It depends on the modem's sensing. Emergencies use it. |
| Shorter item headers; bitmaps for acknowledgements | 1% each | Too small to measure |

## Unseen districts

**[Fifteen paired districts](capacity-on-unseen-districts.md#seeds-5037-to-5051-before-and-after-deadlines-in-cells) with the full backbone load show no gain in capacity.** The following ran once each at dda447b2, with 480 to 700 measured seconds, no baseline and no violation.

| Case | Seed | Result | Target |
| --- | --- | --- | --- |
| Four frequencies, 8,000/h | 6306; 6310 | 99.5%; 98.9% on time | 99% |
| 300 handhelds at one gateway, 4,000/h | 6305 | 97.4% | 95% |
| `--crowd area`, 10,000/h | 6304 | **39%** | 99% |
| `--modem sx126x`, 12,000/h | 6307 | 98.2% | 99% at 10,000/h |
| `--loss-block 64`, 10,000/h | 6308 | 97.9% | 99% at 8,500/h |
| `--dense`, 16 frequencies, 6,000/h | 6313 | 97.7% | 99% |
| A call-out to 600 at 1,000/h | 6312 | **99% proven in 468 s**, and shown in 30 s | 240 s |

**Extreme overload got worse.** These are proofs an hour in isolated trees, whose peak is about 3,000. The long periods and the throttle may have helped there; the cause was not traced.

| Tree | Twice 12,000/h | Five times |
| --- | --- | --- |
| 5008, before; after | 3,110; 3,140 | 1,950; **1,400** |
| 5012, after | 2,810 | 1,960 |

## What stands in the way

A tree saturates at 2,700 to 3,500 messages an hour, and a leaf at about 1,500. At 16,000/h, each of six districts had an overloaded cell. All ideas above together would add a fifth, so more must come from balanced trees.
About 0.5% of all messages are late without saturation: outsiders' exchanges on deep paths, handhelds in a fade, and proofs that follow a handheld or a branch that has moved.

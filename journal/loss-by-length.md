# Loss that grows with a frame's length

**Problem.** In the default radio model, a link loses long and short frames alike. With `--loss-block 64`, its loss applies to each 64 bytes, and the [model of cells](study-scheduled-cells.md) then carries 28% less. The target is 8,500 messages an hour.

All runs are simulated. *Tree runs* are those of `benchmarks/cell_trees.py` on the hardest tuning districts, with a given plan. Two runs of a tree near its limit differ by a factor of two to four.

## What happens

Six trees had 0.3% late at 8,500 an hour, and 11% with this loss: two of them 29%. In one of those, the busiest relay showed a feedback loop:

| | Default | Loss for each 64 bytes |
| --- | --- | --- |
| Cell frames over 256 bytes that a recipient lost on its link | 7% | 22% |
| Bytes of proofs that were repetitions | 15% | 47% |
| Time in granted slots; in random access | 13%; 37% | 28%; 14% |

An aggregate proof is repeated whole if any recipient misses it, and a lost frame wastes its grants. Both lengthen the next frame.

## Options

Parts of a frame cannot be checked separately. The radio model delivers a frame whole or not at all. The nearest substitute is consecutive cell frames, which need no change in handhelds: a *cut* frame has packets and their grants, and the next has the rest and the random access.

| Option | Late, with the loss at 8,500/h | Late, without it at 12,000/h |
| --- | --- | --- |
| All frames at most 250 bytes; 160 bytes (6 runs) | 9.3%; 18%, against 11% | |
| Polls and responses at most 200 bytes (3 runs) | 19%, against 15% | |
| Cut at 130 bytes (3 runs) | 6.8% and 14% in two variants, against 15% | |
| Cut at 170 bytes (3 runs) | | 6.0%, against 1.3% |
| Cut at 170, and links at most 240 bytes (6 runs; 3 runs) | **3.4%, against 12.5%** | 1.3% as before, but 3 s more on average |
| Those limits only while the relay measures the effect, on a later scheduler (8 longer runs; 4 runs) | 4.9%, against 4.9% | 11%, against 8.5% |

The measurement was a regression of unused grants on the size of their cell frame. A busy relay gets about 200 samples in 15 minutes, for a slope of 7 ± 3 with the loss and 0 ± 3 without it, in 0.01% a byte.
It therefore switches late, and sometimes wrongly. Meanwhile the scheduler had itself improved, to 4.9% on these trees; the fixed limits were not tried again on it.

**None was adopted.** The fixed limits cost the default model time, and the measured ones gained nothing. In the model of cells, the fixed limits gave 1.3% late instead of 1.6% at 11,000 an hour, against 0.3% without the loss, so they recover little of it.
If hardware shows such a loss, fixed limits are the first thing to try. A quicker estimate would pool all relays' samples in the planner.

## Result without any of them

These seeds tuned nothing. Each is one simulated run at 4ff781b4, with `--field --command --coordinators 2`, almost no backbone load and 900 measured seconds, after 1,800 s of warm-up. With eight frequencies and a coordinator's plan, seeds 4001-4005 had 99.29%, 99.65%, 99.73%, 99.68% and 99.52% on time at 8,500 an hour, and no violation.
Two of the hardest tuning districts (5001 and 5004) had 95% and 84%, at an earlier commit and with a given plan. So a typical district meets the target, and the worst do not.

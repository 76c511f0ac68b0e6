# Aligned cells for dense districts

**Problem.** With `--dense`, all 40 relays hear each other at 8 dB or more. With 16 frequencies at 6,000 messages an hour, three districts had 6.1%, 4.2% and 7.5% late.
In the first, 25% of the short granted slots and 84% of the longest collided at their relay, because another relay on that frequency was transmitting.

## Options

These are from the [model](../benchmarks/studies/README.md), as the geometric mean of the late shares on seeds 825-832 at 7,000 an hour. The options for deferral and clock errors were added to a copy of it.

| Option | Late |
| --- | --- |
| Independent cells | 1.27% |
| Defer while the granted slots of an overheard cell frame last | 1.11% |
| That, for polls too, and for two random access slots | 1.02% |
| That for grants and polls, with ideal carrier sense before each cell frame | 0.91% |
| Idle cells transmit half as often | 0.89% |
| **Leaves transmit together on a grid of 4.5 s, and parents get their own frequencies** | 0.48% |
| The same, with clocks that differ by up to 0.5 s; by up to 1 s | 0.44%; 0.54% |
| With 0.5 s, and 0.4 s of guard at the end of each step | 0.55% |
| With 0.5 s, and trees as deep as in other districts | 0.70% |
| With 0.5 s, and shorter periods | 0.69% |

Deferral needs no plan, but a relay misses the frames of the others while it visits or transmits, and random access stays unprotected.
Alignment harms a district that is not dense: with four frequencies at 10,000 an hour, 4.7% were late instead of 0.8%. The planner therefore aligns cells only if the median relay has 20 links. Generated districts have 4 to 6.
With 12 frequencies at 4,000 an hour it had 4.4% late, and with 8 at 3,000 it had 7.1% (15% without alignment). **A dense district needs about four frequencies more than it has gateways.**

[An earlier entry](scheduled-cells.md) assumed that the grid needs a mesh time exact to 35 ms. That was wrong, because each cell still times its own slots. In a simulated dense district, the relays' mesh times stayed within 0.63 s of each other once cells ran, and mostly within 0.3 s.
Taking the phase from overheard cell frames was rejected: aligned relays transmit at once, so they decode only an outlier, and would follow it.

## In the product

The gap between a short cell frame and the slots is a grant to address 0, so handhelds and the header are unchanged. A grant holds one packet, because a longer one might never fit a step.
A report has at most 24 links, so the planner assumes that the others are as weak as the weakest.

Late messages at 6,000 an hour with a given plan, in single runs of 700 s on seeds 5001, 5002 and 5003:

| Version | Late |
| --- | --- |
| Independent cells | 6.1%, 4.2%, 7.5% |
| Aligned | 6.6%, 0.6%, 4.5% |
| Independent, with [the later scheduler](cell-scheduler.md) | 5.9%, not run, 12.4% |
| Aligned, with that scheduler | 7.7%, 2.8%, 3.6% |
| **A relay with a waiting request also sends a frame between two steps** | 2.5%, 0.5%, 1.6% |

Alignment alone cut the collisions of short granted slots from 25% to 4%, but hardly the late messages. A leaf lost a quarter of its time between its visit and the next step, and saturated at about 400 messages an hour.
In the model at 10,000 an hour, the frame between steps took the late share from 1.7% to 0.7%. Sending it always was worse than sending it for a backlog (1.8% against 1.2% at 11,000), and so was one without packets (1.1%).

## With a coordinator's plan

The first such runs had 8% and **88%** late, and the second never left contention. Cells started at a *delivered* load of 2,400 an hour, which one overloaded channel does not reach. A dense district now starts them at 400.
The planner also inferred common handhelds from every link, which hid the true neighbors, so it now uses only links 2 dB above a relay's median. With both changes, those runs had 5.0% and 3.5% late, and a third had 32%.
Their traffic begins 900 s before the measurement, and most of those messages belong to the recovery from the first minutes in contention.

## Result: the target is missed

These seeds tuned nothing. Each is one simulated run at 4ff781b4, with `--field --command --coordinators 2`, almost no backbone load and 900 measured seconds, at 6,000 an hour on 16 frequencies.

| On time | 4001 | 4002 | 4003 | 4004 | 4005 |
| --- | --- | --- | --- | --- | --- |
| A given plan | 99.05% | 98.1% | 96.4% | 95.8% | 99.8% |
| The same, without bundles between handhelds | | | | 99.0% | |
| A coordinator's plan | 48.6% | 42.9% | 98.0% | | |
| The same, without bundles between handhelds | 98.2% | **8.7%** | | | |

Custody was on by default at that commit, and is off again. In seed 4001 with a coordinator's plan, handhelds sent 540 kB of bundles to each other against 58 kB of messages. That run and the one of 4002 each broke P5, by dropping the proof of a bundle. The other runs had no violation.

## Open

- In the run with 8.7%, the relays held a withdrawal and stayed in contention, as in the run with 88% late above. So the threshold was not the only cause. The planner was in the state `unsupported` from 900 s on, although all modems are alike. The likely cause is `is_modem_slow`: on the dense channel, carrier sense can delay each of a relay's first frames, and its corrected report then has to cross the overloaded channel. That is not confirmed, and not fixed.
- On the one dense channel, each new report revises the plan on standby, and about half of the relays have not confirmed their share when the load arrives.

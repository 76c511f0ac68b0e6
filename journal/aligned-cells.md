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

# Announces in large trees and on detours

**Problem.** `single-gateway` and `uplink-loss` missed their targets on some seeds. In the traces of both, announces took more of the relays'
airtime than messages and proofs. All figures are simulated, one run each, with a light backbone load.

| Case | Cause | Change | Relays' airtime for announces |
| --- | --- | --- | --- |
| `single-gateway`, seed 3005 | 300 first announces entered one tree within 330 s. Half of the relays' frames collided, and the backlog lasted beyond 1,800 s. | Beyond 120 handhelds for each gateway, each adds 5 s to the window of first announces, and to the gateway's holdoff. | 2,277 s before, 964 s after |
| `uplink-loss`, seed 3001 | The remaining gateways requested an announce every 10 s, however long the route. | Each hop beyond the third adds 20 s before the next request that no outsider awaits. | Not separated. All control airtime fell from 4,035 s to 2,974 s. |

Late messages fell from 1 to 0 of 83, and from 4 to 1 of 228, which alone is within the noise.
On the new seeds 5101-5104, `uplink-loss` then had 239 of 243 texts between valleys proven in 300 s with two uplinks, and all 278 with none.

**The longer window for large trees was removed again.** Of the new seeds 5101-5107, two got much worse. In the traced one, a tree of depth 10,
the announces' backlog lasted into the traffic. Of 380 messages on those two seeds and both modems, 38 were late without the
window, 160 with 5 s for each handheld, and 42 with 20 s. So `single-gateway` is not solved.

**Cost.** During a long loss of uplinks, an idle handheld far along a detour regains its backbone path much later. Only a first message
from an outsider needs that path. A handheld that writes to an outsider is still asked at once.

## A text behind a position backlog

`position-backlog` had nothing to do with the radio. After an outage, the outbox waits up to 180 s, so that a partition does not drain at
once, and a fresh text waited too. The wait is now at most the age of the newest message that is no position. On seeds 3001-3015, texts that
took over 120 s fell from 6 to at most 1, which took 177 s. Its cause was not traced.

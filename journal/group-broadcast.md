# Group broadcast

All figures are simulated, one run each: the default district at 1,000 messages an hour, and a call-out from a
coordinator to 600 handhelds. The channel scheduler changed between rows, so compare only within a row.

## Problem

With one unicast per member, seed 1 showed the call-out on 203 handhelds after 180 s, and on 597 after 540 s. A
broadcast shows it on 99% in 46 s. It does not speed up the proofs: unicast had 593 after 540 s, and the broadcast had
594 after 533 s. Each proof still crosses the tree with its 64-byte signature.

## Choice

The plan was a new unacknowledged frame type with its own booked slots. It was not built. A copy is instead an ordinary
packet to one neighbor, which others overhear. That needs no scheduler code, keeps acknowledgements between relays, and
obeys the duty-cycle limit. Its cost is retransmission: copies took 325 to 460 s of airtime on five seeds.

Group membership comes from the signed roster and the routes, so a subscription costs no airtime and no table.

| Option | Result |
| --- | --- |
| Proof window proportional to the group, with no base | 12 mutually hidden handhelds answered within 7 s and collided: 11 repair attempts, last proof at 191 s. The window now starts at 120 s. |
| Contention only, seed 1, shortly after a cold start | 529 proven after 820 s |
| Repairs in the routine window, seed 1 | About 15 attempts a minute. They now have their own window. |
| Repair 90 s after the proof time with a 360 s window, against no repair with a 420 s window, seed 2 | 492 against 560 proven at 600 s; other traffic 72% against 83% on time. The guess that missing proofs were lost was wrong: they were queued, and repair added to the queue. Repair now waits three quarters of a window. |
| Scheduler engaged before the call-out, seed 2 | 562 against 560 proven at 600 s. Not adopted. |
| Window of 270 s against 420 s, seeds 1 and 2 | 582 and 557 against 582 and 579 proven at 600 s. The longer one stays. |

## Open

Seeds 2, 4 and 5 miss the proof target. On seed 5 one gateway serves 139 handhelds, and on seed 4 one relay link with 50
handhelds behind it stalls. Balancing trees and limiting the retransmission of copies are untried.

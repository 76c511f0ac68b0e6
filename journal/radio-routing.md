# Tree routing

## Loop avoidance

Cost alone counts to infinity when the last uplink fails, and sequence numbers from the root need either
frequent beacons or a disk. Beacons therefore list the ancestors. On seeds 1-5 of the default district the
minimum-ETX path of 85-99% of handhelds has at most two hops, so the list costs 0-4 bytes.

## Who repairs downward routes

First design: a relay that changed parent raised a route epoch, and each handheld below attached again by
itself, so that no relay ever reported a handheld that had left. That was a positive feedback loop:
congestion caused missed acknowledgements, those a change of parent, and that more ATTACH frames. Now the
relay reports its table at 2 bytes a handheld, and a wrong claim corrects itself through a detach notice.

## Mass power-on

Simulated, default district, 1,000 messages/h, seeds 1-3.

| version | frames in the first 840 s | on time |
| --- | --- | --- |
| Join over 320 s; every relay answers; the gateway then requests the announce; parent penalized after 4 failures | never settled; 160,000-202,000 in the run | 37-51% |
| Join over 600 s; ask only the best relay overheard; penalty after 12 failures | 7,800-10,400 by 480-570 s (stopped) | |
| Join over 800 s; announce unasked, in the frame of the ATTACH; handover nonces | 4,200, but 7,200 on seed 2 | 100%, 79%, 100% |
| Backoff growth 2 instead of 1.6 | 4,200-4,400 | 100% |
| Table reports instead of route epochs, growth 1.6 | 4,200, but 6,400 on seed 2 | seed 2 still unstable |

The wrong guess was that joining is light traffic. At about 10 frames for each of 600 handhelds in 10
minutes, it offered three times what CSMA carries. The changes within a row were not measured apart.

## Where packets between handhelds turn

The plan was the first common relay. A relay in the middle of a tree learns neither of moves nor of failed
deliveries, so an obsolete route there would swallow packets for ever. Removing routes on failure is worse:
congestion would make idle handhelds unreachable. Packets turn at the recipient's own parent, while
deliveries succeed, or at the root.

## Joins that did not settle

Simulated, default district, traffic from 900 s, measured from 1,200 to 1,800 s at 1,000 messages/h. Each cell is one
run; reruns after unrelated changes differ by up to 10 points, so only the larger steps are significant.

| version | seed 22 | 11 | 13 | 5 |
| --- | --- | --- | --- | --- |
| Fixed 800 s join window | 72% | 76% | 80% | |
| No requests while announces arrive; relay backoff up to 12 s; silence for two forwardings | 88% | 81% | 93% | 90% |
| The same with silence for one forwarding | 98% | 85% | 85% | 100% |
| Countdown that stops on a busy channel; tree load; overheard frames extend the parent timeout | 99% | 100% | 84% | 93% |
| Immediate answers to solicitations; joins in turns | 100% | | 93% | 100% |
| Shorter stops; long timeouts after a false parent loss and for a sole parent | 99% | 95% | 84% | 91% |
| **Frames of 230 bytes instead of 170** | 100% | 100% | 98% | 99% |

The storm was a feedback loop. An ATTACH overtook its announce in the relays' queues, the gateway requested the announce,
and the handheld signed another. Collisions then hid a parent for 40 s, and its child reported a whole subtree elsewhere.
In the last row, 511-580 of 600 handhelds have announced by 900 s and 567-600 by 1,200 s.
Engaging the schedule at a third of the load did not help (99%, 80% and 96% on seeds 22, 13 and 5, against row five).

On seeds 31-36, which were not used for tuning, the first row gives 100, 100, 85, 93, 100 and 100%, and the last 100, 100,
88, 99, 100 and 100%. Seed 6 still does not settle: 76% on time, and 565 handhelds announced by 1,925 s.

## Load and link cost

Computed offline, a cost of one hop per 40 handhelds lowers the busiest tree's sum of hop counts from 274 to 153 (seed 5),
259 to 186 (seed 13) and 194 to 150 (seed 2), but not where a valley has one exit (seed 4: 213 to 212).
Simulated at 3,400 messages/h, as the mean of the hard seeds 4, 6, 7, 9, 11, 12, 13 and 16:

| link cost, with w = exp(-margin / 5 dB) | load per hop of cost | on time |
| --- | --- | --- |
| **1 + 5 w** | **64** | 82% |
| 1 + 5 w + 12 w^2 | 64 | 80% |
| 1 + 5 w + 12 w^2 | 36 | 80% |

The wrong guess was that avoiding links of 3-5 dB more strongly would pay for the extra hops.

## Chains of five relays

A relay that gave up its only parent became a root, and its subtree lost the uplink. With the longer timeouts, relays
on seeds 3 and 6 made no change of parent in 1,925 s, against 5 and 11 in the first 900 s alone before. At 100 messages/h
all member messages of a 600 s sample were on time. Only about 450 handhelds have announced by 900 s, and all by 1,925 s.

## Dense districts

Relays spread their answers over more than a nonce's lifetime, and 8-13 timebases remained after 12 minutes. Answering
a targeted solicitation at once, and soliciting only the best timebase, leaves 1-3. Joining still overloads the
channel, because any relay's frame destroys a weak handheld's at every relay, and the handheld cannot sense it.

| factor on the join delay | announced, seeds 1 and 2 |
| --- | --- |
| 1 | 223 and 147 by 1,925 s |
| 2.5 | 226 and 145 by 1,925 s |
| 2.5, persistence 1/32 or less | 269 and 186 by 1,925 s |
| 6 | 536 and 417 by 4,925 s |
| **8** | 588 and 290 by 4,925 s |

No setting was stable. [Separate windows](dense-turns.md) for handhelds and relays are.

# Routes carry a sequence number from their root

All figures are simulated, with one frequency and the ideal modem, in the default field district.

## The problem

With all 12 uplinks lost for 20 minutes at 1,000 messages/h (seed 1101), 25 to 40 of the 40 routers claimed an uplink for the whole outage, 10 of 20 samples had a loop of parents, and relays changed
their parent 263 times. Beacons listed the path, which stops a loop only if the list is current. Two heuristics, a hold-down on paths through silent neighbors and a search for contradicting paths, hid this for the failure of one root.

## The number

[Tree routing](radio-routing.md) rejected sequence numbers because they need frequent beacons or a disk. The mesh time replaces the disk, and advertisements replace the beacons.

| Option | Result |
| --- | --- |
| A number for each root, with a metric, as in Babel | Rejected on paper. Roots are interchangeable, so two that fail together allow a loop between their trees, and each relay could try 12 outdated routes. |
| **One number for all roots: the mesh time** | A new parent needs a higher number than the relay has advertised, so no metric is compared, and no loop can form. The cost is that a better parent often has an older number. |
| The number only in beacons | Rejected on paper. On a busy channel it would age by up to 450 s on each hop, and an orphan would wait that long. |
| A further byte in each frame | Rejected on paper: about 1% of the relays' airtime |
| **Seven bits in place of the cost, in at most every other frame** | No byte. A neighbor that is first heard in such a frame has the highest cost until its next one. |
| After a restart, accept only numbers from after the boot | Not built. It would close the last way to a loop, but each restart deep in a tree would take its subtree's uplink away until a request is answered. The path check covers that case. |

A beacon grew by 3 bytes, one of which is the protocol version. It lost the 4 bytes of a reserved nonce where one was needed.

## The outage, step by step

Each row adds to the one above, on seed 1101 and, where there is a second figure, 1102. From the second row on, 90 further texts an hour go between random handhelds. The shares are of texts between teams, from 5 minutes after the loss.

| Version | Last false uplink | Loops | On time |
| --- | --- | --- | --- |
| d6b62f8c | never ends | 10 samples | 0 of 8 |
| Sequence numbers | 120 to 240 s | none | 4 of 28 |
| Packets for the uplink wait where they are; another uplink needs a number from after the loss (not measured apart) | under 60 s | none | 11 of 28, 17 of 30 |
| Reports go to the root, and no longer end at the second gateway | under 60 s | none | 14 of 28, 26 of 30 |
| A neighbor that ignores three requests is no longer awaited | under 60 s | none | 19 of 28, 26 of 30 |
| The root issues numbers after the election; a returning packet does not count against its source's route | under 60 s | none | 20 of 28, 22 of 30 |

Runs differ by about 3 texts after any change, so the last row shows no gain here. It fixed something else: with 240 texts an hour, up to five relays had stayed without a parent for over ten minutes, because requests had to cross nine busy hops in unacknowledged beacons.

These changed nothing beyond that noise, and were dropped: delaying reports by 30 or 40 s; listing handhelds once instead of twice; letting only the roster's first gateway issue numbers; joining only that gateway's tree for two minutes;
no hold while a tree has no uplink; and having gateways report again after each move of an ancestor.

**Wrong guesses.** I expected loop freedom alone to restore the traffic. Most of the remaining tree's load was messages for coordinators, which travelled ten hops to a root that could not use them, and then refused new messages.
I also expected a relay's hold to be harmless. One that awaited a barely audible neighbor kept two trees apart for five minutes.

## Results on seeds that tuned nothing

These are from 6fd21232, on seeds 3001 and 3002, at 1,000 messages/h. The uplinks are lost for 20 minutes, and parents are sampled once a minute. No promise was broken.

| Figure | Seed 3001 | Seed 3002 | Target | Met |
| --- | --- | --- | --- | --- |
| All lost: samples with a loop | 0 | 0 | 0 | yes |
| Routers that claim an uplink after 60 s | 0 | 0 | 0 after 300 s | yes |
| Texts between teams on time, from 5 minutes on, with 90 further texts an hour | 19 of 31 | 20 of 29 | 90% | no: 65% |
| All messages on time, 10 to 20 minutes after the return; without the fault, 100% | 174 of 183 | 170 of 172 | 98% | no: 96.9% |
| Six lost: all messages on time during the outage | 355 of 388 | 371 of 380 | | 94.5% |
| From 10 minutes after their return | 183 of 183 | 172 of 172 | 98% | yes |

After the return, the routes are back within a minute. The outboxes' backlog of 20 minutes then congests the busiest trees for another ten.

At 4,000 messages/h without a fault, the shares on time show no difference beyond noise. The first row is d995557e, and the second adds the first three routing changes, up to 136582f0.

| Seed | 3001 | 3002 | 3003 | 3004 | 3005 | Mean |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 90.3% | 98.6% | 99.2% | 98.6% | 89.5% | 95.2% |
| After | 96.1% | 99.0% | 99.9% | 98.9% | 81.1% | 95.0% |

## What stands in the way

The single tree is 12 hops deep, and its root is wherever the lowest address is. It forms in two to five minutes, and its reports then take about three more. With 240 texts an hour between random teams it is saturated:
a quarter and a half were on time on seeds 1101 and 1102. Where three branches meet, 60-80% of their frames are retries, because the senders are hidden from each other. That needs scheduled access or a root near the center, and neither was tried.

A relay deep in such a tree that loses its parent can still wait for minutes, because numbers advance by one beacon interval for each idle hop. One waited 7 minutes.

### A central root

To bound the gain, the simulator ranked the gateway nearest the handhelds' centroid first, as the lowest address would be. These are the texts between teams on time in `all-uplinks`, with its 240 texts an hour. Each is one run of 44 to 66 texts, with three coordinators.

| Root | 1101 | 1102 | 1103 | 4001 | 4002 | 4003 | 4004 | Pooled |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The generator's first gateway | 85% | 81% | 31% | 38% | 88% | 38% | 86% | 64% |
| The central one | the same | 83% | 92% | 70% | 83% | 73% | 89% | 82% |

At af92fe7c, the unseen seeds 6110 and 6111 had 69% and 73% with the generator's first gateway, and no loop or false uplink.

A central root removes the worst cases, but misses the target of 90%. Addresses follow the roster's order, so the guide says to list a central gateway first.
Nodes know no positions, so electing one would need a second election once a root knows its tree. That was not built.

## Slow recovery after a gateway's return is not routing

On seed 1101 at 4,000 messages/h, both of the gateway's child relays were back within three minutes of its return. Its handhelds still had 40-50% on time for 20 minutes, as before this change. The backlog fills those relays' frames, the two are hidden from each other,
and 85-100% of their frames to the gateway were retries, against about half before the fault. After a cold start at d6b62f8c, the relays of the same area stayed at the highest congestion level, with four changes of parent in the district after the first 15 minutes.

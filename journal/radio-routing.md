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

# The schedule under faults and overload

## Problem

The schedule had only run fault-free, in the simulator. On commit 6246829, a gateway that restarted at 4,000
messages an hour still had most of its tree late 20 minutes later. After 10 minutes at 12,000/h the backlog
stayed near 1,000 messages, half the emergencies were late, and the checker reported dropped replies (P5).

Unless stated otherwise, figures are from one simulated run of a generated district, with one backbone
announce a second and at least 1,500 s of warm-up. The seeds are those used for debugging. Similar versions
differ by about 3 points on one seed, and other tuning landed meanwhile, so few gains could be isolated.

## Causes, from frame logs

| Cause | Change |
| --- | --- |
| A full calendar forgot its earliest bookings, and the gateway booked over them. | Evicted time counts as busy. |
| 65% of requests collided. | The backoff reaches 24 cycles instead of 8. |
| Handhelds masked every request of a relay without a lease. | Parents poll silent children. |
| A restarted gateway contended for 45 s, and knew no path until surveys arrived by contention. | It resumes at once and assumes surveys. |
| A gateway kept an upward survey for ever, and each attempt sent spare acknowledgements by contention. | Obsolete surveys are removed, and spare copies cause no frame. |
| Packets on obsolete routes got slots that they could not use, and contended ten times. | They are dropped, or contend twice. |
| A collapsed tree delivered too little to count as busy. | Arrivals are weighted by the congestion level. |
| Proofs for a long branch waited over 120 s behind requests and short branches. | Replies go first, and planning waits for free grants. |
| A 13th relay evicted another's survey. | It is stored with 3 links. |

Under overload, collisions of granted handheld frames fell from 18% to 5% with the first five changes.
Without faults, at 3,400/h, those took seed 4 from 96.3% to 94.8% on time and seed 7 from 94.9% to 96.6%.

## Emergencies

Seeds 1 to 3 at 3,600/h, with five times the usual share of emergencies: 74 in all.

| Design | Within 45 s | Slowest |
| --- | --- | --- |
| Contend again after 0.2 cycles without a slot | 64 | 155 s |
| The same, and downward packets contend at once | 67 | 228 s |
| Also take a slot while an attempt is unacknowledged; relays wait 0.7 cycles | 65 | 100 s |
| **The same; relays wait 0.2 cycles** | 69 | 94 s |

The wrong guess was that more contention is faster. Between relays it fails more often than not, and its
timeouts kept the packet out of every report and slot. With the chosen design, all traffic of seed 1 was 95.4%
on time, against 99.0% with the longer wait; seeds 2 and 3 were within 0.3 points.

## Results on commit c212f9b

| Run | Target | Result |
| --- | --- | --- |
| `--faults`, 4,000/h for 28 minutes, seeds 1 to 3 | 95% on time | **Missed:** 91.5%, 93.2%, 88.7% |
| | 99.9% proven | All 5,498, with no violation |
| 12,000/h for 8 minutes, then 3,000/h, seed 2 | No collapse | 7,700 proven an hour during the overload |
| | No starved team | The worst neighborhood had 155 of 156 proven, with a median of 454 s |
| | Recovery | **Slow:** the backlog took about 24 minutes to clear |
| | P5 | **One reply was not sent within 120 s** |
| | Emergencies | **20 of 23 within 120 s** |
| `--text-burst` over 1,000/h, seed 1 | All in 20 minutes | **Missed:** 23.1 minutes; 99% took at most 825 s |
| Emergencies, as above | 99% within 45 s | **Missed:** 93% |

Three slightly earlier versions finished the text burst in 17.4, 21.6 and 17.1 minutes. On earlier versions
`--dense` at 1,000/h was 10% to 25% on time, even after 80 minutes of warm-up: joining collapsed before the
number of report slots mattered.

## Real processes

Districts of 12 relays, 4 of them gateways, under full backbone load on a busy machine. Traffic began before
joining had ended, which probably explains the low shares. Neither run had a violation.

| District | Messages | On time, `sim` | On time, `cluster` |
| --- | --- | --- | --- |
| 150 handhelds, 1,500/h, commit 6246829 | 183 | 35.5% | 43.2% |
| 90 handhelds, 1,200/h, commit a516905 | 113 | 90.3% | 85.8% |

In the second, handhelds started granted frames from 19 ms before to 35 ms after their median offset (5th to
95th percentile, 105 frames), against 11 and 26 ms in the simulator. The 50 ms guard was kept. Both had
isolated offsets of over 0.3 s, which were not traced and may be frames matched to the wrong grant.

## Open

- A relay whose beacons arrive, but whose requests do not, is not silent and so is not polled.
- When a subtree changes gateway, the former one keeps its routes and books slots along them.
- On seed 3, the tree whose uplink was silent for 200 s stayed congested until the traffic ended.

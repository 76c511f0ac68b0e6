# Channel access by on-demand grants

**Every figure here is from a size-level simulation, not from the product.**

## Problem

CSMA stops near 2,000 messages an hour. The targets are 4,000/h on the worst seed, a median of 8,000/h, a median time to
proof (p50) of 10 s at 1,000/h and 20 s at 4,000/h, and 1,500/h in a dense district. This study asked how close
variable-length reservations come. The best design has a median of 4,750/h and misses all of those targets.

The topology explains most results. On seeds 1 to 6, a relay's link to its parent has a median margin of 11-13 dB, and a
handheld's best link 17-19 dB. A relay hears about 50 handhelds, and most of them can break its reception from another relay.

## Method

An event simulator in C++ with the exact radio model and the generator's districts and traffic, measured over one hour.
Frames are sizes: 6 bytes a frame, 3 a next hop, 4 a packet; 23 a location, 14 + 0.7 a character for a text, 66 a proof,
two fragments of 122 for an outsider after a 17-byte path request and a 66-byte answer. Slots have 60 ms of guard.
Requests, grants and acks are frames that can be lost. The backbone takes 0.16 s.

Routes, link margins, report slot assignments and the clock are given at the start without airtime, and packets are matched
by exact identifiers. There are no faults, moves, registrations or emergencies. Only path reservations pay for beacons.
So the figures are optimistic. Capacity is bisected in steps of 250/h with one run a step. The on-time share stays near 99%
over a wide range, so one seed's figure moves by up to 500/h between similar settings. Tuning used seeds 1 to 10.

## Designs

Seeds 1 to 5. The p50 is the mean over seeds, at 1,000/h and 4,000/h. "Tuned" is one minute of cross-entropy search.

| design | capacity, messages/h | p50, s | on time at 4,000/h |
| --- | --- | --- | --- |
| CSMA with link acks, untuned | 1,500, 2,000, 2,250, <1,000, 1,000 | 7.8, none | 32% |
| Request/grant handshake with announced receive windows, tuned | 1,750, 2,000, 2,500, 1,250, 1,500 | 4.0, 222 | 61% |
| Gateway rounds, neighbors uncoordinated, untuned | all <1,000 | 25, 597 | 40% |
| Rounds booked with neighbors, untuned | 1,250, 1,000, 1,500, <1,000, <1,000 | 20, 286 | 50% |
| Booked rounds and booked handheld windows, tuned | all <1,000 | 21, 80 | 68% |
| Booked rounds and a district-wide handheld phase, tuned | <1,000, 1,000, 1,500, <1,000, <1,000 | 24, 58 | 71% |
| Oracle: rounds that know relay queues, handhelds that know the calendar | 2,500, 2,750, 3,000, <1,000, 1,000 | 16, 25 | 92% |
| **Path reservations** (p50 and share: 15 seeds) | **4,750, 5,750, 6,250, 2,750, 3,500** | 15, 21 | 97.5% |
| Oracle: each frame booked first come, first served, with no control frames | 9,000, 10,250, 10,750, 5,750, 6,500 | 3.5, 4.1 | 100% |

- **Handshake.** Each node that hears a grant compares its own signal report with the granted link's and defers if it would
  break the reception. But a request is half as long as a location frame and collides as easily. Untuned, handhelds sent
  108,000 requests in one run at 4,000/h. The search set the handshake threshold near 80 bytes, which is almost plain CSMA.
- **Rounds.** Each relay sends one frame a round to its parent, children and handhelds. Such a frame conflicts with most of
  the neighborhood, and its length is a guess. Rounds took 5-12 s in most trees at 1,000/h, and each loss cost several rounds.
- **The last oracle** pays nothing for control and still reaches only 5,750/h on seed 4. It is a greedy schedule, not a
  bound, but it suggests that a median of 8,000/h needs fewer bytes per message as well as a schedule.

## Path reservations

A cycle of 16 s starts with seven district-wide request slots. Relays pass requests to the gateway in short periodic report
slots. The gateway books each frame of the path at its exact length: grant down, message up, then proof down. It tests
conflicts per link with the 6 dB capture rule and sends its bookings to other gateways, without arbitration. There are no link
acks. The gateway repeats a grant that brought nothing, and a handheld repeats its request until it has the proof.

| measurement | result |
| --- | --- |
| capacity, seeds 1-10 | 4,750, 5,750, 6,250, 2,750, 3,500, 2,000, 4,000, 5,750, 3,750, 5,250 |
| capacity, fresh seeds 16-20 | 3,750, 5,000, 4,250, 5,000, 4,750 |
| capacity, fresh seeds 11-15, reference settings of the next table | 3,250, 5,500, 2,750, 5,000, 4,500 |
| dense, seeds 1-5 | 1,000, 500, 500, 750, 500 |
| dense with a 21 s cycle, fewest hops and 12 planning phases | 1,000, 1,000, 1,000, 750, 500 |
| the same on the reference settings, where any gateway receives | 1,250, 1,250, 1,000, 1,500, 750 |
| proven per hour at about three times capacity, seeds 1-5 | 8,693, 9,942, 10,755, 7,171, 7,858 |

Throughput does not collapse at overload, but it is unfair: the worst team had only 1 to 10 messages proven in that hour.
Recovery after overload was not measured.

Each change by itself, on seeds 1 to 10. The reference differs slightly from the final settings: any gateway receives,
proofs are cached for 115 s, backoff stops at 60 s, and jobs are ordered by creation time.

| change | mean capacity | range |
| --- | --- | --- |
| reference | 4,400 | 2,000-6,750 |
| bookings not shared between gateways | 1,425 | <1,000-2,250 |
| relays that interfere at a handheld unknown | 2,400 | 1,500-3,750 |
| links under 3 dB unknown | 2,925 | <1,000-4,750 |
| reports by CSMA, no assigned slots | 3,550 | 1,500-5,250 |
| one downward frame a relay, not one a link | 3,950 | 2,000-5,500 |
| only the parent or a gateway takes a request | 4,025 | 2,000-6,000 |
| no reception by other gateways | 4,400 | 2,000-6,750 |
| booking races prevented, with 0.35 s of lead time | 4,425 | 1,500-6,750 |
| oracle: requests never collide | 4,450 | 2,250-6,750 |
| grants 2 bytes shorter | 4,650 | 2,000-6,750 |
| cycle of 12 s (p50 13 s and 20 s) | 4,225 | 2,000-6,500 |
| cycle of 21 s (p50 18 s and 24 s) | 4,250 | 1,500-6,000 |
| cycle of 8 or 16 s by load, district-wide (p50 12 s and 21 s) | 4,475 | 1,500-6,500 |
| parents by squared ETX alone | 4,100 | 2,000-6,500 |
| no gateway balancing | 4,325 | 2,000-7,000 |
| handhelds prefer margin up to 31 dB, not 14 dB | 4,350 | 1,500-6,750 |

## Wrong guesses

- **Parent selection matters as much as the schedule.** With conflicts booked per link it gave 7%. An oracle that minimized
  the airtime heard at each relay was worse than the simple cost (mean 4,100 against 4,450, seeds 1-5).
- **Locations should go in the request slots.** That cut p50 by 2 s at 4,000/h and capacity from 4,500 to 4,150.
- **Retries should use two request slots.** That shortened the tail on some seeds, but with six slots one cell of seed 2
  collapsed: 5.2% late against 0.7%.
- **Weak handhelds need their own request slots.** Mean capacity fell from 3,500 to 1,900 in an early version.
- **Each gateway should choose its cycle.** That gave 4,050, against 4,650 for a common cycle.
- **Repair needs more mechanism.** Acks from the last relay (4,450), relays that repeat open requests (4,550) and requests
  carried in granted frames (4,550) were all within noise of 4,500.

## Choice

Path reservations are the only design of this family worth building, with CSMA for joining, for trees with no uplink and for
light load. Switching between the two was not simulated.

The worst seeds have many handhelds behind one chain. On seed 4, 54 handhelds are three hops out over links of 8.5 dB. At
2,750/h that tree's relays transmit for 42% of the time, 23% being payload, and request and report slots take up to 27%. On
seed 6, about 70 handhelds share one relay with a lossy link to its gateway. Not tried: retransmission per hop inside a
reservation, booking the proof together with the grant, and one signature for several messages.

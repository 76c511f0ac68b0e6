# The channel schedule

## Problem

Contention carried 50 to 1,800 messages an hour (see [the baseline](baseline.md)); users need 4,000. Two
size-level studies compared about twenty designs: [slots owned by relays](study-slot-reservation.md) and
[on-demand grants](study-on-demand-grants.md). Path reservations won, with twice the capacity of contention,
so they were built. Periodic bursts and the handshake exist only in those studies, whose programs were
throwaway C++ and are not kept here.

## Departures from the study

- The study had no link acknowledgements and matched requests, messages and proofs by identifier. The product
  keeps one link layer for both kinds of access, and schedules byte counts, so any packet kind works.
- A booking carries its own footprint, so that no gateway needs another tree's topology. That made it fit the
  arena.

## Steps

Simulated, one run of 10 measured minutes for each figure, 1 stranger announce a second. The figures are
on-time percentages. They move by 3 to 5 points between similar settings on a saturated seed, because the
trees differ, so only large steps are evidence. Changes in one row were not measured apart.

| Step | Load | Seeds | On time |
| --- | --- | --- | --- |
| First version | 4,000 | 1, 2, 3, 4 | 59, 69, 99, 69 |
| With back-pressure under contention | 3,000 | 1, 2, 5 | 92, 87, 78 |
| No fallback to contention under a scheduled parent; longer end-to-end timeouts | 3,500 | 1, 2, 5 | 87, 83, 70 |
| Proofs asked for on a gap in a counter, not on a timer; longer wait after an overheard report | 3,500 | 1, 2, 5 | 95, 87, 66 |
| Relays report what a slot leaves behind; reply slots hold the acknowledgement | 3,500 | 1, 2, 5 | 95, 85, 61 |
| The same, with traffic starting after joining has ended | 3,500 | 1, 2, 5 | 99, 98, 86 |
| Faster repair of each kind of loss | 4,000 | 1, 2, 3, 8 | 96, 96, 99.6, 99.4 |
| The same | 4,600 | 1, 2, 3, 8, 10 | 91, 94, 99.7, 97, 97 |
| Acknowledgements repeated in spare room; overheard proofs accepted | 4,600 | 1, 2, 3, 8, 10 | 98, 98, 99.2, 97, 98 |

Single changes, as the mean over the seeds:

| Change | Load, seeds | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Handheld interference compared in four margin classes, against ignoring links under 4 dB | 5,200; 1, 2, 8, 10 | 90.7 | 88.6 | Yes: a booking shrinks from 24 to 18 bytes |
| Hold a batch for the requests that are about to arrive, 4 s | 5,200; 1, 2, 8, 10 | 88.6 | 91.5 | At 2.5 s |
| Plan 20 s ahead, not 8 | 4,600; 1, 2, 3, 8, 10 | 98.1 | 97.6 | No |
| Cycle of 20 s with 8 request slots, not 14 s with 6 | 3,600; 7, 9, 12, 14, 15 | 88.3 | 95.3 | With 7 slots |
| No report slot for under 7 handhelds | 3,600; the same | 88.3 | 93.7 | At 3; see below |
| Batches of 460 bytes, one at a time | 3,600; the same | 88.3 | 87.1 | No |
| 12 request slots in 20 s, not 8 | 3,800; the same | 94.6 | 92.0 | No |
| Cycle of 26 s, not 20 | 3,800; the same | 94.9 | 92.6 | No |
| Batches of 200 bytes, not 330 | 3,800; the same | 94.9 | 90.2 | No |
| A full handheld survey also implies the parent's neighbors | 3,300; 5, 7, 9, 12, 14, 16 | 93.0 | 94.4 | Yes |
| Five links in a handheld's survey, not three (700 more bytes) | 3,300; the same | 93.0 | 94.2 | No |
| Cycle of 21 s, not 18, twice | 3,300; the same | 94.2, 93.1 | 95.4, 95.6 | At 20 s |

The long cycle is a trade: at 4,000/h on seed 3 the median time to proof was 18 s with an 11 s cycle and 21 s
with a 17 s cycle. Capacity was given priority.

Those rows were taken past capacity, which rewards throughput and hides the tail. On new seeds about 0.9% of
messages were then late at any load. Four changes addressed that: a repeated grant carries the unacknowledged
packet, repeated requests use two slots, an overheard report delays only the third request, and a proof is asked
for once on a timer. At 2,700/h on seeds 14, 18, 21, 23 and 25, over 25 measured minutes:

| Version | On time |
| --- | --- |
| Before | 99.2 |
| With the four changes | 99.5 |
| Report slots from 3 handhelds, not 7 (chosen) | 99.6 |
| The same with a 17 s cycle | 99.3 |

## When to engage

A comparison with the baseline on seeds 41 to 55, at `07e163b`, showed the schedule running at 1,000/h on many
seeds, with a median time to proof of up to 17 s where contention took 4 s. Gateways were counting their
neighbors' traffic, which is right only in a dense district. Seeds 41, 42, 45, 47 and 50 after that fix:

| Engage and disengage at, messages an hour | On time and mean time to proof at 1,000/h | At 1,600/h |
| --- | --- | --- |
| 320, 180 | 99.9%, 7.4 s | 98.6%, 18 s |
| 390, 270 (chosen) | 99.9%, 6.8 s | 99.2%, 14 s |

Loads around the threshold remain the least reliable, probably because each switch costs late messages.

## Measured commits

| Figure | Commit |
| --- | --- |
| Seeds 61 to 65 | `163fcc0` |
| Seeds 71 to 85, against the baseline `9cc69d4` | `309229f` |
| Seeds 91 to 100, and the 10% duty cycle | `693f8c5` |
| Real processes, 10 measured minutes: p99 of 94 s, against 107 s simulated | `21572d2` |

Five seeds mislead: 61 to 65 gave a median of 4,252/h, and 21 to 25 gave 2,200/h at `07e163b`. Against the baseline,
12 of seeds 71 to 85 improved and two stayed. Seed 77 passes at 1,000/h only on the baseline; the cause is unknown.

That comparison showed three P5 violations in 120 trials. On seed 77 at 4,000/h and seed 78 at 5,000/h, a retry was
merged with a copy that had waited for about two minutes, and expired with it, unsent. A retry now renews the entry. On
seed 82 at 3,500/h the checker was wrong: the next hop already had the packet, and acknowledged it late.

## Wrong guesses

- **Falling back to contention is safe.** A relay that missed its parent for three cycles sent 2 s frames into
  the parent's slots, which made its neighbors miss theirs. Only short solicitations may test a parent.
- **Joining should use the request slots.** A 28-byte frame covers two slots, and a crowd of joiners closed
  the window. Triggering the schedule by join congestion doubled the frames of a power-on.
- **Seeds 1 to 3 are typical.** They are among the easiest of 18. On seeds 4, 6, 7, 9, 11, 12, 13 and 16, 4,000/h
  gave 70 to 89% at a time when seeds 1, 2, 3, 8 and 10 gave 97% or more at 4,600/h.
- **Late messages mean a lack of airtime.** In quiet trees about 1% were late from timeouts that added up: a
  proof kept for too short a time, or a missed acknowledgement. Reading the frames of single late messages
  found more than any parameter search.

## Where the time goes

The calendar of the most constrained gateway-to-relay link, sampled at 5,200/h with a 14 s cycle, in percent:

| Seed | Its own frames | The gateway's other frames | Other frames in range | Report slots | Request slots | Free |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 25 | 16 | 29 | 13 | 12 | 4 |
| 2 | 31 | 20 | 14 | 17 | 12 | 5 |
| 8 | 35 | 14 | 21 | 11 | 12 | 6 |
| 10 | 15 | 31 | 25 | 13 | 12 | 4 |

Packing is not the limit. A quarter of the time discovers demand. Of the booked time, about a fifth goes
unused after a lost grant or an overestimate, and frames that carry only grants take a sixth. The roofline
charges none of these. On the hard seeds, 130 to 190 handhelds of the search area share one gateway or one
chain of 8 dB links, and the trees around it form nearly one collision domain.

Not tried: booking the proof together with the grant, a cycle that follows the load, and letting a report
serve as the grant for the relay's own handhelds.

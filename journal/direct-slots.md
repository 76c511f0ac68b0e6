# Direct slots and batched proofs

All figures are simulated, one run per seed, with one backbone announce a second. They are mean on-time shares of 14
tuning districts, each at a load just above its capacity (4,000 to 6,000/h), over 15 minutes. A change that alters the
joins can alter the trees, which moves one seed by up to 20 points and the mean by about 1.5.

## Problem

[Earlier work](schedule-repair.md) took the failing trees for saturated. To test that, the radio model was changed, for
these experiments only, so that one class of collisions did no harm.

| Removed | On time |
| --- | --- |
| Nothing (`22837c2`) | 91.8% |
| Collisions of requests | 93.0% |
| Slots broken by contention between handhelds in range | 96.3% |
| The same, with requests and overlaps under 60 ms | 98.2% |
| Every collision in a slot | 98.1% |
| The limit of the radio queue: 6,000 bytes instead of 2,000 | 91.4% |

Direct messages are 5% of the traffic and break 1% of the slots, which had seemed harmless. In a busy cell, however,
carrier sense finds only guard times, so each of their three frames lands on a booked one, and usually a long one.

## Options

Rows from the second on are cumulative.

| Change | On time |
| --- | --- |
| Send them through the tree (dropped) | 92.3% |
| A direct slot that no relay in range may overlap | 92.4% |
| It may overlap frames between relays that the sender hears at under 15 dB | 93.8% |
| No spare acknowledgement in a handheld's guard time; handhelds start 12 ms early; a longer coordinator timeout (92.9% by itself, at 140 s) | 94.9% |
| The first [recovery changes](gateway-failover.md), with mesh time over the backbone | 96.0% |
| The remaining recovery changes | 93.7% |
| One signature for a sender's simultaneous messages, and hysteresis for moves by load | 94.8% |
| `f57619f` | 95.2% |

At the busiest gateways, 8-19% of the proofs followed another for the same handheld in one frame. Batching them costs one
byte for each further message, because the sender knows the ids, against 18 for [shared proofs](shared-proofs.md). It
saved about 4% of all proof airtime. The window is 30 ms, so it batches only what arrived together.

The first direct slots waited 80 s before contending. The outbox renews a queued packet at an age of 75 s, so they never did;
the [independent check](independent-check.md) found that.

## Rejected

| Trial | On time, against without |
| --- | --- |
| Serve requests older than 50 s last | 95.9 against 95.2%: within the noise, at the cost of the slowest messages |
| A 24 s cycle with 9 request slots | 94.9 against 94.9%, and later 97.6 against 95.6%, all of it from two seeds with other trees. It would slow every recovery. |
| A 24 s cycle with 8 request slots | 95.1 against 94.8% |
| Moves for load again after 5 minutes, without hysteresis | 92.2 against 94.2%; relays oscillated |
| The same with a stronger pull | 91.6% |

## What remains

- Trees formed during the mass power-on decide much. On seeds 302 and 318, a relay that gave up a working parent overloaded
  its new tree.
- A gateway with about 100 handhelds of its own is limited by the 7 request slots.
- In the region's worst area, three trees share one channel, and their calendars are booked 25-35 s ahead.

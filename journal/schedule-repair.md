# Repair by parents, and the limits of the schedule

The [first schedule](channel-schedule.md) had a median capacity of 2,000/h, far below what its airtime allowed.
All figures here are simulated, one run per seed.

## A model first

A throwaway model of frame sizes alone, with no code in common with the product, ranked designs on 48 seeds. A faultless
version of this protocol reached a median of 4,500-5,200/h there, and 3,000-3,600/h on hard seeds.

| Change in the model | Capacity |
| --- | --- |
| Other scheduling policies, priorities, packing heuristics, routing by price | at most +3% each |
| Balancing relays; balancing handhelds | +1%; +4% |
| Shorter items and guard times | +10% |
| Shared proofs | +7% |
| Bounds, by removing: outsiders; the request window; reports; neighboring trees | +15%; +11%; +10%; +20% |

So the gap was in loss handling, not in policy, and no single change leads to 8,000/h.

## What was built

| Change | Reason |
| --- | --- |
| A parent holds its children's demands and repeats unused slots | The gateway learned of a loss a cycle late, and repeated slots along the whole path |
| A planning horizon | Early, small batches fragmented the calendar |
| One-byte item headers, exact sizes, a 45 ms guard time | The model's 10% |
| Relay ids per gateway, neighbors by radio and gossip | Indexes modulo 64 made most gateways of a region neighbors |
| Load by hops, a surge trigger and a hold time | Trees behind chains collapsed before the schedule engaged |
| One move for load in two hours | Relays oscillated on seeds 6 and 74 |
| Beacon hold and prompt solicitations after a restart | Seed 125: a gateway led 41 handhelds into its own timebase, and stayed there for over 15 minutes |
| Unknown load after a restart | Seed 122: an empty tree attracted four relays, which then stayed |
| An acknowledgement covers no packet with fewer attempts | Seed 207: a late copy seems to have cleared a lost call-out |

At 4,000/h on 22 seeds that were chosen to be hard, the first two rows raised the mean on-time share from 81.1 to 83.6%,
and relay ids and longer end-to-end timeouts to 85.3%. With `--faults` at 4,000/h, the beacon hold raised it from 91.7 to
94.4% on 12 seeds.

## Rejected

| Trial | Mean on-time share, against without |
| --- | --- |
| Batches of 460, 300 or 220 bytes | 89.6, 90.7 and 88.8% |
| At least 9 s between a branch's batches; 3,600/h, 24 hard seeds | 93.0 against 94.3% |
| A 26 s cycle with 8 request slots; the same runs | 95.5 against 94.3%, but a median 3 s longer |
| A 25 s cycle; 5,200/h, 16 typical seeds | 97.2 against 96.8%, but 5 seeds passed instead of 7 |
| After a parent's restart, attaching over 160 s; or only in slots | 91.1 or 90.3, against 90.8% |
| The schedule for a mass power-on | No faster |

## What remains

- **Saturated cells.** Failing trees have 70-180 handhelds, many behind relays. On seed 138 at 4,000/h, the starved
  relay sent or heard a signal of 5 dB or more for 79% of the time, and its first free slot was 20-38 s ahead. In such
  trees about 40% of the time is overhead, 10% slack in slots, 11% unused slots and 8% lost or duplicate frames.
- **Fairness.** A saturated branch starves while neighboring trees stay on time, as short frames find gaps sooner.
- **Joins under load.** On hard seeds, 30-90 handhelds have not joined when traffic starts. Starting it 1,500 s later
  raised 24 hard seeds from 87.4 to 89.6%.
- **Rebuilt trees.** An uplink outage moves a tree's relays away and back, and their surveys and routes compete with messages.
- Long texts over three hops with equal margins and 10% emergencies have a median of 60-130 s at only 300/h.

## Duty cycle

The earlier switch to the schedule cost districts with a 10% limit their capacity: seeds 301-303 fell from 98-100% to
85-93% on time at 1,200/h. Raising the threshold did not help. Contention alone with the former, slower joins gave a mean of
98.4% on five seeds, so that is the choice under a limit of 15%.

## A P5 report in the region

At `08ba652`, `benchmarks/region.py --scales 10 --load 3000` had one P5 report. A queue of 16 packets had refused an
outsider's reply. The same run has no report with the current checker, which counts unacknowledged packets as backlog.
That does not explain the two reports on real machines.

## Measured commits

The manual's capacity, overload and real-process figures are from `f57619f`, which adds [direct slots](direct-slots.md) and
[faster recovery](gateway-failover.md). Each search began 500/h or 1,000/h above the earlier capacity. Frame logs or parent
changes of seeds 302, 305, 314, 315 and 318 were read before that, but led to no change.

| | `0de20b2` | `f57619f` |
| --- | --- | --- |
| Capacity of seeds 301-315: worst, median, mean, best | 2,000, 4,500, 4,200, at least 6,500/h | 2,500, 4,500, 4,700, 7,000/h |
| Those that pass at 4,000/h | 12 | 11 |
| Seeds 316-325 for an hour at 4,000/h: passing, worst | 4, 94.3% | 6, 91.1% |
| Seeds 316-320 with `--faults` (77-81% at `6dcc2f2`) | 81-87% | 83-91% |
| Text burst: seeds within 20 minutes, late proofs of all seven | 5, 52 | 3, 53 |
| Call-out shown within 180 s, of 14 seeds | 14 | 13 |
| Dense at 750/h during the joins | 83, 93, 86% | 39, 86, 91% |

On real processes, `0de20b2` had 99.3% on seed 301 at 4,000/h (95.1% simulated), and 100% on seed 122 at 5,000/h.

Seeds up to 144 were used in tuning, and 201-214 for call-outs.

# Scheduled cells on several frequencies

**Problem.** Contention carries 4,000 messages an hour, because hidden senders collide at the relays. A frame-level model carried 15,100 with receiver-driven cells on eight frequencies.
It left out the bytes, routing, movement between cells with packets in flight, faults and roster updates. [The manual](../docs/internals/cells.md) describes the result.

Unless stated otherwise, figures are simulated with `--field`, eight frequencies, the testbed's modem, and a plan that the testbed gives to the relays. None of these runs was on real processes or on hardware.
*Tuning runs* have 1,500 measured seconds, named coordinators and almost no backbone load. Two runs of one district differ by up to a factor of two in their late share once any random draw changes, so small differences below show nothing.

## Result

These seeds tuned nothing. The runs have 600 handhelds, 20 coordinators with the stream log, `--command`, the full backbone load and 1,800 measured seconds, at 9d21deed. None broke a promise.

```sh
ridgemesh scenario --seed 3101 --load 12000 --field --command --frequencies 8 --given-plan --duration 1800 --drain 130 -o cells.json
RIDGEMESH_STREAM_LOG=1 ridgemesh sim cells.json
```

| Seed | Messages/h | On time | Time to proof, p50 / p99 | Emergencies over 60 s, and the slowest |
| --- | --- | --- | --- | --- |
| 3101 | 12,000 | 99.73% | 26 / 87 s | 0 of 45; 53 s |
| 3102 | 12,000 | 99.78% | 25 / 79 s | 0 of 46; 34 s |
| 3103 | 12,000 | **98.98%** | 27 / 120 s | 3 of 46; 81 s |
| 3104 | 12,000 | 99.33% | 25 / 109 s | 0 of 46; 48 s |
| 3105 | 12,000 | 99.45% | 26 / 99 s | 0 of 45; 59 s |
| 3101 | 15,000 | **98.99%** | 29 / 120 s | 3 of 57; 122 s |
| 3102 | 15,000 | 99.60% | 26 / 91 s | 0 of 56; 47 s |

The worst district seen is seed 3402, with a coordinator's plan, which is described [below](#a-full-queue-that-did-not-count-as-full).

Other cases have one or two runs each, on tuning seeds and at earlier commits, so they only indicate:

| Case | Messages/h | Result | Target |
| --- | --- | --- | --- |
| 4 frequencies | 8,000 | 99.8% on time | Met |
| `--faults` | 10,000 | 98.0% | Met |
| `--modem sx126x`, 14 relays and 180 handhelds | 3,600 | 99.9%, with a median of 17 s | |
| `--dense`, 16 frequencies | 4,000 | 99.1% | 6,000 was not tried. |
| `--crowd area` | 10,000 | **77% and 73%** | Missed: three or four cells are saturated. |
| The busiest gateway dies, and no new plan follows | 10,000 | Of its handhelds' messages, **89%** of the early ones are proven in 300 s, and **74%** of the later ones are on time. | Missed |
| A call-out to 600 (seed 3108, at 9d21deed) | 1,000 | 99% proven in 203 s. With the proof window of contention, it took 468 s (seed 826). | Met |

## Where the time goes

[Where the time goes](where-the-time-goes.md) divides each message's time. The median message takes 25 s against a limit of 3.2 s, and nearly all the difference is the wait for a turn on each hop.
This table divides the time of the busiest relays, as means of seeds 825-827 at 12,000 an hour, at 98b4a2ac. The status has the same figures in `radio.cell.activity_s`.

| Percent of the time | Gateway: product | Model | Other relay: product | Model |
| --- | --- | --- | --- | --- |
| Packets in polls and responses | 24 | 21 | 6 | 5 |
| Their headers | 10 | 9 | 3 | 3 |
| Waiting for the modem's latency | 14 | 15 | 8 | 8 |
| Waiting for responses that do not come | 5 | 6 | 2 | 2 |
| Visiting the parent, with the wait for its poll | | | 32 | 30 |
| Packets in cell frames | 7 | 6 | 6 | 5 |
| The rest of cell frames | 5 | 5 | 5 | 5 |
| Granted slots | 7 | 7 | 6 | 6 |
| Random access slots, used or not | 26 | 29 | 30 | 32 |

The product thus spends its time as the model does, and an idea can be tried there first. The model's roofline for this architecture is 46,300 messages an hour.
Three things stand in the way. The load is uneven, so one tree saturates while the median relay has half of its time free. A gateway spends 29% on headers, latency and timeouts of polls,
which a period long enough to reduce would cost the 120 s limit. And random access decodes at most one slot in three.

## How cells fit the product

| Question | Choice | Rejected |
| --- | --- | --- |
| Frames | One parser: a scheduled frame is a `Frame` with a `header`. The checker, the report and routing needed no change. | Fields that only the tag covers. They save 1 byte of a slot's 8, but the checker could no longer read a frame by itself. |
| Routing | It runs unchanged on the advertisement in each frame, and on beacons that are copied to the cell, each child and the parent. Access only names the preferred parent. | Routes from the plan, which would make the plan hard state |
| Appointments | Each poll states the time since the appointment, so a tree follows its root's clock. | The mesh time, in which two neighbors differ by up to a second |
| Acknowledgements | A slot is named by its sender and window, and polls have 4-bit histories. | The 16-bit frame ids of contention, which cost more bytes and can match by chance |
| Teammates | Their packets turn at the relay. | Direct frames on frequency 0, which gain 3% in the model and take the time that handhelds need for scans |
| Lost proofs | The indications of contention, and an inquiry of 2 bytes | The model's notice with a frame number: the handheld knows which frames it has missed. |

The headers have 13, 16, 11 and 8 bytes, against the model's 13, 11, 9 and 7. An aggregate proof has at most 5 shares, against 10.
The first version passed the limit on a gateway's interpreter objects by 2,100 bytes. Tables now share their record constructor, which saved 2,200 bytes in both modes. The limit is unchanged.

## Steps

Late messages at 12,000 an hour, in tuning runs:

| Version | Seed 825 | 826 | 827 | Between handhelds | From coordinators |
| --- | --- | --- | --- | --- | --- |
| The model, for an hour | 0.22% | 0.49% | 0.31% | 1.2% | 0% |
| Its rules in the product (42e93f7f) | 1.64% | 0.72% | 1.01% | 4.4% | 0.7% |
| Following handhelds that move (98b4a2ac) | 0.38% | 0.30% | 0.36% | 0.3% | 0.2% |

The traces of late messages showed what the model had hidden. Its gateways know at once where each handheld is, and repeat every unproven message after a move.
The product's handhelds changed cells 840 times an hour, and what was on its way to the old cell waited for the sender's timeout of 180 s. The second version made these changes together, so their own gains are unknown:

- A root retains each message until a proof passes, and a teammate's packet also goes to the root after two attempts. These can explain only the last two columns.
- A handheld sends its update after 6-12 s instead of 20-40 s, scans while it backs off, leaves a cell that does not acknowledge it, and searches after 30 s of silence instead of 45 s.
- A grant holds two whole fragments, and the least grant of a poll holds one. Both were a few bytes short, which cost an outsider's message a window or a period.

That version had 1.37%, 0.88%, 0.62% and 0.67% late at 15,000 an hour, on seeds 825-828.

### Random access collapsed

To help weak handhelds, the second version stopped the growth of the backoff at four failures. That was a mistake. With two thirds of the handhelds in 150 km², one gateway decoded under 1% of its slots.
It then saw no retries, lowered its congestion level and its price, and attracted more handhelds. The model's rule has the same blind spot, behind a higher limit.

Seconds until 50% and 90% of the messages have arrived, when mutually hidden handhelds of one cell each send one at once (two seeds for 120, three for 30):

| Backoff | 120 handhelds | 30 handhelds |
| --- | --- | --- |
| Up to four failures, times the level's factor | Under half in 700 s | 55-70; 80-95 |
| Up to 12 failures, and slots that mark late retries | 97 of 120 in 300 s (one seed) | |
| The larger of the two factors instead of their product, drawn again when it falls | 200-220; 290-310 | 55-60; 85-100 |
| **The same, doubling after three failures** | 160-170; 255-265 | 50-55; 85-120 |

Without the change to request-only slots at a high level, the third row took 225-250 and 360-370 s.

### Busy senders

The outbox pauses a flow for up to 30 s when a proof takes 25% longer than its quickest, because in contention that means congestion. In cells, nearly every proof does.
Of 250 texts that one handheld sent at 510 an hour from three hops out, these were delivered by 130 s after the last (three seeds):

| Outbox | Delivered |
| --- | --- |
| As in contention | 94, 113, 124 |
| Only the window of all flows doubled | The same |
| No pause | 205, 205, 233 |
| **No pause, and the window of each flow doubled too** | 250, 250, 250 |

The first guess was that such a handheld gets too few slots. Its radio queue was empty.

### A full queue that did not count as full

Seed 3402 had 9% late at 10,000 an hour, with a coordinator's plan, two named coordinators and almost no backbone load. One relay spent 29% of its time on its child's responses, and 5% on the packets of its polls.
That suggested repeated responses: a relay refuses upward packets once its queue is half full in both directions, but it withheld grants only for 900 bytes of upward payload.
It now also does so at 42% of its queue. One run of 1,200 s then had 5.5% late, so that district still fails. The results above predate this change, and seed 3402 now counts as a tuning seed.

### Emergencies

An emergency waited up to a period on each upward hop. With 12% of the handhelds' texts as emergencies, in a district of 20 relays at 6,000 an hour (seed 830, 99 emergencies):

| Option | Median | Over 60 s |
| --- | --- | --- |
| First in each queue, without a backoff | 23 s | 5 |
| Three early copies between visits | 20 s | 6 |
| Five copies, repeated polls, and several slots instead of a grant | 20 s | 5 |

The median improves, but the tail does not. It is made of handhelds that are losing their cell, and of one busy relay that hears few early copies.
A modem senses only frames that start after its retune, so a copy often meets a frame that is already on the air.

### Repair

The model has none. One mechanism covers a dead parent, a lost uplink, a boot without a plan and a lost phase: the relay searches all frequencies, and asks any cell with an uplink for an appointment.
Polls carry the period for that, at 2 bytes each. The first versions failed in these ways:

- An orphan joined its own child, which still advertised the uplink.
- Searches at 45 s after a boot interrupted the join of a whole district.
- A handheld stayed on frequency 0 for ever, because it heard its parent's responses during visits there.
- Roster updates did not spread, since a relay's neighbors are rarely listening. A revocation now crosses two hops in about 90 s.

## What did not help

| Option | Result |
| --- | --- |
| Moving an appointment later when its polls are often late | Model, 12 districts at 16,000 an hour: 2.0% late on average without it, and 2.2% and 3.7% with two settings |
| A child that waits for a repeated poll after every response | The same: 4.4% |
| A first backoff of 5 slots instead of 3 | One tree at 2,400 an hour, three seeds: 2.2% late against 1.7% |
| Up to 35% of the free time for random access instead of 24% | The same: 1.8% |

Shorter slots at lower utilizations gave 1.0% in the last comparison. They were adopted, although that is within the noise.

## Open

- A saturated gateway serves its children first, and its own cell gets about a tenth of its time for random access. In the runs that were traced, such a cell had most of the late messages.
- An orphan takes the first cell that it hears well enough, whatever its load, and keeps it until a new plan.
- The aligned mode for dense districts needs a mesh time that is exact to 35 ms.
- A gateway's interpreter objects are within 1,000 bytes of their limit.
- The link layer still inspects outsiders' payloads, and `RadioNetwork` is not split by role. Cells needed neither change.

# Dead zones: forwarding, carrying and waiting

A fifth of a generated district has no usable relay. At cdafe74d, 0 of 20 SOS and 0 of 40 orders left such a place even with a teammate on the rim, and 0 of 20 texts passed between two handhelds that were never on together.
[The design](../docs/internals/custody.md) has the formats and bounds. All figures here are simulated with the default modem. *Quarter district* means 10 relays, 3 gateways, 150 handhelds and 2 coordinators, at a quarter of the stated load.

## Decisions

These were reasoned, and only the chosen option was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who makes a bundle? | Its sender, beside the outbox's own attempts | A gateway that wraps ordinary packets would leave endpoints unchanged. But those are abbreviated, fail after 1,448 s, and name no message. |
| The link between handhelds | Broadcasts without link acknowledgements, with receipts and echoed tokens | Ordinary unicast needs a shared mesh time. A handheld that boots in a canyon has none. |
| The proof | Ed25519 with the whole id, 103 bytes | BLS would have 73, but each holder would need the proof key and 2.6 ms. Messages carry only 8 bytes of the id in return, and not the 16 of `formats.md`. |
| Who makes copies? | Only the source | A copy budget in the header is a field that a modified carrier can raise. Flooding an SOS to all 30 hearers would bring 30 uploads. |
| A handheld's store | The gateway's file format | A table in SQLite would need a second implementation, a migration, and salvage, for data that its senders can replace. |
| When is a text left with a gateway? | After one timeout, or five under overload | At once would double the cost of every text between handhelds. A sender that is switched off within three minutes therefore leaves nothing. |
| The default expiry | Two days; one hour for a call-out | A call-out that sounds an alarm two days late is wrong. |

## What failed

| First version | Measured | Change | After |
| --- | --- | --- | --- |
| Up to eight carriers answered each probe, and the others were to overhear that. | 30 handhelds without a route used 68% of the channel, nearly all for offers. Collisions hid the offers that should have silenced the rest. | A source takes its carriers from the probes that it hears. Offers remain only in groups of up to eight. | 20% |
| A copy counted at its receipt. | Up to 10 copies under a bound of 8 | It counts from its first transmission. | At most 8 |
| A recipient sent its proof to its best upstream. | A modified upstream swallowed every proof of an order that had come through an honest one. | The proof returns as the message came. | Proven |
| The quota was for each source. | Found by reading: altered envelopes under a victim's address would fill its quota at the gateway. | It is for each depositor and source. | |
| Retries came after 6 to 9 s and a backoff of 1.5 s. | One collided four times in a row with a hidden relay's retries, which have a period of 9 s. | A backoff from 4 s | |
| Only "carried" and "full" ended the copies to a neighbor. | An unproven SOS went to its upstream once a second, because that answered "forwarded". | Any receipt does. | 12 times in 15 minutes at most |
| Custody drew random numbers at each boot. | Three unrelated tests changed their outcome. | It draws none until a handheld has been isolated for a minute. | |

## Cells

Quarter district, seed 3001, 10,000/h on eight frequencies. Each row is one run, with 113 to 195 messages through one handheld and 33 to 68 through two. Two runs of equal designs differ by about 10 points.

| Design | Through one, in 120 s | Through two, in 240 s |
| --- | --- | --- |
| Send on the frequency of the rim's cell | 4% | 9% |
| The rim visits a side frequency, after 5 to 15 s in its cell | 43% | 49% |
| Visits start in a window without an own slot; p-persistence; timeouts of 3 s | 87% | 88% |
| The middle handheld serves a visitor first | 81% | 100% |
| The rim stays in its cell while it sends there | 73% | 100% |

I had guessed that a cell's frequency would be idle half of the time at the rim. It is not: the rim hears its relay, the slots and other cells, and the canyon can sense none of them.

## Why it was off

It was on by default from dfd1668f, after the test suite and districts without dead zones or overload had passed. Larger runs then showed the following.

| Run | With custody | Without |
| --- | --- | --- |
| Cold start in cells at 10,000/h, seeds 5010 and 4107 | 67% on time after 20 minutes, with about 35 handhelds still searching. One proof of a bundle was dropped (P5). | 98% and 76% on time. In seed 5010, all 600 are in cells by 1,100 s. |
| `--dense --frequencies 16 --load 6000`, seed 4001, after collapsed contention | 540 kB of bundles between handhelds in 1,020 s, against 97 kB of messages and proofs. One proof of a bundle was dropped (P5). | Not run |
| A run on real processes | It collapsed too. The cause was not isolated. | |
| `canyons`, full district, seed 4011 | 167 of 1,077 messages of members in coverage were late. | None |
| A duty cycle of 1%, seed 6001 | Four P5 violations | None |

My mistake was to take "no route" for "no relay in range". A handheld that loses its cell to congestion also probes and copies, on every frequency, and so makes others lose theirs. I had measured capacity only on one frequency, and had tuned only on quarter districts.

A handheld that has heard a usable cell within 240 s now neither probes nor visits a side frequency, unless it has an emergency. **That did not cure the cold start:** seed 5010 still had 71% on time after 20 minutes, and 558 of 600 handhelds in cells, though it broke no promise. A handheld that has not yet heard any cell still probes after 60 s, which is the next suspect.

At 1%, one gateway spent its airtime on five transmissions of one proof of 103 bytes, while an admitted reply waited for 600 s.

## Congestion around busy gateways

`canyons` in a full district on one frequency, 2,000/h, seed 4011, where one gateway serves six canyon teams. Each row is one run, and the seed was used for tuning. The rim hears the relays and the canyon does not, so the rim misses receipts. Its dependents then drop it and probe, which deafens it further.

| Design | In 120 s through one | Through two | Other messages late, of 1,077 |
| --- | --- | --- | --- |
| No custody | 1% | 1% | 0 |
| dfd1668f | 48% | 68% | 167 |
| Retries after 150 s; seven failures drop an upstream; one transmission of a proof on its last hop | 69% | 75% | 80 |
| That, with later probes and no early detours through teammates | 65% | 73% | 100 |
| The third row, with slower retries at gateways and coordinators, and six copies of a text | 59% | 73% | 121 |
| That, with all routine bundles in the bulk class. **It broke P5 110 times.** | 34% | 43% | 12 |
| **Chosen:** the fifth row, with one bundle in flight, and an audible upstream kept | 65% | 73% | 62 |
| That, with uploads of messages in the bulk class | 53% | 53% | 35 |

Rows three to five and the chosen one may differ only by noise. None meets the target there: each message brings a proof of 103 bytes and a receipt on every hop, and positions are 42% of the messages.

On seed 4021, which no tuning used, the chosen design gave 96.8% through one, 100% through two and 20 of 20 SOS, and none of 1,140 other messages was late. dfd1668f gave 100%, 94%, 20 of 20, and 2 late. One district does not establish the target.

Four copies of a text were too few for a team of six, because the one who leaves may have none. In `carriers` on seed 4011, six copies and the fifth row's timers raised the texts shown within 300 s from 31 to 40 of 40.

## The other cases

| Case | District, seed and design | Result |
| --- | --- | --- |
| `carriers` | Full, 4011, the fifth row above | 10 of 10 SOS within 60 s, the slowest after 59.6 s |
| `carriers-cells` | Quarter, 3001, dfd1668f | 2 of 2 SOS within 60 s; 6 of 8 texts within 300 s |
| `disjoint-shifts` | Quarter, 4023, the chosen design | 5 of 5 proven |
| `return` | Quarter, 3002, before dfd1668f | 2 of 2 SOS, 24 of 24 texts and 216 of 216 fixes, with medians of 20, 140 and 1,554 s |

## Capacity without dead zones

Quarter districts on one frequency, on time without and with custody, before the changes above. Cells were not measured.

| Load | Seeds | Pairs |
| --- | --- | --- |
| 1,500/h | 4001-4004 | 100 and 99.9%; 99.0 and 99.1%; 100 and 100%; 98.1 and 98.5% |
| 2,300/h | 4005-4008 | 65.6 and 65.3%; 72.2 and 71.7%; 98.3 and 98.3%; 41.7 and 39.0% |

## On by default

The runs below have one announce a second on the backbone.

**The collapse had three causes,** which a trace of each custody frame in the cold start of seed 5010 showed. A handheld without the mesh time verifies no cell, so it counted as isolated beside a relay at 17 dB.
Once it had an upstream, its visits displaced its search, for over 400 s. And a holder repeated a bundle every 8 s, for 25 minutes, to a member that had long joined a cell.

| Cold start at 10,000/h, seed 5010 | On time from 20 minutes | Airtime between handhelds in 300 s |
| --- | --- | --- |
| Before | 67 to 71% | Up to 495 s in 120 s |
| Any relay's frame, even unverified, postpones isolation; a token bucket | 91.5% | 228 to 322 s |
| A search step after every visit, every second one on the upstream's cell; growing backoff for a departed member; carriers do not probe beside a relay | 98.9% | 13 to 147 s |
| Without custody, at that commit | 99.5% | |
| a5ab06a2 | 99.1% | |

Changes in one row ran together, so their separate gains are unknown.

| Problem | Cause | Rule now |
| --- | --- | --- |
| A dropped proof (P5) | The gateway counted a refusal by its radio queue as an attempt. | It repeats the first transmission every 10 s until the queue takes it. |
| 16 frames between handhelds for each message (4011) | The rim waited up to 25 s for the channel, while its dependents timed out after 6 s, registered again and took detours through each other. | The rim marks its packets as congested. Detours start at the third attempt. A bundle renews a registration, and live proofs have no receipts on the mesh. |
| Most late messages in a tree with five canyons | A proof had one transmission on its last hop, and its loss cost 150 s. | It is acknowledged. Through two handhelds, 60 of 67 on time became 65. |
| 29% through one handheld in cells (3001, quarter) | Probably one upload in flight, and my first limit of 10% airtime | Five in flight and 20% gave 93%, with the changes above. At 1.4 times the load, 35% and fewer probes raised 58 and 59% to 66 and 67%. |
| An SOS at a boot took 105 s instead of 68 s beside a working cell. | Its probes interrupted the first search. | It waits for one search. The times now equal those without custody. |
| P5 at a duty cycle of 1% (6001) | A relay without airtime was silent, so five carriers uploaded one SOS every 30 s. | Ten minutes of silence, two carriers, and no routine bundles. That run now has no custody frame. |
| A carrier needed over 60 s. | It had no reason to solicit a beacon. | It solicits and searches while it holds an SOS. On one frequency, 15 of 16 in time became 16. In cells, 3 of 8 stayed 3. |

An idle handheld that decodes no relay still probes every four minutes. Otherwise no order would find a silent team.

## Results

Full districts, on seeds that tuned nothing. `canyons-cells` has 900 measured seconds. One run of `return` broke P5.

| Case | Seeds, commit | Result | Target |
| --- | --- | --- | --- |
| `canyons` | 6501-6503, 1834f915 | In 120 s: 100, 99.3 and 99.3% through one; 99.2, 98.1 and 98.1% through two; 60 of 60 SOS | Met |
| `canyons-cells` | 6503-6505, a5ab06a2 | 65, 75 and 55% through one in 120 s; 82, 71 and 72% through two in 240 s; 60 of 60 SOS in 240 s | **Missed** |
| `carriers` | 6501, 1834f915 | 10 of 10 SOS, the slowest after 17 s; 40 of 40 texts in 300 s | Met |
| `carriers` | 6506, a5ab06a2 | 10 of 10 SOS, the slowest after 34 s; 29 of 40 texts in 300 s | **Missed** for texts, not traced |
| `carriers-cells` | 6503, a5ab06a2 | 7 of 10 SOS in 60 s, the slowest after 108 s; 34 of 40 texts in 300 s | **Missed** |
| `disjoint-shifts` | 6501, 1834f915 | 20 of 20 proven | Met |
| `return` | 6501, 1834f915 | 10 of 10 SOS, 120 of 120 texts and 1,044 of 1,080 fixes within 55 minutes, with medians of 24, 268 and 1,728 s. 6% of the other messages were late. | Fixes were still pending. |
| `return`, 45 minutes longer | 6501, a5ab06a2 | All 1,210 proven, with medians of 21, 265 and 1,820 s. 9% of the other messages were late. **A gateway did not transmit one bundle's proof within 600 s (P5).** | Nothing lost |
| No dead zone, 4,000/h | 6502 | 99.9% on time, and 99.5% without custody | Met |
| No dead zone, overloaded at 7,000/h | 6500, before 3232923b | 73.5% with and without | Met |
| No dead zone, cells at 10,000/h | 6502 | 99.6%, with the same median and count as without | Met |
| 30 handhelds without a route | The test's | 17.6% of the channel | Under 22% |

## The dropped proof in `return`

A trace of seed 6501 at a5ab06a2 shows these events at gateway08. The radio queue refused nothing, and the store had about six entries.

| Time | Event |
| --- | --- |
| 13,995.90 s | A handheld deposits a message for command. The gateway stores and forwards it. |
| 13,996.22 s | The coordinator's proof arrives. The gateway discards it without storing it or offering it to the radio. |
| 13,998.17 s | The custody timer sends another entry. With its spacing of 2 s, that fits a run at 13,996.17 s. |

A gateway admits a coordinator's proof only while it stores the message. A lifetime under a minute is encoded as 0, so a timer run during the round trip removes the entry.
That this message had expired is inferred, because the trace has no lifetimes. A small simulation that forces both conditions gives the same violation.

An expired message now stays stored for 600 s, without further retries, so that it admits the proof of its last attempt. A later proof is still discarded.
At 4027f03f, the longer run of seed 6501 proved all 1,210 messages without a violation, with medians of 21, 265 and 1,882 s.
A pair at 09668550 confirms the cause. With a retention of 0 s, gateway08 again drops the proof of the bundle that it forwarded at 13,995.90 s. With 600 s there is no violation.

## Open

- **Canyon teams cost others.** In `canyons` on the tuned seed 4011, 56% pass through one handheld in time, 19 of 20 SOS, and 40 of 533 other messages are late. That is no clear gain over the 62 of 1,077 above.
  In `canyons-cells`, 34, 11 and 193 of about 2,000 others were late. Seed 6505 had 3 without custody, which then carries none of the canyons' fifth of the load.
- **In cells, the rim alternates** between its cell and the side frequency. At 1.4 times the load, a message spent a mean of 16 s to the rim, 30 s up, 17 s down and 23 s back, and one busy member saturates a middle handheld.
  [A later entry](dead-zones-in-cells.md) shortens the first and last of these.
- Both would gain most from fewer proofs of 103 bytes: positions from a canyon could share one, as track reports do.
- [Known issues](../docs/known-issues.md#dead-zones) has the limits.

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

## Why it is off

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

At 1%, one gateway spent its airtime on five transmissions of one proof of 103 bytes, while an admitted reply waited for 600 s. Custody stays off under a duty cycle below 10% even with the switch.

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

## Open

Before it can be the default:

- A gateway can drop the proof of a bundle in an overload (P5). A guess: a refused transmission counts as an attempt, and only two fall within 600 s.
- Repeat each run under [Why it is off](#why-it-is-off), and measure capacity in cells.
- The gateway's admission must count bundles under a duty cycle.
- Send positions from a canyon as track reports, which share one proof.
- Two tests of `tests/console/test_warnings.py` expect a banner without "It is carried by". The stability, full-district, cluster and interoperability suites have not all passed with the switch on.

Limits:

- LXMF messages, and envelopes over 535 bytes, are not bundled.
- A carried message counts as contact, so the console shows its team as just heard, beside "Out of range; met by".
- Carried texts of a sender that was wiped skip the recovery of their order.
- A coordinator that starts late learns the reaches only at the next registration, within ten minutes.

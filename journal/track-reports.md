# Track reports

A position every ten minutes did not show where a team had searched, and expired after an hour out of range. A proof for each position cost about as much airtime as the position.
The targets were a fix every 30 s within 5 m, none lost, and positions under five minutes old beside 1,500 texts an hour that stay 99% on time: 90% of them on one frequency, and 99% on eight.

## The cumulative proof

| Option | Result |
| --- | --- |
| A signature over a hash of report ids, and a bitmap of the missing ones | Rejected. Any coordinator may receive any report, so none knows which are missing until the log has converged. It also needs a second kind of proof in the outbox, the gateways and the checker. |
| Unproven interim reports, and every 30 minutes an ordinary message with all of that period's fixes | Chosen. Each fix crosses the radio twice, at about 0.8 bytes each time. Retries, custody, replication and archiving are those of any position. |

A lost interim report therefore leaves a gap for up to 30 minutes.

## The code

A study used an arithmetic code on a grid around the newest fix. This one uses Exp-Golomb words on a global grid: Python decodes them with one regular expression, and both copies of a fix are the same point.
On the benchmark's synthetic walks, 5, 9, 19 and 59 earlier fixes take 5.0, 8.1, 16.3 and 49.1 bytes. No recorded walk was encoded.

The handheld's log is in the table of records, so it needed no migration.

## The interval

Simulated with `benchmarks/tracks.py --duration 1200`: 600 handhelds, 1,500 texts an hour, tuning seed 1101. Each row is one run of 506 texts, so a difference of half a point is noise. The radio changed between some rows.

| Frequencies | Reports | Texts on time | Positions under 300 s |
| --- | --- | --- | --- |
| 1 | None | 100% | |
| 1 | Every 600 s | 99.0% | 48% |
| 1 | Every 270 s, in two runs | 91.7%, 94.5% | 88%, 88% |
| 1 | The same in the bulk class | 95.1% | 77% |
| 1 | Every 270 s, slowed from a lower congestion level | 96.3% | 83% |
| 1 | Every 180 s, and 600 s from a busy share of 0.19 | 98.2% | 54% |
| 8 | Every 180 s, slowed as on one frequency | 99.4% | 81% |
| 8 | Slowed only above level 3 in a cell | 100% | 98.2% |
| 8 | Not slowed in a cell | 99.8% | 99.96% |

No setting met both targets on one frequency, and the texts were given precedence. The default is 180 s, and 600 s from a busy share of 0.14. In a cell, only a level above 4 slows it.
On the unseen seeds 4001 to 4003, that gives 47 to 51% on one frequency and at least 99.8% on eight, with at least 99.2% of texts on time. Beside 6,000 texts an hour on eight, it costs them 0.9 points against 600 s.
The bulk class was rejected: it cost 11 points of fresh positions, and still left texts late.

The study's model reached 94% on one frequency, with implicit proof ids, held proofs, lower transmit power, and teammates that report together in a phase that the gateways assign.

## Why one frequency misses its target

These are prototypes that were not kept, at 1be90428 with tuning seed 1101, one run of about 510 texts each. Every handheld reported every 290 s. The first five rows had a warm-up of 1,500 s, and the last two 1,800 s.

| Reports | Texts on time | Positions under 300 s | Airtime in 1,200 s |
| --- | --- | --- | --- |
| Random phases | 88.3% | 88.4% | 6,434 s |
| Teams evenly spread, teammates 0.5 s apart | 86.7% | 85.4% | 6,374 s |
| The same, 1 s apart | 86.9% | 87.0% | 6,605 s |
| The same, 2.5 s apart | 89.2% | 88.1% | 6,426 s |
| 1 s apart; relays hold reports and their acknowledgements for 6.5 s, and nobody keeps silent after one | 91.6% | 88.5% | 6,254 s |
| Bound: random phases, no trail, and no cumulative report after the first | 96.3% | 97.2% | 5,160 s |
| The bound at 300 s, and at 600 s above congestion level 1 | 97.2% | 93.7% | 4,682 s |

Phases alone gain nothing, because a relay forwards each report at once. Holding saves 6% of the headers' airtime. The bound sends only the newest fix and loses tracks, so no design with a frame for each report sends less, and its texts still miss 99%.
The 7,400 reports an hour are too many frames for this channel access, whatever they hold. The study's other two parts, lower power and held proofs, are not built. The default stays: texts first.

At 97f1ab37, on the unseen seeds 6801 to 6805, that default kept 47 to 54% of positions fresh, with 99.6, 97.2, 99.8, 94.4 and 99.4% of texts on time. So even it misses the texts' target in some districts.

## The map

An open map fetched every position, member and team after each message. With 6,000 members and 11 messages a second, that took 41% of a core.
It now fetches positions and track chunks after a cursor, and waits 30 times as long as a refresh took before the next routine one. An SOS or a user's action still refreshes at once. It takes under 2%.

The node indexes tracks only once a console has been opened, so that a coordinator without one pays nothing. Decoding a day of 600 tracks takes 13 s, which every start used to repeat.

| Change | Before | After |
| --- | --- | --- |
| The index is saved every minute in a file of its own. In the message database, it would have needed checksums, salvage and a migration, for data that can be derived. | 13.2 s after a start | 1.0 s |
| Each chunk keeps its JSON, in pages of 2 MiB. | 1.8 s for all tracks | 0.9 s |
| The page fetches tracks while it loads, and the next page while it draws. | 0.9 s | 0.8 s |
| Coverage reads 20 chunks at a time, and its samples are sorted into bands. | 7.0 s for 150 segments | 1.1 s |

These are real processes and Chromium, at a load of about 25 to 40 on 32 cores. The page needs a free core: at a load of 38 to 54, the screens' medians were 0.5 to 1.4 s, and at 85 they were 1.1 to 2.7 s. No idle machine was measured.

## What went wrong

Merging reports first sorted all positions by time. That reordered single positions after a step of the sender's clock, which a slow test found. They keep their written order again.

# The figures of 0.8.0

**Question.** What does the finished design carry on districts that tuned nothing, and what has become worse since 0.6.0 (d6b62f8c)?
Paired runs alternated the two commits three times, five seeds at a time, on an otherwise idle machine with 32 cores and Python 3.14. Each simulation ran once, with 20 coordinators, the full backbone load and 1,200 s of warm-up.

## Eight frequencies

`time_breakdown.py` ran commit 89ff6489 with `--field --command --frequencies 8`. Commit d6b62f8c has one frequency and named coordinators. It and the last column have 900 measured seconds, and the others 1,800. No run broke a promise.

| Percent on time | 0.6.0, 12,000/h | 8,500/h | 10,000/h | 12,000/h | 14,000/h |
| --- | --- | --- | --- | --- | --- |
| 7601 | 35.40 | 99.88 | 99.90 | 99.71 | 99.36 |
| 7602 | 38.59 | 99.93 | 99.86 | 99.77 | 99.28 |
| 7603 | 49.68 | 99.62 | 99.25 | 97.76 | 97.27 |
| 7604 | 51.19 | 99.95 | 99.96 | 99.86 | 99.97 |
| 7605 | 37.32 | 99.88 | 99.78 | 99.70 | 98.95 |
| 7606 | 35.96 | 99.84 | 99.82 | 99.33 | 96.51 |
| 7607 | 42.19 | 99.78 | 99.80 | 99.46 | 99.61 |
| 7608 | 56.41 | 99.88 | 99.64 | 99.55 | 98.57 |
| 7609 | 37.15 | 99.74 | 99.74 | 99.53 | 99.68 |
| 7610 | 60.74 | 99.95 | 99.80 | 99.85 | 99.30 |
| 7611 | 41.18 | 99.52 | 99.26 | 97.88 | 98.38 |
| 7612 | 44.85 | 99.95 | 99.80 | 99.72 | 99.86 |
| 7613 | 56.76 | 99.91 | 99.86 | 99.71 | 99.57 |
| 7614 | 53.45 | 99.74 | 99.53 | 98.98 | 97.20 |
| 7615 | 56.50 | 99.81 | 99.80 | 99.36 | 97.85 |
| **At 99%** | 0 | 15 | 15 | 12 | 8 |
| **Median** | 44.85 | 99.88 | 99.80 | 99.55 | 99.28 |

**These districts are easier than earlier sets.** Release 0.6.0 passes in 13 of them at 4,000/h, against eight and ten of [two other sets](capacity-on-unseen-districts.md). Earlier versions of cells did not run on them, so the better worst district is no evidence of a gain.
One run of d6b62f8c for 1,800 s at 12,000/h had 32.58% on seed 7601.

The variants have 900 measured seconds, and no violation.

| Percent on time | 7601 | 7602 | 7603 | 7604 | 7605 | 7606 |
| --- | --- | --- | --- | --- | --- | --- |
| `--modem sx126x`, 10,000/h | 99.88 | 99.88 | 99.08 | 100.00 | 99.80 | 92.55 |
| `--frequencies 4`, 8,000/h | 98.52 | 99.75 | 96.55 | 99.90 | 99.35 | 91.22 |
| `--loss-block 64`, 8,500/h | 99.57 | 99.62 | 98.89 | 99.85 | 99.81 | 96.21 |
| `--faults`, 10,000/h | 98.42 | 96.08 | 95.57 | 96.58 | 97.70 | 97.24 |

The manual's `field.py` cases in cells are of the same commit, on seeds 7621 to 7623, in that order. The relay's death ran on 7622 alone.

### Where the time goes

These are the runs at 12,000/h, pooled in three groups of five seeds. A range is over the groups. The limit is a lossless frame with only the packet, and the modem's latency, for each hop taken, and the backbone's latency for each crossing.

| Seconds | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- |
| **Time to proof** | 22.5 to 23.4 | 53 to 56 | 99 to 114 | 865, or unproven in two groups |
| **Limit** | 3.2 to 3.3 | 4.9 to 5.0 | 7.6 to 7.9 | 11 to 13 |
| Outbox until the first transmission | 5.6 to 5.8 | 25 to 27 | 59 to 69 | 184 to 817 |
| First hop | 0.6 | 2.2 to 2.3 | 19 to 22 | 242, or unproven |
| Relay hops | 8.8 to 9.4 | 19 to 21 | 37 to 42 | 224 to 783 |
| Backbone | 0.2 | 0.2 | 1.7 | 108 to 324 |
| The proof on the backbone | 0.2 | 0.2 | 0.2 | 184 to 391 |
| The proof's relay hops | 4.7 to 6.5 | 18 to 20 | 31 to 37 | 220 to 541 |
| Its last hop | 3.2 to 3.4 | 9.3 to 9.9 | 24 to 26 | 202, or unproven |

| Percent of the time | Up to p90 | The slowest 1% |
| --- | --- | --- |
| Waiting while the channel is idle | 37 to 38 | 21 to 25 |
| Waiting while it is busy | 16 to 17 | 9 to 11 |
| Queues | 19 to 20 | 30 to 37 |
| Sending | 14 to 15 | 6 to 7 |
| Modem and backbone latency | 5 | under 3 |
| A hop's retry | 5 to 6 | 10 to 15 |
| End-to-end retries | under 3 | 6 to 9 |

The typical message takes seven times its limit, and over half of that is waiting for a turn. The busiest gateway's radio is idle for 30 to 49% of the time. The slowest messages spend 38 to 45% of their time in their sender's outbox.

## One frequency

`district_runs.py` ran both commits, with `--field` and named coordinators. Both generated the same scenario for seed 1, the only one compared. The first two columns have 1,800 measured seconds, and the others 900.
Each cell is the percent on time at d6b62f8c, and then at 09668550, after which the simulated trace of one frequency was not changed. No run broke a promise.

| Seed | 4,000/h | 2,000/h | `meshcore`, 3,500/h | `plain`, 2,500/h | `rnode`, 2,000/h | `meshcore`, 10% duty cycle, 2,000/h |
| --- | --- | --- | --- | --- | --- | --- |
| 7601 | 99.29; 99.49 | 99.79; 100.00 | 99.76; 99.88 | 98.81; 99.83 | 79.05; 82.99 | 99.59; 98.76 |
| 7602 | 99.28; 98.88 | 100.00; 100.00 | 99.31; 99.89 | 98.90; 99.37 | 81.71; 92.95 | 100.00; 100.00 |
| 7603 | 99.61; 99.32 | 99.70; 99.90 | 99.33; 98.55 | 98.67; 99.17 | 89.56; 91.86 | 78.91; 90.61 |
| 7604 | 99.75; 99.90 | 99.80; 99.80 | 99.89; 99.67 | 99.84; 100.00 | 100.00; 99.80 | 100.00; 100.00 |
| 7605 | 99.54; 99.85 | 100.00; 100.00 | 99.76; 99.64 | 98.89; 99.21 | 95.63; 98.41 | 84.92; 86.31 |
| 7606 | 82.31; 86.20 | 99.80; 99.59 | 83.50; 86.23 | 87.70; 90.66 | 83.47; 80.61 | 82.45; 89.18 |
| 7607 | 99.35; 99.70 | 99.90; 100.00 | 99.77; 99.65 | 99.52; 99.52 | 98.21; 97.02 | 89.46; 85.09 |
| 7608 | 99.60; 98.64 | 99.80; 100.00 | 98.99; 98.88 | 99.70; 99.70 | 94.19; 99.60 | 98.80; 95.99 |
| 7609 | 98.28; 94.69 | 99.89; 99.89 | 90.91; 87.00 | 98.87; 97.57 | 91.13; 82.66 | 92.34; 75.20 |
| 7610 | 99.74; 99.74 | 99.90; 100.00 | 99.88; 99.41 | 99.66; 99.49 | 99.17; 98.76 | 99.79; 100.00 |
| 7611 | 99.49; 99.38 | 99.80; 99.90 | 99.43; 98.07 | 99.51; 99.35 | 98.01; 98.41 | 99.40; 100.00 |
| 7612 | 99.90; 99.90 | 99.71; 100.00 | 99.56; 99.67 | 100.00; 99.38 | 93.55; 99.80 | 100.00; 100.00 |
| 7613 | 99.66; 99.66 | 100.00; 100.00 | 99.67; 99.45 | 99.85; 99.85 | 98.97; 97.11 | 100.00; 100.00 |
| 7614 | 99.14; 99.55 | 99.90; 100.00 | 98.50; 99.07 | 99.55; 99.24 | 90.69; 95.64 | 96.63; 97.82 |
| 7615 | 99.61; 99.66 | 99.80; 99.90 | 99.66; 99.55 | 99.69; 99.69 | 86.20; 93.00 | 97.00; 100.00 |
| **At 99%** | 13; 11 | 15; 15 | 11; 10 | 9; 13 | 2; 3 | 7; 7 |
| **Median** | 99.54; 99.55 | 99.80; 100.00 | 99.56; 99.45 | 99.52; 99.38 | 93.55; 97.02 | 98.80; 98.76 |
| **Worst** | 82.31; 86.20 | 99.70; 99.59 | 83.50; 86.23 | 87.70; 90.66 | 79.05; 80.61 | 78.91; 75.20 |
| Mean difference, and its standard error | +0.00, 0.38 | +0.08, 0.03 | -0.22, 0.35 | +0.19, 0.24 | +1.94, 1.24 | -0.02, 1.57 |

No difference exceeds twice its standard error, except a small gain at 2,000/h.

**An RNode and the duty cycle do worse than the manual said, at both commits.** Its 99.3% and 99.6% were for other seeds, after 1,800 s of warm-up. With that warm-up and 1,800 measured seconds, seeds 7601-7605 at b3e1436c's source had
89.32, 99.59, 97.47, 99.90 and 99.19% with `rnode`, and 100, 100, 97.67, 100 and 96.56% with the duty cycle. The start of a district is probably still under way after 1,200 s with these radios. That was not traced.

## The baseline

Commit 9cc69d4 has no `--field`, so these runs have static links. They have 1,800 measured seconds, and no violation.

| Percent on time | 1,000/h | 2,000/h | 4,000/h | 12,000/h |
| --- | --- | --- | --- | --- |
| 7601 | 100 | 92.83 | 58.86 | 16.19 |
| 7602 | 98.86 | 75.18 | 52.27 | 22.24 |
| 7603 | 100 | 92.96 | 72.28 | 20.57 |

## Gateways and single nodes

These are real processes at d6b62f8c and b3e1436c. Seven scripts ran at once. The second run of b3e1436c waited 367 s for the host's CPUs, against about one in the others, and has the slowest console times.

| Three runs | d6b62f8c | b3e1436c |
| --- | --- | --- |
| Drops a second in each run's first round, thousands | 937, 1,046, 1,011 | 597, 938, 868 |
| The same in later rounds, in which the gateway used 57 to 71% of a core | 531 to 720 | 527 to 671 |
| Idle resident MB: handheld, relay, gateway, coordinator | 55.5, 45.5, 48.1, 55.5 | 59.6, 51.5, 53.9, 62.0 |
| 500,000 messages: start, ms | 537, 636, 440 | 707, 715, 715 |
| Its map, ms | 449, 414, 418 | 593, 891, 564 |
| Its map with a track, ms | 563, 509, 481 | 669, 1,108, 660 |
| Its resident MiB: before and after the console | 55, 60 | 72, 84 |

**Memory, the start and the map have become worse.** With 78e548cf's imports, one run of f96468ce on a busy machine had idle sizes of 56.9, 46.3, 49.5 and 59.4 MB. The filter may be slower too: its first rounds ran beside another benchmark at b3e1436c only. A time limit ended each run of that script during its third round.

One wrong alarm: two coordinators first proved only 236 to 365 of 500 offered messages a second. With 12 processes for the load generator instead of one (`--shards 12`), and fewer other scripts, they proved 510, 498 and 504.

## On real processes

Commit 89ff6489 ran seed 5053 on 661 processes, twice at the same time on one loaded machine, with Python 3.14 and `--warmup 1200 --duration 1200 --drain 130`. The testbed was late for 0.07% of each run, and no promise broke.

| Modem, load | Messages | On time: real, simulated | p50, p95, p99 on real processes | Simulated |
| --- | --- | --- | --- | --- |
| The model's, 12,000/h | 3,990 | 99.60%, 99.57% | 22, 65, 99 s | 22, 66, 98 s |
| `sx126x`, 10,000/h | 3,295 | 99.94%, 99.91% | 17, 54, 82 s | 17, 53, 79 s |

`sx126x` at 12,000/h was not repeated. At ebfc8101 on seed 5017, it had 87.3% on real processes against 93.4% simulated.
The only later change to cells keeps [a packet's direction](bugs/packet-direction-in-cells.md). No figure of this entry was repeated with it.

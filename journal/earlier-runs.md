# Runs with the former radio protocols

The manual held these results until contention replaced the schedule. They do not describe the present code.
[Performance](../docs/performance.md) has the current figures.

## Capacity of release 8669a8f

Simulated once on each of seeds 3001-3015, with `--field --duration 1800 --drain 130`. At 2,500 messages/h the median district had 98.8% on time, and
7 of the 15 reached 99%. At 4,000/h the median was 84.4%, and none did.

## A simulated region

`benchmarks/region.py --scales 1,3,10` simulated 30 minutes of warm-up and 10 measured minutes on static links. The
last two columns add `--load 3000` and `--load 2000`. These are single runs of seed 101 at commit f57619f, with Python 3.13 on
a shared AMD EPYC machine. None broke a promise.

| | 1 district | 3 districts | Region | Region | Region |
| --- | --- | --- | --- | --- | --- |
| Messages per hour | 4,000 | 12,000 | 40,000 | 30,000 | 20,000 |
| Measured messages | 649 | 2,010 | 6,610 | 5,088 | 3,402 |
| On time | 100% | 99.7% | 93.8% | 97.0% | 99.7% |
| Control airtime of all radios, per relay | 3.96% | 4.13% | 4.09% | 3.74% | 3.16% |
| Bytes/s to and from other gateways: mean, busiest gateway | 328, 640 | 403, 972 | 509, 1,148 | 481, 1,085 | 423, 932 |
| Simulation CPU time | 81 s | 276 s | 1,001 s | 903 s | 768 s |
| Simulation memory | 363 MiB | 912 MiB | 2,908 MiB | 2,818 MiB | 2,703 MiB |

The region missed its target of 98% on time at 40,000 messages an hour. The late messages were concentrated in a few
areas that were busier than a default district, and that were also late when simulated alone. The average neighborhood
grows somewhat with the size, because fewer relays are at the edge of the map.

## A region on 13 machines

The region at 40,000 messages an hour (`--seed 101 --warmup 1500 --duration 780 --drain 180`) ran once at commit
f57619f, as 6,700 nodes on 12 virtual machines, with a 13th for shard 0. Each had 4 AMD EPYC cores and 16 GiB.
Their network was tunneled, and their speeds could differ by a factor of two. Shards 1, 2 and 7 also ran a hub each. The radio was the model.

The machine of shard 1, with a twelfth of all nodes and the active hub, was destroyed at about 1,655 s. For 120 s from about
1,955 s, shards 2-6 were cut off from shards 7-12. Hubs did not federate then.

| Messages between surviving nodes, sent from | On time, by minute |
| --- | --- |
| 1,500 s to 1,620 s, before the faults | 89%, 89% |
| 1,620 s to 1,920 s, around the loss | 61%, 63%, 67%, 64%, 66% |
| 1,920 s to 2,100 s, around the partition | 37%, 32%, 30% |
| 2,100 s to 2,280 s, after it | 37%, 42%, 61% |

Of these 7,628 messages, 6,301 were proven by the end of the run, and the rest were pending. No watchdog fired, no node
exceeded 15.8 MB PSS, and the radio model fell behind real time by at most 0.31 s.

The checker reported no violation. Of 17,377 replies, 49 were lost in a congested gateway's radio queue or with a gateway, which
P5's conditions allowed at the time. [Scaling to a region](region.md#p5-reports) discusses two P5 reports from earlier versions.

## Real power loss

`benchmarks/power_loss.py` ran two gateways, three relays and 26 endpoints on virtual machines, whose power losses
discard unsynced writes. The processes were real and the radio was modelled. None of these runs violated P1-P5, and no
relay's or gateway's private resident memory grew by over 0.7 MB under 300 announces/s and bursts of 5,000.

| Radio, load | Power losses | Accepted | Proven, of those with a 30-minute expiry | Median time to proof, of those proven |
| --- | --- | --- | --- | --- |
| 1 kbit/s, 300/h for 590 s | 13 | 45 | 41 of 41 | 244 s |
| 1 kbit/s, 300/h for 1,080 s, at an earlier commit | 17 | 95 | 78 of 86; the others were reported as failed | 102 s |
| 100 kbit/s, 1,800/h for 1,080 s, at that commit | 26 | 537 | 482 of 482 | 13 s |

With long texts over three hops, the restarts left a 1 kbit/s channel congested for 15 minutes or more. The second run
therefore failed the benchmark's liveness check; [the independent check](independent-check.md#power-loss-with-relays) has the details.

## Contention against the schedule

Commits 8669a8f and 5b68c33 ran alternately, three times each, on an otherwise idle machine with 32 cores.
Each run was `field.py load --seeds 7001-7015 --load 3000 --load 4000`. A simulation is deterministic, so only the times differ between runs.

| Commit | Median on time at 3,000/h (districts at 99%) | At 4,000/h | Median time to proof at 4,000/h | Emergencies in 60 s at 4,000/h | Wall time of the runs |
| --- | --- | --- | --- | --- | --- |
| 8669a8f | 97.2% (4) | 89.4% (0) | 29 s | 223 of 225 | 389, 417 and 395 s |
| 5b68c33 | 99.8% (13) | 99.5% (10) | 6 s | 215 of 225 | 306, 306 and 396 s |

Every district has more messages on time at both loads. Commit 5b68c33 lacks the [pause for emergencies](../docs/internals/channel-access.md#emergencies).

## A simulated region with named coordinators

`region.py --scales 10 --seed SEED --load 3000 --warmup 1400 --duration 300` simulates ten districts under field conditions. Each row is one run of five measured minutes, with Python 3.14.
No run broke a promise, and no tuning used these seeds. **Only one of three seeds meets the target of 98% on time at 30,000/h.** At that load, all meet the target of 45 minutes for a simulated hour.

| Load per hour | Seed | On time | Median time to proof | CPU minutes for a simulated hour |
| --- | --- | --- | --- | --- |
| 30,000 | 9001 | 98.7% of 2,443 | 5 s | 39 |
| 30,000 | 9002 | 96.5% of 2,553 | 7 s | 41 |
| 30,000 | 9003 | 97.9% of 2,572 | 6 s | 41 |
| 40,000 (`--load 4000`) | 9001 | 95.0% of 3,266 | 7 s | 108 |

The CPU times are extrapolated from the measured minutes, during which the machine had more runnable processes than cores. A run takes up to 4.4 GiB of memory.

The bottleneck is the radio channel in a few areas, where one relay hears many senders that are hidden from each other. At 30,000/h, 93 to 97% of the neighborhoods have no late message.
Neither [other routes](routing-headroom.md) nor [reserved airtime](starved-links.md) repaired such areas in a district, but another uplink did. The [journal](region.md#start-up-work-and-repeated-proofs) has the analysis.

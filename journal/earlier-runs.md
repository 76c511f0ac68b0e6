# Runs of earlier designs

The manual held these results until contention replaced the schedule, or, in the last section, until 0.8.0. They do not describe the present code.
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

## The manual's figures at commit 09668550

They were measured at the commits that they name, from before 0.6.0 until the first versions of cells. CPU times and memory sizes are from a shared machine with 32 AMD EPYC cores, with Python 3.11 unless stated.

### Capacity

A message is *on time* if its sender has the proof within 120 s. *Field capacity* is the highest load at which 99% of messages are on time
while links fade and half the teams walk. It depends on the terrain, which the seed decides. This section is for one frequency.

**Ten of 15 districts carry the target of 4,000 messages/h, and 14 do with two more uplinks. The worst carries 2,000/h.**
The median district also reaches 99% at 4,500/h, but by less than the noise.

Each district has 600 handhelds, 40 relays and the full backbone load, and is measured for 30 minutes. The runs were simulated once each, on
seeds 9001-9015, which no tuning used. None broke a promise. Unless a section says otherwise, the radio figures are from commit 11aad75, or b5a3563 with `--modem plain` or `rnode`.

```sh
ridgemesh scenario --seed 9001 --field --load 4000 --duration 1800 --drain 130 -o district.json    # add a variant's options
ridgemesh sim district.json
```

| Messages/h | 1,000 | 2,000 | 3,000 | 4,000 | 4,500 | 5,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Districts at 99%, of 15 | 15 | 15 | 14 | 10 | 8 | 2 |
| On time, ridgemesh in the median district | 100% | 99.9% | 99.8% | 99.3% | 99.1% | 96.8% |
| On time, ridgemesh in the worst district | 99.6% | 99.7% | 97.6% | 85.5% | 80.3% | 72.2% |
| Median time to proof | 3.5 s | 3.8 s | 4.4 s | 5.9 s | 6.8 s | 8.7 s |
| Emergencies proven within 60 s | 53 of 53 | 113 of 113 | 170 of 170 | 224 of 225 | 252 of 253 | 274 of 275 |
| Outsiders' messages on time | 100% | 99.7% | 99.0% | 93.3% | 90.5% | 84.7% |
| Control's share of the airtime | 38% | 23% | 18% | 14% | 13% | 13% |
| Highest duty cycle, median district | 5% | 9% | 12% | 16% | 19% | 22% |

`plot_capacity.py` draws the plot from the rows that start with "On time", here and under Stock Reticulum.
On the same districts at 4,000/h, release 0.6.0 (at commit 0585336) has ten at 99%, a median of 99.4%, 84.2% in the worst, 96.8% of all messages on time, and a median time to proof of 6.0 s. Unless they say so, the other figures on this page predate it.
On seeds 5021-5035 at 4,000/h with `--warmup 1200`, commit a34e964e has 11 districts at 99%, a median of 99.47% and 84.4% in the worst. Release 0.6.0 has ten, 99.44% and 80.3%. On seeds 5001-5015, that commit was about one point worse than the release.
To `command`, for 15 minutes on seeds 5037-5051, commit 0186c7c0 has eight districts at 99%, a median of 99.30% and 81.2% in the worst.
The figures for emergencies and outsiders are pooled over the districts. The target for emergencies is 99%.

In a district that fails, most late messages are in one or two trees, where a weak link between relays carries a hundred handhelds.
[Planning a district](../docs/guide/planning.md) shows how to find such links in your own. Near a district's limit, a small change of the code can
move its share by several points. Worse terrain exists: of the seeds that tuning used, 7002 has about 62% on time at 4,000/h.

#### Stock Reticulum

These figures are for Reticulum 0.9.3, tuned, on the default district and with no backbone flood. Each is one 10-minute run on one seed (seed 1).
They come from the project's design study, and no benchmark in this repository reproduces them, so the comparison is only indicative.

| Messages/h | 1,000 | 4,000 |
| --- | --- | --- |
| On time, stock Reticulum 0.9.3 (one run each) | 60% | 27% |

#### Other modems and more uplinks

Add a variant's options to the `scenario` command above. The median district has 99% on time at each load below. Higher loads were not run on these seeds.

| Variant | Load | Median on time | Districts at 99%, of 15 | Worst district |
| --- | --- | --- | --- | --- |
| `--extra-uplinks 2` | 5,000/h | 99.5% | 12 | 91.5% |
| The same, at a lower load | 4,000/h | 99.8% | 14 | 98.2% |
| Static links (no `--field`) | 4,000/h | 99.5% | 12 | 89.1% |
| `--modem meshcore` | 3,500/h | 99.2% | 10 | 85.2% |
| `--modem plain` | 2,500/h | 99.3% | 11 | 89.1% |
| `--modem rnode` | 2,000/h | 99.3% | 9 | 86.4% |
| `--modem meshcore --duty-cycle 10` | 2,000/h | 99.6% | 11 | 86.2% |
| `--modem plain --duty-cycle 10` | 2,000/h | 99.4% | 10 | 95.5% |
| `--modem rnode --duty-cycle 10` | 1,500/h | 99.5% | 12 | 88.1% |

None of these runs broke a promise. Nor did `rnode` and `plain` at 6,000/h on seeds 9002 and 9006, or `rnode` at 4,000/h on seed 7002.

The neighbors of a congested RNode gateway [defer their frames](../docs/reference/modems.md#modems-that-do-not-report-the-end-of-a-frame), so that it can transmit its replies.
That is no hard bound: at 8,000/h, one frame still waited 100 s in the modem. It also delays the slowest messages of an overload. In 40 small overloaded districts,
195 of 11,772 messages were still pending ten minutes after the last send, against 54 without the deferral.

A plain TNC
[can drop a frame](../docs/reference/modems.md#modems-that-do-not-report-the-end-of-a-frame) if the channel blocks it for over 90 s. None did in eight overloaded cells of 150 mostly hidden handhelds.
At an earlier commit, `meshcore` at 1,000/h under a 1% duty cycle broke no promise on seeds 864 and 7001, but at most 7% of the messages were on time.

#### Roofline

`ridgemesh roofline district.json` estimates what an [ideal central schedule](../docs/reference/testbed.md#roofline) would carry.

| Default district, messages/h | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| One packet per frame | 14,789 | 16,616 | 17,910 |
| Every frame full | 24,224 | 26,672 | 28,936 |

### Eight frequencies

**With [scheduled cells](../docs/internals/cells.md), the median district carries 12,000 messages/h, and the worst 8,500.** No run broke a promise.

Each was simulated once on seeds 5037-5051, which no tuning used, with 20 coordinators and the full backbone load. The rows of 15 minutes are from commit 0186c7c0, and the others from e8b68f97.

```sh
ridgemesh scenario --seed 5037 --field --command --frequencies 8 --load 10000 \
    --warmup 1200 --duration 1800 --drain 130 -o cells.json
ridgemesh sim cells.json
```

| Messages an hour | Measured minutes | Districts at 99% | On time in the median district | In the worst |
| --- | --- | --- | --- | --- |
| 8,500, in the two that miss at 10,000 | 30 | 2 of 2 | | 99.5% |
| 10,000 | 30 | 13 of 15 | 99.68% | 97.8% |
| 12,000 | 15 | 10 of 15 | 99.57% | 92.0% |
| 14,000 | 15 | 8 of 15 | 99.02% | 75.5% |

At 12,000/h, the median time to proof was 23 s. Of 341 emergencies, six took over 60 s and one over 120 s. Other sets of districts have had fewer at 99%: the journal has [each seed](capacity-on-unseen-districts.md), and [where the time goes](where-the-time-goes.md).

The cases below are single simulated runs, with two coordinators and a light backbone load. The journal has their commits and methods, for [faults and dense districts](measured-traffic.md), [crowds](cell-deadlines.md), and the [first four rows](cells-by-default.md), which predate the present scheduler and planner.

| Case | On time, by seed | Target met |
| --- | --- | --- |
| `--modem sx126x`, 10,000/h | 99.8 to 100% on five, and 97% in two hard districts | yes |
| [`--loss-block 64`](loss-by-length.md), 8,500/h | 99.3 to 99.7% on five, and 95% and 84% in two hard districts | yes |
| A step from 1,000 to 10,000/h, from 5 minutes later | 100, 99.7 and 99.6% | yes |
| 1,000/h; no traffic | A median of 3.7 s; a duty cycle of at most 1.4% | yes |
| Four frequencies, 8,000/h | 99.5 and 98.9% | on one |
| A call-out to 600 | 99% proven in 468 s | no |
| 300 handhelds at one gateway, 4,000/h | 97.4% | yes |
| `--crowd area`, 10,000/h | 36, 39 and 85% | no |
| `--dense`, 16 frequencies, 6,000/h | 97.7, 98.6, 98.7 and 99.4% | on one |
| A cold start at 10,000/h, from 20 minutes later | 99.8, 98.7, 92 and 72% | on two |
| `--faults`, 10,000/h | 97.9, 96.6, 95.6 and 95.4% | on one |
| The busiest gateway dies; its handhelds' messages proven in 300 s | 87, 86, 81, 44 and 29% | no |
| All uplinks are lost, 3,000/h; texts between teams | 27% | no |

### Overload and lost uplinks

These are single simulated runs on one frequency, with a light backbone load. The journal has the methods for [overload](overload.md) and for [routing](sequence-numbers.md).

| Case | Seeds | Result | Target | Met |
| --- | --- | --- | --- | --- |
| 300 handhelds at one gateway, 2,000/h | 3001-3002 | 96.6% and 100% of theirs on time | 97% | on one |
| That crowd alone, offered 2,000, 3,900 and 9,600/h | 3001 | 1,400, 1,190 and 1,320 proofs an hour | 90% of the peak | no |
| `--dense`, offered 1,900, 4,100 and 8,800/h | 3001 | 1,250, 1,740 and 2,310 proofs an hour | 90% of the peak | yes |
| SOS in those six overloads | 3001 | 174 of 180 shown within 120 s | 99% | no |
| All uplinks are lost, 1,000/h | 3001-3002 | No loop, and no false uplink after 60 s | none after 300 s | yes |
| Texts between teams meanwhile | 6110-6111 | 69% and 73% on time | 90% | no |
| A gateway cannot receive, against switching it off | 3003-3005 | 98, 25 and 51% on time, against 98, 57 and 73% | within 5 points | on one |
| The busiest trees, 10 to 25 minutes after an [overload](late-backlog.md) | 4001-4004 | 92% on time, against 98.6% without it | within 2 points | on two |
| The same after a gateway's return | 4001-4003 | 90%, against 95% | within 2 points | on one |
| A crowd at five times its capacity, for an hour | 4001 | 68% of its peak goodput | 90% | no |

### Faults and stress

`field.py CASE --seeds 9001-9015` simulated these cases, on the first seeds of that range. [Field benchmark](../docs/reference/testbed.md#the-field-benchmark) defines each case. Shares are pooled over the seeds
unless they are called medians.

| Case | Seeds | Result | With `--modem plain` | Target | Met |
| --- | --- | --- | --- | --- | --- |
| `sos-12` | 15 | All shown in 57 s and proven in 66 s | 94 s and 107 s | 120 s and 300 s | yes |
| `sos-30` | 15 | All shown in 165 s and proven in 168 s | 145 s and 163 s | 300 s and 900 s | yes |
| Both, against routine priority | 15 | The last proof is 1 s and 4 s earlier, in the median | 10 s and 18 s earlier, but the median proof of `sos-12` is 4 s later | never later | no |
| `outsider-overload` | 15 | All replies shown; 235 to 325 messages proven | all; 231 to 335 | all; 150 | yes |
| `long-texts` | 15 | No reply dropped | none | none | yes |
| `chain-burst` | 15 | Median 100% on time | 100% | 98% | yes |
| `single-gateway` | 15 | 99.0% on time, and 96% on the worst seed | 98.0%, and 84% | 95% | yes |
| `dense` | 5 | 99.7% on time | 99.6% | 99% | yes |
| `roaming` | 5 | 93% on time | 93% | 90% | yes |
| `district-overload` | 5 | Median 100% on time | 99.4% | 98% | yes |

When every message is an emergency, priority has nothing to overtake. A burst of 12 takes about as long as at routine priority, and either can be a minute later on one seed.

`--faults` ran on 15 seeds, and the other cases below on five.

| Case | Result | Target | Met |
| --- | --- | --- | --- |
| `--faults`, 4,000/h | Median 98.9% on time, and 77% on the worst seed | 97% | by the median |
| `gateway-death`, 4,000/h | 63% of its handhelds' messages on time, 2.4 points below a district that never had it; 3.3 points soon after the death | within 5 points | yes |
| `relay-death`, 4,000/h | 74%, the same as without the relay, also soon after the death | within 5 points | yes |
| `boot-loop`, 1,000/h | Others' control airtime grows by 27% in the median, and 37% at most | 10% | no |
| `uplink-loss`, 250/h | Within a valley, 100% are proven in 300 s with two uplinks, and 99.7% with none. Between valleys, the shares are 99.4% and 98.7%. | 95% | yes |
| `uplink-loss`, 500/h | Within a valley, both shares are 99%. Between valleys, they are 90% and 91%. | none | |
| `double-fading` | 99.2% on time at 1,000/h, and 97.0% at 4,000/h | near plain TNCs or better | yes |
| `slow-modem`, 1,000/h | 99.7% on time | the same | yes |
| `one-way-link` | 99.8% on time | 90% | yes |
| `crowded-cell` | All 120 proven, in at most 656 s | 900 s | yes |
| `position-backlog` | The text is delayed by at most 10 s | 120 s | yes |
| `driven` | 97.0% of the messages to driven handhelds on time | 95% | yes |
| `callout-plain`, 1,000/h | Others lose 1.0 points, and 2.2 on the worst seed | 2 on every seed | on four of five |
| `callout`, 4,000/h | Others lose 0.1 points, and 0.2 on the worst seed | 2 on every seed | yes |

The figures soon after a death rest on 272 and 74 messages, and other seeds have missed that target by up to 6 points.
In a boot loop, the neighbors answer the relay's solicitations, and each handheld that it strands is paged in all adjacent trees.

No case broke a promise.

### Real processes

`ridgemesh cluster` ran 661 processes on one machine with `--field --command --frequencies 8` and the full backbone load, beside other work. Each row is one run with valid timing, and none broke a promise.
With `sx126x`, all 640 radios used that driver on emulated chips. The nodes took 0.8 to 1.4 cores together.

| Modem | Messages an hour | Seed, commit, measured minutes | On time | Simulated |
| --- | --- | --- | --- | --- |
| The model's | 12,000 | 5017, ebfc8101, 20 | 98.1% | 97.8% |
| `sx126x` | 12,000 | The same | **87.3%** | 93.4% |
| `sx126x` | 10,000 | 5005, e00e70a8, 10 | 98.9% | 97.7% |

On one frequency, it ran seed 7104 with `--field --load 4000 --warmup 1140 --duration 600 --drain 130` at commit 86d01b4. That seed was the median of nine untuned ones in simulation.
Four virtual machines with one core ran the nodes, and a fifth ran the radio model and a hub. One of the four was destroyed halfway through the measurement, with a quarter of each role's nodes.
No promise was broken.

| Messages submitted | Count | On time |
| --- | --- | --- |
| More than a minute before the loss | 267 | 99.3% |
| In the minute before it | 67 | 85% |
| After it, by the remaining nodes. About a quarter of the recipients were gone. | 252 | 73% |

At the earlier commit 24eba5d, seed 4003 with `--modem meshcore` had 99.8% of 492 messages on time at 3,000/h, on one machine with 8 cores.

An [independent check](independent-check-storage-and-emergencies.md) ran three small districts at commit 7b7185e, one for each modem, under fading, load and frequent faults.
It found no violation, and all 982 proofs verified. During crashes, two alerts took about 200 s to reach a coordinator.

The [power-loss test](../docs/reference/testbed.md#real-power-loss) ran twice on virtual machines.

| Commit | Machines | Cuts | Messages with a long expiry | Time to proof: median, longest | Violations |
| --- | --- | --- | --- | --- | --- |
| 86d01b4 | 4 | 7 | All 66 proven | 135 s, 1,520 s | One of P5 |
| cb84510 | 2 | 4, each of all relays and gateways | All 31 proven | 81 s, 710 s | none |

The first run's violation is a reply that reached a gateway about 35 s before its power was cut. That run did not tell the checker
of the cuts, which is the likely cause, though not a proven one. The second run did.

### Region

**A region of 6,700 real processes misses its targets, but recovers from the loss of a machine and a hub.** Each column is one run of commit 71aff02c on [15 virtual machines](../docs/reference/testbed.md#real-processes), with Python 3.14.
After 1,800 s, the active hub and a twelfth of the nodes were destroyed. No promise was broken.

```sh
ridgemesh scenario --seed 5036 --field --command --frequencies 8 --load 100000 --relays 400 --gateways 120 \
    --handhelds 6000 --coordinators 200 --warmup 1200 --duration 1200 --drain 130 -o region.json.gz
```

| On time | Eight frequencies, 100,000/h | One frequency, 40,000/h |
| --- | --- | --- |
| Target | 97% | 95% |
| Before the loss | 81.9% | 84.1% |
| The same messages, simulated at e8b68f97 with four coordinators and a light backbone load | 80.6% | 87.2% |
| Between surviving nodes, 0 to 5 and 5 to 10 minutes after it | 73.6% and 80.7% | 79.6% and 83.0% |
| The testbed's timing | **Invalid:** late for 17% of the time | Valid |

The limit is the radio in overloaded areas. **With eight frequencies, the earlier commit 27693eab did better:** 89.6% on real processes, and 92.3% simulated. The journal has [where the time goes](region.md#where-the-time-goes). `region.py` simulates a region.

### Call-outs

`callout.py SEED --field` simulates a coordinator's call-out of 95 characters to the default district, at 1,000 messages/h. The target
is that 99% of the 600 handhelds show it within 120 s and prove it within 600 s. All three of these untuned seeds met it, and none broke a promise.
The last two columns cover the 15 minutes after the call-out.

| Seed | 99% shown | 50% proven | 99% proven | Other messages on time | Health share of transmitted airtime |
| --- | --- | --- | --- | --- | --- |
| 9001 | 33 s | 252 s | 469 s | 99.2% | 0.8% |
| 9002 | 38 s | 246 s | 463 s | 100% | 1.0% |
| 9003 | 22 s | 250 s | 458 s | 100% | 1.0% |

**After a revocation.** `callout_after_revocation.py SEED`, on seeds 9001-9003, sends the call-out 10 s after a revocation, so every handheld first needs the new key.
Of the 600 handhelds, 208 to 237 showed it after 1 minute, 396 to 424 after 2, 544 to 594 after 5, and 595 to 600 after 10. These runs had most of the fixes of 0.3.0.
With 0.3.0 on seeds 9001-9012, 85 to 99% of the other messages were on time, and 93% on average.
The limit is the key's spread from relay to relay, which can take 5 minutes or more.

**As separate texts.** `callout.py SEED --text-burst` sends 600 separate texts in 30 s, and each handheld replies. The target is all 1,200 proofs within 20 minutes.
Seed 9003 met it, and seeds 9001 and 9002 had 1,191 and 1,180 proofs. None broke a promise.

### SOS bursts

`sos.py SEED` simulates 30 alerts within 60 s from one cell, two relays from the gateway, with fading.
Another handheld in that cell sends a text every minute. The ranges cover seeds 9001-9003.

| Figure | Result |
| --- | --- |
| The last of the 30 alerts is shown after | 123 to 205 s |
| The last has its proof after | 139 to 263 s |
| A coordinator that starts with an empty log shows all 30 after | 3 s |

| Alerts | Airtime of all radios, per second | Median time to a text's proof | Longest |
| --- | --- | --- | --- |
| none | 0.08 s | 6 s | 15 to 46 s |
| 30 open | 0.53 s | 14 s | 32 to 85 s |
| 30 acknowledged | 0.15 s | 6 s | 25 to 49 s |

**Shift changes.** `sos_shift_change.py SEED TEXTS_PER_HOUR` simulates three open alerts in a chain of three relays, and 20 starts of a lone coordinator with an empty log.
2,000 texts an hour overload that chain. With `--restart-gateway`, the only gateway restarts at the same moment and loses its copies, so only the senders' repetitions remain.

| Texts an hour | The gateway | Of 60 alerts, shown within 3 minutes, on seeds 9001-9003 |
| --- | --- | --- |
| 2,000 | keeps running | 60, 60, 60, each within 3 s |
| 500 | restarts | 60, 60, 60 |
| 2,000 | restarts | 56, 52, 56 |

### Health reports

`health.py SEED` simulates a field district and stops four relays. In three districts, all 12 stopped relays were shown as `silent` within 240 s.
Reports and probes took 0.9 to 1.2% of all airtime.

### Outsiders

`outsider_airtime.py` simulates a text of 50 bytes and its proof on one hop at 1 kbit/s, without link acknowledgements.

| Exchange | Payload bytes | Minimum | Airtime |
| --- | --- | --- | --- |
| Outgoing, with key lookup | 379 | 368 | 4.4 s |
| Outgoing, key known | 309 | 304 | 3.3 s |
| Incoming | 296 | 272 | 3.2 s |
| Either direction, new link | 586-591 | | 6.3 s |

The minimum counts the bytes that the other side cannot derive. Both directions need the ephemeral key (32), the ciphertext (160) and the proof (64).
An incoming message also needs the IV (16). An outgoing one needs the address (16), the MAC (32), and for a lookup the public key (64).
A stock client's announce adds about 115 bytes to a lookup, and its identification on a link adds 198.

The next table gives the airtime that a simulated flood at one handheld takes over 900 s, with retransmissions.
`pytest -m '' tests/promises/test_hostile_input.py -k targeted_flood` runs these scenarios and checks a limit of 5%.

| Flood of 1 packet/s aimed at a handheld | Share of its gateway's time: data, link requests |
| --- | --- |
| Lossless link | 2.8%, 1.1% |
| 20% loss | 3.3%, 1.5% |
| Handheld powered off | 3.7%, 3.4% |

In 600 simulated runs with one hop and a flood of 50 packets/s, a handheld noticed the flood after 13 to 61 s. Its [reply link](../docs/internals/lxmf.md#reply-links) was ready 11 to 27 s (median 12 s) after the link request reached the gateway.

### Filter speed

This section and all later ones were measured at commit fd5422b. The machine was shared, with a load average of 40 to 85 on its 32 cores, and so was its disk.

`gateway_throughput.py` sends the same 50,000 valid announces to two real processes in turn. This section was measured with Python 3.14.

- The first is `ridgemesh run` with a full whitelist: 600 local addresses, 2,000 remote ones, 200 awaited proofs and 32 links.
  It gets the announces 40 times over, and its drop counter must match exactly.
- The second is an `rns` 0.9.3 transport node with its default ingress control and log level. It has no whitelist by which to drop an announce unread.

| Quantity | Round 1 | Round 2 | Round 3 | Target |
| --- | --- | --- | --- | --- |
| Gateway, drops/s on one core | 1,139,000 | 1,060,000 | 964,000 | at least 400,000 |
| `rns` 0.9.3, announces/s | 8,800 | 10,700 | 7,200 | |
| Ratio | 130 | 99 | 135 | at least 50 |
| Gateway at 300 announces/s, one TCP segment each, share of a core | 0.60% | 0.62% | 0.69% | under 2% |

The script skips the first 20 s after the start, in which the gateway checks its paths. Without sockets, the filter drops a 195-byte announce in 0.54 µs
with 20 entries and 0.60 µs with 2,000 (`gateway_filter.py`). A hub with 130 connections routes a packet in 6 µs, also without sockets (`hub.py`).

### Burst and flood

`gateway_burst.py` fills a real gateway's tables by injecting packets above the radio's link layer. It then sends 5,000 announces in a second, and 30,000 packets/s for
10 minutes. The packets are announces, data, path requests, link requests and proofs for unlisted addresses. Each column is one run, with Python 3.14.

| Quantity | Normal | With `--trace-heap` |
| --- | --- | --- |
| Dropped, of 18,005,000 | all, in 601 s | all, in 602 s |
| Whitelist keys changed, watchdog resets, reconnections | 0 | 0 |
| Share of a core | 6% | 21% |
| Status request, median and maximum of over 1,100 | 8 ms, 45 ms | 32 ms, 105 ms |
| Resident size: empty tables, full tables, peak in the flood | 49.65, 49.75, 49.77 MB | 68.37, 68.42, 68.46 MB |
| Heap by `tracemalloc`: empty tables, full tables, after the flood | | 19.634, 19.647, 19.673 MB |

The heap is read after a garbage collection and after clearing the interpreter's attribute cache and cancelled timers, which have fixed limits.

`flood_delivery.py --seed SEED` runs 4 gateways, a relay and 24 handhelds as real processes at 650 messages/h. With `--flood`,
every gateway gets the burst and then 30,000 data packets/s for the 10 measured minutes. No run broke a promise.
The 99th percentile rests on one or two messages.

| Seed | Flood | On time | Time to proof: p50, p95, p99 |
| --- | --- | --- | --- |
| 1 | no | 121 of 121 | 2.3, 10.1, 15.7 s |
| 1 | yes | 121 of 121 | 2.3, 12.2, 15.9 s |
| 2 | no | 95 of 95 | 2.1, 11.0, 21.2 s |
| 2 | yes | 95 of 95 | 2.2, 12.4, 16.3 s |

### Recovery

#### Gateways

`gateway_recovery.py` simulates each of these once, with 12 gateways that are 80 ms from the hub. In the first two rows, the radio is a lossless stub.

| Quantity | Value |
| --- | --- |
| Boot until online with an empty disk, with 120 and 2,600 entries | 3.0 s and 3.9 s |
| Hub paths for a dead gateway's 120 handhelds, once they have attached elsewhere and the hub has dropped the old paths | 90 s, no airtime |
| Flash writes of the busiest gateway, in the default district at 1,000 messages/h, from 30 minutes after its start | 21 KB and 362 syncs an hour |

`uplink_recovery.py` measures how long a node needs to register at a stock hub.

| Time until `ready`, stock hub on loopback, three runs | Seconds | Tunnel restored |
| --- | --- | --- |
| First connection | 4.0 | no |
| Connection reset | 1.0 | yes |
| Hub stopped cleanly, from when it listens again | 2.0 | yes |
| Hub killed, from when it listens again | 4.0 to 5.0 | no |

`pytest -m 'interop and slow' tests/backbone/test_pacing.py` starts 12 gateways with 600 handhelds on a stock hub, with a stub for the radio.
A default client behind a second stock hub knew every path within 855 s, in one run.

#### Hubs

`pytest -m slow -rA tests/promises/test_federation.py tests/promises/test_hub_processes.py` runs three federated hubs with a third of the nodes on each, and
makes one hub fail. No message was lost.

| Run | Result |
| --- | --- |
| Simulated with a 50 kbit/s radio. Each hub in turn is killed, cut off, or cut from its peers alone. Seeds 1-3 give 27 runs of 184 messages. | The longest added delay was 39 s, over members' and outsiders' messages. |
| Real processes on loopback, one message a second between members, once for each hub | The slowest proof took 7 s with a killed hub, and 28 to 32 s with a frozen one. |

### Idle node

`idle_node.py` runs 18 connected nodes without messages or backbone load, and reports each role's maximum over
60 s. The targets are 20 MB of proportional set size (PSS) and 0.5% of a core. The table is for Python 3.14. With Python 3.11, separate processes
take 19.1 MB (relay) to 23.4 MB (handheld), so only a relay meets the memory target. The systemd unit sets `MALLOC_ARENA_MAX=1`, which
saves a handheld or coordinator 1 MB of that.

| Role | Forked by `ridgemesh cluster`: PSS, CPU | Separate `ridgemesh run`: PSS, resident size, CPU |
| --- | --- | --- |
| Handheld | 13.6 MB, 0.02% | 27.2 MB, 50.6 MB, 0.02% |
| Relay | 12.0 MB, 0.02% | 22.4 MB, 44.0 MB, 0.02% |
| Gateway | 14.1 MB, 0.06% | 24.9 MB, 46.8 MB, 0.06% |
| Coordinator | 14.6 MB, 0.03% | 27.1 MB, 50.9 MB, 0.03% |

Forked nodes share the modules that their parent imported, and separate processes share only native code.
For a node that is alone on its machine, plan with the resident size.

### Large message stores

`large_store.py` fills a coordinator's store with 500,000 messages of 600 members (149 MiB), runs the node as a real
process with no hub, and times each operation five times. A tenth of the messages are copies of call-outs. Of the rest,
60% are positions, and half belong to 1% of the members. `--members 6000 --messages 5000000` is ten times that size (1,487 MiB).

Console times run from navigation to the first rendered content, in headless Chromium 156 with an empty cache and no
map tiles. Command times include the start of Python. The database was in the operating system's cache. The targets
at 600 members are 1,000 ms for the console, and 500 ms for `inbox` and `send`. All are met. Console times depend on the browser's share of the CPU; its processes could use any core.

| Median (maximum), ms | 600 members | 6,000 members |
| --- | --- | --- |
| node's start, until it lists the alerts | 461 (519) | 516 (535) |
| background check of the database, one run | 9341 | 77509 |
| slowest `GET /status` during it | 14 | 27 |
| console: conversation list | 515 (675) | 954 (1016) |
| console: one conversation | 551 (634) | 1212 (1450) |
| console: map | 579 (681) | 1223 (1449) |
| console: map with a track | 615 (668) | 1256 (1401) |
| console: teams | 556 (704) | 882 (1030) |
| console: call-outs | 470 (519) | 985 (1243) |
| `ridgemesh inbox` | 274 (371) | 204 (258) |
| `ridgemesh outbox` | 188 (200) | 187 (277) |
| `ridgemesh send rescuer-0 Check --private` | 229 (266) | 183 (226) |
| `ridgemesh conversations` | 196 (227) | 217 (246) |
| `ridgemesh positions` | 192 (257) | 521 (602) |
| `ridgemesh sos list` | 169 (202) | 257 (338) |
| `ridgemesh export --member rescuer-9` | 342 (439) | 2007 (2407) |
| `GET /inbox` | 7 (8) | 7 (8) |
| `GET /outbox?status=failed` | 12 (22) | 67 (84) |
| `GET /conversations` | 18 (19) | 27 (43) |
| `GET /positions` | 22 (27) | 324 (367) |
| `GET /teams` | 25 (26) | 245 (292) |
| `GET /groups` | 9 (9) | 107 (156) |
| `GET /sos` | 16 (20) | 88 (127) |
| `client.list_inbox` | 13 (13) | 18 (21) |
| `client.send_message` | 6 (8) | 15 (21) |
| `client.list_conversation_messages` | 39 (62) | 50 (64) |
| `client.list_track` | 228 (278) | 245 (263) |
| `client.get_group_message` | 12 (16) | 147 (211) |
| `client.send_sos` | 24 (24) | 89 (100) |
| `client.send_group_message` | 190 (258) | 2365 (2532) |
| slowest `GET /status` during it | 153 (226) | 471 (575) |
| slowest `GET /status` while all its copies expire | 51 (103) | 682 (1081) |
| `client.resend_group_message` | 265 (286) | 4799 (7048) |
| slowest `GET /status` during it | 216 (246) | 916 (1802) |
| slowest `GET /status` while all its copies expire | 66 (196) | 166 (439) |
| node's resident MiB, before the console | 41.6 | 41.2 |
| node's resident MiB, after the console | 47.4 | 54.2 |

The node [checks its database in the background](../docs/reference/files.md#the-message-database), so its start hardly depends on the size. The later rows were measured after that check.
Its row predates the whole-message checksums and index checks, which made it about three times as long on 100,000 messages.

A request runs on the node's event loop, so a group message's outbox rows are saved 500 at a time, also when it is resent. The expiry of its copies is not batched.

### Incident log

`benchmarks/backbone_load/run.py` ran real hubs and coordinators on loopback, with a stub radio, gateways' flash in memory, and a sleep for each sync.
The machine was loaded. Ranges are over three seeds, and the [journal](command-cost.md) has each command and commit.

| Case | Result |
| --- | --- |
| Bytes that the hub sends for a message to `command`, with 20 coordinators | 5.5 to 5.8 kB |
| The backbone's delay with uplinks of 64 kbit/s and a round trip of 0.6 s, at 12,000/h | p99 of 2.2 to 2.4 s |
| Proofs a second of two coordinators, with 500 and 1,000 offered | 500 to 521; 704 to 904 |
| With 30 ms for a sync, and 200 and 400 offered | 203 to 210; 307 to 398 |
| Of eight, with 1,500 and 3,000 offered, in one run each | 1,462; 1,537 |
| An owner is killed or frozen | p99 of 1.5 s, and nothing lost |
| One of three hubs is killed; frozen; frozen at 33 messages a second | p99 of at most 2.0 s; 8.3 s; **53 s**, and nothing lost |
| A new coordinator at 2 Mbit/s, after a day at 12,000/h, in one run (`newcomer.py`) | The picture in 7 s, and the history in 298 s |
| Bytes for an SOS and for an order, with 20 coordinators (`command_log_bytes.py`, simulated) | 15 and 19 kB |

`incident_record.py DAYS` measures an incident in which 600 members report their position every 10 minutes. Each row is one run, and the commands' times include their start.

| Days | Positions | Start of the node | Timeline search | Archive | Database before and after |
| --- | --- | --- | --- | --- | --- |
| 1 | 86,400 | 0.4 s | 0.3 s | 4.8 s | 35 MB, 8 MB |
| 10 | 864,000 | 0.3 s | 0.5 s | 73 s | 356 MB, 73 MB |

### Tracks and the map

`tracks.py --warmup 1800 --duration 1200` simulates 600 walking handhelds beside 1,500 texts an hour.

| Frequencies | Seeds | Texts on time | Positions under 5 minutes old | Target |
| --- | --- | --- | --- | --- |
| 1 | 6801-6805 | **94.4 to 99.8%** | **47 to 54%** | 90% |
| 8 | 6830 | 99.4% | 99.8% | 99% |

With `--photos 10` on one frequency, the texts lost 0 to 5.1 points, and over one on two of the five seeds.
In `segment_delivery.py 20`, a segment of 30 vertices reached a team of six within 120 s in 159 of 160 simulated runs, at one to four hops.

With `console_map.py --members 6000 --hours 0 --rate 11`, an open map took 1.8% of a real coordinator's core.
With a day of 600 tracks, four timings of the map took 0.74 to 0.80 s, and one after a restart 1.03 s. The first map that a node ever shows takes 13 s.
The only whole run of `console_map.py --search` on this code had a saturated machine, and 1.1 to 3.9 s.

### Other commands

`provisioning.py 1` and `provisioning.py 10` run each command three times.

| Median (maximum), s | 660 members | 6,600 members |
| --- | --- | --- |
| `provision` | 3.47 (3.99) | 38.83 (39.87) |
| `district list` | 0.24 (0.42) | 0.31 (0.32) |
| `district add`, 10% more handhelds | 0.85 (1.30) | 12.74 (14.66) |
| `district revoke` | 0.39 (0.46) | 0.93 (1.23) |
| `run`, until the API answers; slowest role | 0.41 (0.54) | 0.41 (0.47) |

`district add` signs the whole roster twice for each new handheld, which takes most of its CPU time at 6,600 members. It and
`provision` also wait for the disk, which other programs were using.

The district directory takes 19 MB for 660 members and 184 MB for 6,600. The node directories share `roster.bin` through hard links,
so a copy without hard links takes about 140 MB or 13 GB.

`export.py 1` and `export.py 10` run `ridgemesh export` three times.

| Positions, senders | GPX | GeoJSON | Peak memory |
| --- | --- | --- | --- |
| 500,000, 600 | 4.0 to 4.2 s | 3.2 to 3.9 s | 40 MiB |
| 5,000,000, 6,000 | 59 to 73 s | 57 to 61 s | 40 MiB |

`site_plan.py SITE_COUNT` runs `ridgemesh plan` on a synthetic elevation tile of 3,600 × 3,600 points. It took 8.8 to 13.9 s in nine runs for 40 sites, and 95 to 151 s in three for 400.

### Proofs and compression

These are the medians of `proofs.py`. A node loads `py-arkworks-bls12381` for its first BLS proof, which adds 1.3 MB of resident memory.

| Operation | Ed25519 | BLS |
| --- | --- | --- |
| sign | 0.02 ms | 0.60 ms |
| verify | 0.09 ms | 1.9 ms for one share, 6.6 ms for five |
| merge | | 0.23 ms |

`text_compression.py` gives these means over the distinct lines of up to 160 characters in `chatterbot-corpus` 1.3.3, on which the model was not trained.
Run it with `scripts/uv run --with chatterbot-corpus==1.3.3 --with pyyaml`.

| Language (lines) | UTF-8 bytes | Compressed bytes | Encoding, ms | Decoding, ms |
| --- | --- | --- | --- | --- |
| English (1,798) | 37.2 | 14.1 | 0.22 | 0.04 |
| German (219) | 34.7 | 14.4 | 0.26 | 0.04 |
| Ukrainian (1,053) | 60.6 | 15.9 | 0.13 | 0.05 |
| Japanese (1,173) | 58.6 | 20.1 | 0.14 | 0.04 |
| Bengali (222), which has no automaton | 88.1 | 40.1 | 0.95 | 0.07 |

### Simulator speed

The default district at 1,000 messages/h and 300 announces/s runs for 100 simulated minutes. That took 134, 155 and 149 CPU seconds for seeds 1, 2 and 3.
With Python 3.14, seed 1 took 116.

```sh
ridgemesh scenario --load 1000 -o district.json && time ridgemesh sim district.json
```

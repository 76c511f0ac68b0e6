# Scaling to a region

Simulated figures are from `benchmarks/region.py`: seed 101, 10 measured minutes, one run each, Python 3.13 on a
shared AMD EPYC machine.

## What grew with the size

| Version | On time at 40,000/h | Control airtime per relay | Bytes/s between gateways, per gateway | CPU s |
| --- | --- | --- | --- | --- |
| One district at 55192bf, for comparison | 99.85% | 3.1% | 279 | 98 |
| The region before any change (6dcc2f2) | 17.9% | not recorded | not recorded | 1,382 |
| Paths without announce slots; health to 20 coordinators (55192bf) | 39.3% | 4.8% | 676 | 971 |
| An exact test for neighboring gateways (an experiment), and the bucketed event queue | 69.5% | 4.2% | 500 | 866 |
| The reworked schedule, which finds neighbors by radio (08ba652) | 86.8% | 4.3% | 500 | 953 |
| Stable routes and repaired surveys (8245515) | 89.2% | 4.1% | 472 | 1,108 |
| 59acbda | 90.7% | 4.1% | 477 | 1,002 |
| [Direct slots](direct-slots.md), batched proofs and faster recovery (f57619f) | 93.8% | 4.1% | 509 | 1,001 |

The changes within a row were not measured apart.

### Announce slots

A handheld had no hub path until its announce got one of the district-wide slots, 1.34 s apart. The region needs 141
minutes for them, so 4,748 of 6,610 measured messages had no proof at the end of the run.

| Option | Result |
| --- | --- |
| Faster slots | Not built. They trip the ingress control of downstream stock hubs and clients (announce-pacing.md). |
| Address members' packets to gateways, and find a handheld through its home gateways | Not built. It needs no hub path for handhelds, and would suit linked hubs, but adds a directory that must survive gateway failures and a second admission path for P4 and P5. |
| Two signed announces on joining | Not built. It adds 68 bytes for each handheld when the radio is busiest. |
| **A path response at once, and a newer announce later for publication** | Chosen for rosters above 750 members. 5,700 of 6,000 handhelds had a path after 900 s. |

The cost is one more request and announce on the radio for each handheld, at one per gateway every 150 s. Smaller
rosters keep the single announce, because their slots keep up with the radio.

A grant's delay also overflowed its 2 bytes: 320 waiting nodes need 429 s, and the field held 327 s. The announce
store was direct-mapped with 2,535 slots, so by calculation about 4% of a gateway's announces would evict another.
It now probes three slots. Both were found by reading, not by a failure.

### Health reports

Each gateway wrote to all 200 coordinators. Reports now go to 20, and the others fetch a snapshot while somebody
reads it. Health traffic per gateway is 42 bytes/s in the district and 44 in the region. Subscribing at the gateways
was rejected because it needs arena space, and sending only to contacted coordinators because no console would then show
the whole region.

### Neighboring gateways

Footprints named relays by roster index modulo 64. With 400 relays, most distant gateways seemed to overlap and filled
the neighbor table, so real neighbors missed each other's bookings. Schedule traffic was 280 bytes/s per gateway
against 116 in the district.

### Wrong guesses

- The 33 replay windows were expected to thrash among 320 origins. Challenges between gateways are 11 bytes/s per
  gateway, about 3% of what it writes, so the table was not enlarged.
- The remaining lateness was first blamed on full calendars. With three times the bookings and report slots, the worst area
  had 52% on time against 55%.
- It is not caused by the region's size either. That area, cut out as a scenario of its own (35 relays, 816 handhelds,
  6,300 messages/h), fails in the same way. Search areas overlap there, and one gateway hears 232 handhelds.

### Tools

| Change | Gain |
| --- | --- |
| The generator finds links through a grid and keeps cumulative weights | 47 s to 16 s, identical output |
| The simulator keeps only the nearest 0.25 s of events in its heap | The loop had 14.5% of a region's profile samples before. It was not timed alone. |

## Under contention and field conditions

With fading and walking teams, seed 101 had 97.2% of 3,416 messages on time at 30,000/h, after 1,400 s of warm-up, and no violation.
Three districts at the same load each had 99.9%. Most late messages were in five neighborhoods. In the worst, one gateway
advertised a full queue, and most of its bytes were proofs.

That area was cut out, with 30 relays, 583 handhelds and 329 measured messages. Its traffic stayed the same, and the other random draws
had three seeds. The last three rows are from a later commit.

| Variant | On time |
| --- | --- |
| Under a roster of its own | 99.1%, 95.7%, 92.4% |
| Under the region's roster, with the other radios out of range | 86.9%, 92.4%, 89.7% |
| The same without deferred publication | 96.0%, 95.7%, 93.3% |
| The region's roster again | 87.2%, 91.5%, 86.3% |
| A gateway whose channel is over 15% busy publishes only handhelds that wrote to an outsider | 86.6%, 91.2%, 91.2% |
| The same, at every other turn only | 89.7%, 88.4%, 85.7% |

The area is overloaded by itself, and the second announces seem to cost it about five points more. Neither restriction recovered
them, which is not explained, so both were dropped. Suspending all publication under load was rejected, because outsiders behind
other hubs need the announces of those who write to them.

## Start-up work and repeated proofs

Seed 6001 had 94.8% of 2,542 messages on time at 30,000/h (68ec197). The worst five neighborhoods, at 25 to 44%, were in one area. Its busiest relay
was in range of frames that add up to 146% of the time, and decoded a quarter of its gateway's frames. In seed 4001's worst area, that sum was 175%.
The late messages were late on the radio, throughout the run. Three kinds of frames were avoidable:

- The gateway spent 16% of its time on proofs for that relay, which passed them on in 4%. Only unsent aggregates took further shares, so 62 single proofs took 229 transmissions on the two worst links.
- A quarter of those links' proof transmissions were Ed25519 answers to duplicates, which cannot be merged.
- About 100 announces were requested in 900 s, at five frames each, beside 1,000 messages. Most were deferred publications, and all gateways asked in the same seconds.

Both areas were cut out with a radius of 19 km, under the region's roster, without backbone load or the incident log. Each run continued one state at 700 s
with other draws of the medium, and counts the late messages from 700 to 1,700 s. The variants were prototypes. The areas are chaotic, so only a factor of two means much.

| Variant | Seed 6001, late of 1,257: mean (range; runs) | Seed 4001, late of 1,834 |
| --- | --- | --- |
| Before | 130 (100-161; 2) | 260 (258-263; 2) |
| A: no publication, and no request that no outsider awaits (a bound) | 50 (44-57; 2) | 187 (171-203; 2) |
| A, and a share joins an aggregate that awaits its retry | 36 (34-39; 2) | |
| A, and that, and duplicates get the same BLS proof | 22 (21-23; 2) | 177 (155-206; 3) |
| The same, but no share joins an aggregate whose acknowledgement may still come | 27 (26-28; 2) | |
| **B: both changes to proofs, with all announces** | 64 (44-84; 4) | 233 (218-248; 2) |
| B, and no such announces while the channel is over 25% busy | 67 (58-74; 3) | 268 (1) |
| B, and 240 s between requests while it is over 15% busy and five paths are missing | 64 (44-84; 2) | 230 (229-230; 2) |
| C: the same, and such a gateway publishes only handhelds that wrote to an outsider | 64 (31-104; 9) | 207 (181-233; 2) |
| C, and a relayed share waits 8 s for others while the channel is over 20% busy | 72 (69-74; 2) | |
| The same with 20 s | 43 (25-71; 9) | |
| 20 s, only while a frame for that relay is unacknowledged | 56 (25-80; 6) | |
| 20 s, only if that relay advertises 35% interference | 58 (32-82; 6) | |

B was adopted. So was C's rule for publication, with one turn in 14 for the other handhelds, and with a phase for each gateway. It cut control airtime by about 15%, but its gain in
late messages is within the noise. The gap between C and the bound is not explained. What C keeps are the announces of handhelds that wrote to an outsider, and those at quieter gateways nearby.
Publishing only for outsiders behind another hub would remove the former, and was not built.

Without any unasked announce at the start, seed 4001's area had 158 late messages, against 212 (one run each, from 0 s). With none while a handheld's channel is over 25% busy, it had 181.
So the start is not the main cause there. Two cells are late throughout: one is three relays from its gateway, and the other two, across relays that decode half of their frames or fewer.

The default district, with `--field` and 1,500 measured seconds, had these shares of late messages (one run each, no backbone load, no violation):

| Seed | 6101 | 6102 | 6103 | 6104 | 6105 | 6106 | 6107 | 6108 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,500/h, before | 17.2% | 0.5% | 9.4% | 19.1% | 0.8% | 9.9% | 1.2% | 7.0% |
| With B, and 240 s between requests on a busy channel | 13.9% | 0.4% | 3.2% | 11.0% | 0.8% | 15.1% | 1.3% | 4.0% |
| 4,200/h, at a later commit with B | 9.6% | 0.1% | 0.8% | 10.1% | 0.2% | 5.0% | 0.8% | 4.5% |
| With the wait of 20 s (5a4712a) | 5.4% | 0.4% | 1.5% | 13.4% | 0.2% | 2.2% | 1.3% | 2.3% |

The wait helps most overloaded districts, but it made more messages late in all four that were above 99%, and added 0.4 to 3.5 s to the median time to proof. It was reverted.

My first version of B let the sender request the repeated BLS proof with the variant bit. An abbreviation cannot carry that bit, so payload airtime rose by up to 35%. The bit now requests Ed25519.

With these changes and others to the radio (fd1440f), the whole region of seed 4001 had 94.4% on time, against 93.8% before: one run each, and within the noise. Its late messages stayed in the same cells.
At 637c492, the untuned seeds 7001 and 7002 had 97.4% and 99.7%, and 7001 had 90.4% at 40,000/h. They were not run before the changes.

## Several machines

| Option | Result |
| --- | --- |
| A radio model on each machine, exchanging frames at the borders | Not built. Carrier sense has 30 ms, so network delay would change the model. |
| One process drives remote nodes by RPC | Not built. All backbone load, 7 MB/s, and every uplink would pass through it, and a partition would not touch a real hub connection. |
| **One radio model and checker; each shard replays its own events** | Chosen. During the mass power-on the controller took 31% of a core and fell behind by at most 14 ms. |

Shards take every n-th node of each role instead of an area. A lost machine then removes relays and gateways everywhere
and forces repairs, whereas a lost area would leave the others untouched.

A shard inserts the backbone load itself. That load would keep a gateway from noticing a silent hub, so it stops while the
hub refuses or ignores connections.

### Failback

With the first hub gone for good, every gateway dropped its working uplink every 1 to 5 minutes to retry that hub. After
a partition, the two sides stayed on different hubs for up to 5 minutes. A session now tests earlier hubs on a separate
connection. In a simulation of two districts that lose a twelfth of their nodes and their hub, and then have a 120 s
partition, 1,676 of 1,904 messages were proven by the end, against 1,516 without the change (one run each).

### Runs on 13 machines

Both had 40,000 messages/h, lost the machine with the active hub, and had a 120 s partition 5 minutes later.

| | Run 1 (08ba652) | Run 2 (8245515 or later, with the new failback) |
| --- | --- | --- |
| Warm-up, measured time | 1,800 s, 900 s | 1,500 s, 780 s |
| On time before the faults, by minute | 83-86%; 86.8% simulated | 84-85% |
| Proofs in the second and third minute after the partition | 230, 309 | 285, 389 |
| On time between surviving nodes, whole run | 49.8% | 52.6% |
| Violations | One, P5, of 20,151 replies | One, P5, of 16,738 replies |
| Largest lag of a shard's event loop | 10.3 s | 2.2 s |

### P5 reports

- Run 1: the reply arrived during the partition. One untested guess is that the shard had written it to a socket which the
  gateway then closed unread, to retry the first hub.
- Run 2: the reply arrived 191 s after the loss, when no failback was due. Neither run kept the gateways' drop counters, so
  the causes could not be established. The next run should record each status in the trace.
- Simulated, 08ba652, `--scales 10 --load 3000`: at 2,295.79 s, `gateway29` refused an outsider's reply as
  `radio_unavailable`. Its queue held 16 packets 6 s earlier, but the checker's `congested` rule did not match. A retry was
  transmitted 95 s later. The rule was left as it is.

A third run (`22837c2`, with the gateways logging every verdict) had no report. Of the packets for handhelds that passed the
filter, 171 were dropped, all by a radio queue of at least 1,200 bytes. The same kind of report then appeared in a simulated
district after a failover, with 1,457 bytes queued. Half of that was outsiders' fragments. The checker did not count what a path's
owner had forwarded unless it had seen the contact, and now does. This fits runs 1 and 2, whose reports also followed failovers,
but cannot be proven for them. The testbed also counted packets that it had itself dropped at a full socket.

The log showed a real defect instead: 117 replication messages were rejected as replays, apparently because later packets had
overtaken them during their challenge. A member's reply could be lost in the same way, and the checker would have counted
the challenge as forwarding it. With both corrected, 3,000 fault schedules had five reports:

| Seed | Cause | Change |
| --- | --- | --- |
| 642 | A forwarded reply was judged during catch-up | It returns to the path's owner until catch-up ends |
| 1150 | It arrived before the hub's id was known, so it could not be challenged | It is held |
| 1229 | Two gateways had conceded a handheld to each other | The one that gets a forwarded packet takes it |
| 2193 | A lone fragment did not list its sender | The root reports each route that it learns |
| 423 | The checker took a frame of a former timebase for an attachment | It verifies the tag |

Seeds 1,001 to 4,000 then had none. A fourth run on 13 machines (`f57619f`) had no report either, and 57.1% on time between
surviving nodes. Its testbed dropped 12 packets at gateways' sockets, so that too may explain runs 1 and 2.

## Idle memory

Largest PSS of a separately started node, from `benchmarks/idle_node.py`, one run each:

| Version | PSS |
| --- | --- |
| Before | 20.9 MB |
| `ridgemesh run DIRECTORY` bypasses click, and asyncio is imported without `ssl` | 20.1 MB |
| `tempfile`, `difflib`, `secrets`, the RNode driver and the gpsd client load only on use | 19.2 MB |

`malloc_trim` after a collection returned 8 KB and was dropped.

## A group message to 6,000 members

Every copy compressed and decompressed the same text. With a store of 70,000 messages, three requests took 5.1 to 5.9 s,
and 1.5 to 1.9 s after encoding it once and making roster lookups cheaper. A 32 MB SQLite cache and temporary files in
memory halved the time in `INSERT` but left the request at 1.1 to 1.3 s (store of 700,000 messages, three alternating
runs), and were dropped. Committing in parts would free the event loop, but a crash could then leave a call-out that
omits members.

## The region with cells and the stream log

**Question.** Do 6,700 real processes prove 97% of 100,000 messages an hour to `command` in time, on eight frequencies, and 95% of 40,000 on one? What happens when a machine and a hub are then lost, and where does the time go?

One machine cannot answer it. A district on real processes takes about 1.5 cores, and each of 200 coordinators follows all 28 messages a second at about 4.5 ms each, which makes 40 cores before any slack.
Cells also need hosts that answer within 35 ms, and the simulator hid the last collapse, because its hosts and hubs are infinitely fast.
The smallest adequate cluster is therefore 12 machines of 6 cores for the nodes, one of 4 for the radio model and the checker, and two of 2 for the hubs.

### The first run: stable until the hub was lost

Commit 27693eab ran seed 5036 with `--field --command --frequencies 8 --load 100000 --warmup 1200`, 200 coordinators, the full backbone load and two federated hubs, on Python 3.14.
The machines were virtual, and lost 3 to 26% of their CPU time to other tenants. Before the run, the controller stopped decoding the checker's records, and each shard began to audit its own disks. The controller then took 55% of a core.

From 1,200 to 1,680 s, 89.6% of 13,520 messages were on time, and 103 of 104 emergencies. The backlog was steady, and no promise broke. The hub took 30% of a core and sent 1.55 MB/s, of which 0.36 MB/s was idle traffic.

At 1,806 s, the active hub's machine and one with a twelfth of the nodes were destroyed. **The region never recovered:** under 5% of the later messages were on time, and eight minutes later the spare hub still had 75 MB in its receive queues.
That is 15 s of its input, and a challenge times out after 10 s, so every delay caused more packets. Four seconds of that input had 17,500 packets a second:

| Packets a second | Kind |
| --- | --- |
| 6,170 | Proofs, which a coordinator repeated to all 120 gateways after a timeout |
| 3,040 | Claims of leases between coordinators |
| 1,690 | Messages, which a gateway repeated to all 200 coordinators |
| 1,650 | The log |
| 1,520 | Challenges |
| 1,210 | Orders |
| 2,220 | All others |

Two gateways also dropped 11 replies in the second in which they reached the spare hub (P5). The checker, whose search was linear in the pending replies, fell minutes behind, so the run was ended with its record at 2,000 s, and has no verdict on the testbed's timing.

### The second run

**Question.** With the repetitions bounded (cdaae08a, 15a5b111), does the region survive that loss, on eight frequencies and on one? One machine cannot load 320 uplinks and keep a hub's speed meaningful, which a local attempt confirmed.
The first run's nodes used under 2.3 cores and 13.5 GB on each machine, so these have five cores, and four for one frequency.

Commit 71aff02c ran the same region with both, on separate machines at the same time, once each. **Neither collapsed, neither broke a promise, and neither met its target.**
The spare hub carried 2.8 MB/s for the first 40 s, and then its usual 1.5 MB/s.

| On time | Eight frequencies, 100,000/h | One frequency, 40,000/h |
| --- | --- | --- |
| Target | 97% | 95% |
| From 1,200 to 1,680 s | 81.9% of 13,520 | 84.1% of 5,149 |
| Between surviving nodes, in the five minutes after the loss | 73.6% | 79.6% |
| In the five minutes after those | 80.7% | 83.0% |
| Emergencies, over all 20 minutes | 226 of 241 | 95 of 95 |
| Time for which the testbed was late | **16.6%: invalid** | 0.4% |

The machines lost up to a third of their CPU time to other tenants, and two thirds for moments. A slot in a cell tolerates 35 ms, so the figures for eight frequencies do not measure the product alone.

### A regression that districts did not show

I first blamed the machines for the fall from 89.6% to 81.9%. The simulator disproved that. It ran the same region with four coordinators and one announce a second, once for each figure:

| On time from 1,200 to 1,680 s | Real processes | Simulated |
| --- | --- | --- |
| Eight frequencies, 27693eab | 89.6% | 92.3% |
| Eight frequencies, 71aff02c and e8b68f97 | 81.9% | **80.6%** |
| One frequency, the same commits | 84.1% | 87.2% |

So the changes between those commits cost this region 12 points, although [15 districts](capacity-on-unseen-districts.md) lost nothing. They are the planner that uses measured traffic, grants by deadline, custody by default, certificates, and paging by relays. None was reverted.

The difference shows within the first 230 s of traffic, which take about 12 CPU minutes to simulate. Each commit ran once:

| Commit | Pending at 830 s, of 5,957 |
| --- | --- |
| 27693eab | 1,513 |
| 8b74c94d, trees from measured traffic; 683ced13, certificates | 1,499 |
| 3232923b, custody | 1,503 |
| 364969b9 | **1,783** |
| fdf3c420 | **2,231** |
| b2f2dd11, grants by deadline | 2,276 |
| e8b68f97 | 2,129 |

Of the commits between those, in order, these finished: 682faf48 1,823; 364969b9 1,783; 508d9f05 1,797; 058801ae 1,797; 1834f915 1,797; e0f70df5 1,427; f69ef688 2,197; 0d7d3bfc 2,197; b181a3ea 2,231.
These figures misled: [the causes](region-limits.md) were two limits that grow with the size. At 3232923b alone, the checker reported six violations; the two that I read were of a gateway's item limit (P3).

### Where the time goes

These are the 20 measured minutes of the second run, with the loss. The limit is a lossless frame and the modem's latency for each hop taken, and the backbone's latency for each crossing. A dash means unproven at the end.

| Seconds: p50 / p90 / p99 | Eight frequencies | One frequency |
| --- | --- | --- |
| **Time to proof** | 40 / 872 / - | 14 / - / - |
| **Limit** | 3.3 / 4.9 / 7.8 | 1.9 / 3.5 / 5.6 |
| Outbox until the first transmission | 12 / 303 / - | 1.0 / 132 / - |
| First hop | 0.7 / 6.4 / 224 | 0.7 / 44 / - |
| Relay hops | 12 / 51 / - | 4.3 / 67 / - |
| Backbone and save | 0.25 / 0.74 / 241 | 0.23 / 0.57 / 35 |
| The proof on the backbone | 0.18 / 0.29 / 25 | 0.17 / 0.24 / 9.2 |
| The proof's relay hops | 13 / 36 / - | 3.3 / 39 / - |
| Its last hop | 4.5 / 19 / 102 | 1.9 / 10 / 86 |
| **Percent of the time: up to p90 / slowest 1%** | | |
| Sending, with lost attempts | 8 / 0 | 6 / 0 |
| Modem and backbone latency | 2 / 0 | 2 / 0 |
| Hosts, with their disks | 0.2 / 0.2 | 0.1 / 0 |
| Waiting for the channel or a slot | 36 / 4 | 20 / 5 |
| Queues, and never sent | 36 / 82 | 25 / 49 |
| A hop's retry | 9 / 6 | 41 / 41 |
| End-to-end retries, the backbone's waits and other gateways | 10 / 8 | 6 / 5 |
| **Cores:** coordinators, handhelds, gateways, relays | 12.2, 3.8, 2.2, 0.3 | 5.2, 2.5, 1.2, 0.2 |
| The hub's machine: bytes sent, and busy cores | 1.56 MB/s, 0.8 | 0.75 MB/s, 0.5 |

With IP headers and idle traffic, the hub sends 56 kB for each message at 100,000/h. A machine with 17 coordinators writes 15 MB/s to its disk, against 22 in the first run.

**The radio in overloaded areas is now the limit, not `command`.** The same few cells are among the worst in both modes, in both runs and in the simulator. In the first run, 250 of 361 cells had no late message, and ten had two thirds of the late ones.
The generator's busiest senders also grow with the region: 42 handhelds had 300 to 850 messages an hour each, a fifth of all, and 39% of the late ones. On one frequency, 76% of the lost attempts were collisions.

### The third run

**Question.** With a coordinator's window scaled and the plan on standby ([region-limits](region-limits.md)), how many of 100,000 messages an hour are on time on real processes, on a seed that tuned nothing, and does the final code still survive the loss of a machine and a hub?
The simulator has only four coordinators and infinitely fast hosts. The second run needed 18 cores and 160 GB for its nodes, so one machine cannot answer this. The cluster is that of the second run, for eight frequencies only.

Commit 89ff6489 ran seed 5052 once. At 1,783 s, the active hub and a machine were destroyed. **It broke no promise, recovered, and missed its target.** The testbed was late for 1.5% of the run, which makes its timing invalid.

| On time | Real processes | Simulated, four coordinators |
| --- | --- | --- |
| From 1,200 to 1,680 s; simulated, to 1,800 s | 87.1% of 13,158 | 93.1% |
| From 1,800 to 2,100 s, with messages to destroyed nodes | 79.3% | |
| From 2,100 to 2,400 s | 85.5% | |
| Emergencies, over all 20 minutes | 222 of 233 | |

The six points between the two were not traced. The real run's backlog was already 3,000 at 1,100 s, and then fell slowly. That commit could also [swap a packet's direction](bugs/packet-direction-in-cells.md); the record does not show whether it did.

| Seconds, over the 20 minutes | p50 | p90 | Limit: p50, p90 |
| --- | --- | --- | --- |
| **Time to proof** | 35 | 299 | 3.3, 5.0 |
| Outbox until the first transmission | 9.9 | 87 | 0 |
| First hop | 0.7 | 4.2 | 0.6, 0.7 |
| Relay hops | 12 | 46 | 0.7, 1.8 |
| Backbone and save; the proof's return | 0.2; 0.2 | 0.6; 0.2 | 0.16 each |
| The proof's relay hops | 12 | 28 | 0.9, 2.2 |
| Its last hop | 4.3 | 17 | 0.9, 0.9 |

Up to p90, messages spent 44% of their time waiting for a slot, 29% in queues, 11% being sent, 8% in a hop's retries and under 0.1% in hosts. The slowest 1% were unproven, and spent 71% of theirs unsent in an outbox.
The surviving nodes took 17 cores, 11.5 of them for the coordinators. Each machine for nodes was over 40% idle, and the controller's lost a tenth of its time to other tenants.

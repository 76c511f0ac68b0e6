# Where the time goes

The main job is to carry one message and bring back its proof. This entry measures it at full size: 600 handhelds, 40 relays of which 12 are gateways, 20 coordinators, `--field --command`, the full backbone load, and the radio model's modem.
Seeds 3201 to 3203 tuned nothing. Each run has 1,800 measured seconds, and every message counts, also those of outsiders and those never proven.

## One frequency, at f39db8d0

This commit has the contention and the incident log of release 0.6.0. The figures are simulated, and no run broke a promise.

```sh
python benchmarks/time_breakdown.py --seeds 3201-3203 --load 4000 --load 6000 --field --command --duration 1800
```

**The limit** of a message is one lossless frame with only its packet, plus the modem's 0.25 s, for each hop that it and its proof took, and 0.16 s for each crossing of the backbone.
That of the district is an ideal central schedule with one packet in each frame, which `ridgemesh roofline` puts at 16,100, 15,000 and 15,300 messages an hour for these seeds, without fading.

| Seconds: p50 / p90 / p99 / last | 4,000/h, 5,789 messages | 6,000/h, 8,775 messages | Limit at 4,000/h |
| --- | --- | --- | --- |
| On time, by seed | 99.8%, **97.6%**, 99.7% | 97.9%, **87.8%**, 90.1% | |
| **Time to proof** | **5.3 / 29 / 118 / 992** | **9.8 / 88 / unproven / unproven** | **1.9 / 3.5 / 5.4 / 8.4** |
| Outbox, until the first transmission | 0.1 / 1.7 / 16 / 831 | 0.3 / 7.2 / 1,987 / unproven | 0 |
| First hop | 0.6 / 10 / 51 / 200 | 0.7 / 19 / 712 / unproven | 0.6 / 0.7 / 1.5 / 1.5 |
| Relay hops, for the half that has any | 1.6 / 15 / 48 / 178 | 3.5 / 37 / 233 / unproven | 0.7 / 1.4 / 2.4 / 3.0 |
| Backbone and save | 0.2 / 0.3 / 1.7 / 99 | 0.2 / 0.3 / 1.8 / unproven | 0.2 |
| The proof on the backbone | 0.5 / 0.5 / 0.5 / 278 | 0.5 / 0.5 / 0.5 / 439 | 0.2 |
| The proof's hops before the last | 2.0 / 16 / 71 / 318 | 3.7 / 30 / 240 / unproven | 0.9 / 1.7 / 2.6 / 3.5 |
| The proof's last hop | 1.2 / 5.1 / 32 / 130 | 1.7 / 9.0 / 52 / 884 | 0.9 / 0.9 / 1.0 / 1.0 |
| **Percent of the time: up to p90 / slowest 1%** | | | |
| Sending, in the attempt that passed | 22 / 2 | 12 / 0 | |
| Sending, in lost attempts | 2 / 3 | 2 / 0 | |
| Modem and backbone latency | 13 / 1 | 6 / 0 | |
| Waiting to retry a lost hop | **29 / 50** | **40** / 21 | |
| Waiting for an end-to-end retry | 0 / 8 | 0 / 0 | |
| Waiting for a busy channel | 11 / 2 | 13 / 3 | |
| Waiting on an idle channel: gaps and backoff | 13 / 2 | 9 / 5 | |
| Waiting behind the node's other packets, or never sent | 7 / 19 | 14 / **71** | |
| Waiting in gateways and coordinators | 4 / 14 | 2 / 0 | |
| Lost attempts for each message | 0.27 / 7.2 | 0.61 / 1.6 | |
| Percent of those that collided | 62 / 86 | 75 / 94 | |
| **Percent of the busiest relay's time, by seed** | | | |
| Its own payloads, proofs and headers | 6, 13, 6 | 6, 9, 9 | |
| Retries | 2, 11, 1 | 5, 16, 12 | |
| Collisions | 26, 26, 19 | 49, 32, 49 | |
| Idle | 38, 31, 39 | 16, 20, 8 | |

The rest of a relay's time is overheard frames, control and link loss. The typical message takes 2.8 times its limit, and the long tail, from p90 to the last, is 16 minutes. Two districts reach their capacity between 4,000 and 6,000 an hour and one below that, at about a quarter of the ideal schedule.

### Computing and disk

The simulator charges no time for these. `benchmarks/message_cost.py` timed them for a text to `command` over one hop, with databases on ext4 and no shared results. It ran once on Python 3.11, on a virtual AMD EPYC at a load average of 27 on 32 cores.
Disk time is a call's duration less its CPU time, so it includes any wait for a core. The gateway's time includes the promise checker's decoding of its uplink.

| Milliseconds for each message: computing / disk | 1 coordinator | 2 | 20 |
| --- | --- | --- | --- |
| The handheld | 8.1 / 0.9 | 6.1 / 0.9 | 8.4 / 1.2 |
| The gateway | 6.3 / 0 | 5.2 / 0 | 21 / 0 |
| All coordinators together | 3.8 / 0.4 | 8.4 / 1.8 | 714 / 110 |

With 20 coordinators, each computes for a mean of 36 ms and waits 5 ms for its disk. With the handheld and the gateway, that is at most 65 ms of computing and 7 ms of disk on a message's path, or 1% of the mean time up to p90.
It is no part of the delay, but it grows with the square of the coordinators: in the district, each message cost 540 to 730 kB to and from the hub, 97% of it the coordinators' own in the first run.

### Why the last were last

No node is slower than another in the simulator, and these runs have no faults. The last ones waited for others.

- **At 4,000/h they lost the channel again and again.** The slowest 1% took 3.9 hops against 2.7, which does not explain 193 s against 7.5 s. They lost 27 times as many attempts, nearly all to collisions, and spent half of their time waiting to retry.
- **It is one neighborhood.** On seed 3202, the handhelds of `relay34` had 84% of 237 messages on time at 4,000/h, and 14% of 328 at 6,000/h. Its radio carried its own traffic for 9% of that time, and had collisions and retries for 48%.
- **At 6,000/h a few outboxes never drain.** All 125 unproven messages are of that seed, and 114 had not passed their first hop. Two handhelds account for 44% of the slowest 1%'s time. Both start beside `relay34`, one of them at 30 dB.
- **Outsiders' messages have more work.** They are 4% of all messages and 16% of the slowest at 4,000/h. Their mean is 36 s, of which 40% passes before the first transmission, which includes any lookup of a key.

**Nodes mostly wait, so their coordination must change.** Sending is a quarter of the time up to p90, and computing and disk are 1%. Shorter frames or faster code cannot remove the 64% that is waiting, nor the collisions that make the tail.

### On real processes

`ridgemesh cluster --breakdown` ran seed 3201 at 4,000/h on 661 processes, once, with a warm-up of 900 s and 420 measured seconds. It used loopback and Python 3.14, on 32 cores that other work kept at a load average of 30 to 142.
The testbed was late for 0.5% of the time, which is valid, and at most 3 s. The simulator then replayed the same file. Neither run broke a promise.

| 462 messages | Real processes | Simulator |
| --- | --- | --- |
| On time | 99.8% | 99.8% |
| Time to proof in s: p50 / p90 / p99 / last | 4.7 / 25 / 103 / 234 | 4.3 / 23 / 77 / 132 |
| Percent up to p90: sending / latency | 25 / 15 | 26 / 15 |
| Waiting to retry a hop / for the channel / in a queue | 27 / 24 / 5 | 28 / 22 / 5 |
| In gateways and coordinators, with real computing and disks | 5 | 4 |
| Backbone bytes for each message | 337 kB | 555 kB |

Real hosts add little. The tails differ, but each is five messages. The simulator overstates the coordinators' bytes; the cause was not traced.

## Cells on eight frequencies, at a5d53f81

These simulated runs have the same districts at 12,000/h, with two switches on: a coordinator plans the cells over the air, and the coordinators use the stream log. No run broke a promise.

```sh
RIDGEMESH_STREAM_LOG=1 python benchmarks/time_breakdown.py --seeds 3201-3203 --load 12000 --frequencies 8 --plan-cells --field --command --duration 1800 --drain 300
```

| Seconds: p50 / p90 / p99 / last | 12,000/h, 17,947 messages | Limit |
| --- | --- | --- |
| On time, by seed | 99.3%, **98.0%**, 99.6% | |
| **Time to proof** | **25 / 51 / 122 / unproven** | **3.2 / 4.8 / 7.6 / 10** |
| Outbox | 4.0 / 17 / 73 / unproven | 0 |
| First hop | 0.6 / 3.4 / 26 / 1,616 | 0.6 / 0.7 / 1.5 / 1.5 |
| Relay hops, for 72% | 8.9 / 21 / 37 / 314 | 0.7 / 1.5 / 2.9 / 4.3 |
| Backbone and save | 0.2 / 0.2 / 1.8 / 225 | 0.2 |
| The proof on the backbone | 0.2 / 0.2 / 0.2 / 424 | 0.2 |
| The proof's hops before the last | 12 / 17 / 37 / 345 | 0.9 / 1.7 / 3.4 / 4.3 |
| The proof's last hop | 3.0 / 8.0 / 21 / 195 | 0.9 / 0.9 / 1.0 / 1.0 |
| **Percent of the time: up to p90 / slowest 1%** | | |
| Sending, with lost attempts | 15 / 1 | |
| Modem and backbone latency | 5 / 0 | |
| Waiting for a slot or poll, on an idle channel | **37** / 7 | |
| The same on a busy channel | 14 / 3 | |
| Waiting behind the node's other packets, or never sent | 23 / **60** | |
| Waiting to retry a lost hop | 5 / 7 | |
| Waiting for an end-to-end retry, or at another gateway | 0 / 20 | |
| **Percent of the busiest relay's time, by seed** | | |
| Its own payloads, proofs and headers | 39, 49, 36 | |
| Control; retries | 8, 8, 9; 6, 10, 5 | |
| Collisions | 1, 2, 1 | |
| Idle | 44, 28, 47 | |

Of 133 emergencies, 132 were on time. The backbone carried 20 kB for each message.
Collisions are nearly gone, and the busiest relay does useful work for four to six times as much of its time. The price is the typical message, at eight times its limit: it takes 3.5 hops instead of 2.7, and waits for its turn at each.
The tail is no longer a neighborhood but two senders. `handheld296` and `handheld588` of seed 3202, beside the busiest relay, hold 68% of the slowest 1%'s time, and all 10 unproven messages, which they never transmitted.
So the next gains are more slots for a handheld with a backlog, and shorter waits between a relay's visits to its parent, since even the busiest relays are idle for 28 to 47% of the time.

## Cells with adaptive periods, at cfeeb706

These simulated runs have the defaults: a learned plan, 20 coordinators and the full backbone load. Seeds 4301 to 4303 tuned nothing. No run broke a promise. Three seeds do not establish a capacity.

```sh
python benchmarks/time_breakdown.py --seeds 4301-4303 --load 14000 --frequencies 8 --field --command --duration 1200 --drain 130
```

| Seconds: p50 / p90 / p99 / last | 14,000/h, 14,044 messages | Limit |
| --- | --- | --- |
| On time, by seed | 99.65%, **98.96%**, 99.55% | |
| **Time to proof** | **26 / 55 / 106 / 269** | **3.2 / 4.7 / 6.8 / 10** |
| Outbox, until the first transmission | 5.6 / 26 / 64 / 171 | 0 |
| First hop | 0.6 / 1.7 / 24 / 191 | 0.6 / 0.7 / 1.5 / 1.5 |
| Relay hops, for 73% | 9.6 / 21 / 38 / 249 | 0.7 / 1.5 / 2.8 / 4.3 |
| Backbone and save; the proof on the backbone | 0.2 / 0.2 / 1.7 / 106; 0.2 / 0.2 / 0.2 / 141 | 0.2 each |
| The proof's hops before the last | 12 / 20 / 34 / 233 | 0.9 / 1.7 / 3.4 / 4.3 |
| The proof's last hop | 3.4 / 9.6 / 25 / 65 | 0.9 / 0.9 / 1.0 / 1.0 |
| **Percent of the time: up to p90 / slowest 1%** | | |
| Sending, with lost attempts; latency | 15 / 7; 5 / 1 | |
| Waiting for a slot or poll, on an idle channel; on a busy one | **34** / 17; 17 / 9 | |
| Waiting behind the node's other packets | 24 / **35** | |
| Waiting to retry a lost hop | 5 / 19 | |
| Waiting for an end-to-end retry, or at another gateway | 0 / 12 | |
| **Percent of the busiest gateway's time, by seed** | | |
| Payloads, proofs and headers | 44, 44, 49 | |
| Control; retries | 14, 12, 15; 5, 4, 4 | |
| Idle, which includes the modem's latency and empty slots | 34, 38, 31 | |

Messages still mostly wait for their turn. The last ones are spread over many handhelds now, and a quarter of them are exchanges with outsiders, which are 4% of all messages and need two round trips.
[The scheduler's entry](cell-scheduler.md) says what stands in the way.

## Cells with deadlines, at dda447b2

The same command ran on seeds 6301 to 6303, which tuned nothing, and no run broke a promise. The districts differ from those above, so the two tables are no comparison.

| Seconds: p50 / p90 / p99 / last | 14,000/h, 14,056 messages | Limit |
| --- | --- | --- |
| On time, by seed | **96.55%**, 99.49%, **98.72%** | |
| **Time to proof** | **29 / 68 / 140 / unproven** | **3.3 / 5.0 / 7.9 / 14** |
| Outbox, until the first transmission | 6.7 / 36 / 87 / 427 | 0 |
| First hop | 0.6 / 2.3 / 24 / 272 | 0.6 / 0.7 / 1.5 / 1.5 |
| Relay hops, for 74% | 11 / 23 / 47 / unproven | 0.7 / 1.8 / 3.0 / 5.9 |
| Backbone and save; the proof on the backbone | 0.2 / 0.2 / 1.7 / unproven; 0.2 / 0.2 / 0.2 / 447 | 0.2 each |
| The proof's hops before the last | 11 / 21 / 44 / unproven | 0.9 / 2.1 / 3.5 / 6.9 |
| The proof's last hop | 3.7 / 11 / 29 / 266 | 0.9 / 0.9 / 1.0 / 1.0 |
| **Percent of the time: up to p90 / slowest 1%** | | |
| Sending, with lost attempts; latency | 15 / 5; 4 / 1 | |
| Waiting for a slot or poll, on an idle channel; on a busy one | **35** / 19; 17 / 8 | |
| Waiting behind the node's other packets | 23 / **36** | |
| Waiting to retry a lost hop | 5 / 15 | |
| Waiting for an end-to-end retry, or at another gateway | 0 / 15 | |
| **Percent of the busiest gateway's time, by seed** | | |
| Payloads, proofs and headers | 48, 55, 47 | |
| Control; retries | 12, 13, 9; 10, 4, 3 | |
| Idle, which includes the modem's latency and empty slots | 27, 27, 38 | |

The slowest 1% spend 45% of their time in the outbox, take 5.1 hops against 3.8, and lose seven times as many attempts. Seven messages were unproven at the end.
A saturated radio has new packets on the air for half of its time, and [no single overhead exceeds 14%](cell-deadlines.md#where-a-saturated-radios-time-goes). That, and the uneven load of the trees, stands in the way.

## How the breakdown is measured

| Option | Result |
| --- | --- |
| Wrap the methods of the link layer, and read its queues and timers | The first tool did that. It names each timer, but follows neither outsiders' nor unproven messages, works only in the simulator, and breaks with each change to the radio. |
| Decrypt each packet to find its message | Rejected: an abbreviated envelope needs the recipient's state, and the testbed would follow every change of format. |
| Match packets to messages by their two ends and the time of arrival | Chosen. It reads only frames and uplinks. Totals are exact, and `tests/testbed/report/test_breakdown.py` plants one cause at a time and expects its name. |

On other seeds at 4,000/h, the first tool found 22% sending, 12% latency and 27% waiting for a retry's timeout up to p90. This one has 24%, 13% and 29%.

Two first versions were wrong. Preferring a packet that no other message had gave one proof a stale packet, and 145 s in the handheld; the latest arrival now prevails. And messages of the warm-up claimed no packets, so unproven ones took theirs.
At f39db8d0, the wait at a gateway that did not get a proof through also counts as the backbone's, which may explain its 14% of the slowest messages. Later commits report it as `other_gateway`.

# Routing in overloaded districts

**Problem.** Seeds 7002 and 7012 fail at 3,000 messages/h, and seed 303 just misses 99% at 4,000/h. The late messages are in one or two trees, so routing might leave capacity unused.

**Decision.** Routing stays as it is. Neither parents optimized offline nor any change to the costs gained more than the noise on new seeds. One more uplink repairs seeds 7002 and 7012 at 3,000/h.

**Method.** The product at 6ef5ee2 (d2eb693 for seeds 8101-8116) was simulated with `--field` for 1,200 measured seconds, with almost no backbone load and a stand-in for the BLS arithmetic.
Most runs omitted the incident log and the coordinators' health replication, and none checked the promises. Each figure is one run for each seed. A *ratio* is the geometric mean over seeds of the late
messages plus 5, against the unchanged product. A figure after "±" is a standard error. Two runs of one overloaded district can differ by a factor of 2.5.

## Bottleneck

The bottleneck is a receiver on a summit, in range of about ten relays, many of which are hidden from each other. *In range* is the summed airtime of the frames that reach it.

| Seed, messages/h | `roofline`, one packet a frame | Receiver | In range | Link into it | Frames decoded |
| --- | --- | --- | --- | --- | --- |
| 7002, 3,000 | 10,162/h | `gateway12` | 137% | from `relay32`, 13 dB | 18 of 103 |
| | | | | from its handhelds | 86 of 400 |
| 7012, 3,000 | 13,774/h | `relay02` | 122% | from its parent, 11 dB | 8 of 71 |
| 303, 4,000 | 13,339/h | `gateway06` | 52% | from `relay03`, 10 dB | 59 of 103 |

These links are strong. They lose to collisions, which another parent does not avoid: `relay02` estimated a reception of 29-35% for each of its six cheapest neighbors. The roofline assumes
an ideal schedule, and so does not predict the failures. Seed 303 has no collapse. Its `gateway06` carries 22% of the district's messages, and 9 of the 10 late ones.

| Messages/h | 2,000 | 2,500 | 3,000 | 4,000 | 3,000 with `--extra-uplinks 1` |
| --- | --- | --- | --- | --- | --- |
| Seed 7002, on time | 99.4% | 95.9% | 82.9% | 64.4% | 99.1% |
| Its overloaded cells: messages; proven by the end | 309; 309 | 382; 382 | 449; 446 | 608; 325 | |
| Seed 7012, on time | 99.7% | 98.4% | 88.8% | 86.7% | 99.7% |
| Its overloaded cells: messages; proven by the end | 109; 109 | 142; 142 | 168; 140 | 233; 144 | |

So seed 7012's branch saturates at its traffic of 2,500/h, and keeps that goodput. Seed 7002's area saturates near 3,000/h, and proves 27% fewer messages at 4,000/h. That count omits the backlog from the warm-up.
Another uplink hardly changes seed 303 at 4,000/h: 8 of 1,347 messages are late, against 10.

At the three busiest receivers of seeds 7002 and 7012, about a third of the airtime is preambles, headers and feedback. Packets that their next hop loses are 16-20%, and those that had already arrived are 18-21%.

## Parents

An offline search changed one parent at a time to minimize the squared retries of a message, in an analytic model of hidden senders and capture. It knew every link and the traffic. Its
result, a local optimum and no proven bound, was imposed on the product from 900 s on. It differed from the product's own choice at three of 28 relays in the median, and at none in seed 7002's overloaded area.

| Design | Ratio on the tuning seeds | Seeds 8101-8116 at 4,500/h: late, of 24,108 | Ratio |
| --- | --- | --- | --- |
| Unchanged | | 1,201 | |
| Parents from the offline search | 0.73 | 1,095 | 0.92 ± 0.10 |
| Fewer moves: a hysteresis of 40% of the cost, moves remembered for 600 s, a fifth of the cost of failures | 0.84 | 1,519 | 1.36 ± 0.19 |
| That hysteresis, but a gain of over 10% that lasts causes a move (CUSUM, 1e4631f) | not run | 1,219 | 0.94 ± 0.08 |

The search did help seed 7012 at 3,000/h, with 37 late messages against 111. There it took `relay01` off `relay02`, and onto a link of 5 dB. No cost function that was tried gained as much.

I took flapping for a cause, because one relay changed its parent five times in 20 minutes, and each move has its subtree report. Fewer moves won on the tuning seeds and lost on the new ones.
The tuning runs switched designs at 900 s, and the others at power-on, so a higher hysteresis may also have kept poor first parents.

These changes were tried on the tuning seeds alone: 6101, 6104, 6106, 7002, 7012 and 7108, and for the factorial also 6103, 7102, 7103 and 7109, at 3,000 to 4,400/h.

| Factorial of 149 runs, standard error about 0.07 | Ratio |
| --- | --- |
| Each relay link costs 2 more; 1 less | 1.23; 1.04 |
| Relays avoid links of moderate margin more | 1.14 |
| Relays weigh measured loss 2.5 times as much | 1.06 |
| Handhelds weigh their relay's path 1.5 times as much; their failures 3.3 times | 1.02; 0.94 |
| A former parent still sends its queued packets to a child that has moved | 1.00 |
| A relay under interference pages handhelds later | 1.06 |
| An update to the same relay repeats no message | 1.00 |
| A gateway acknowledges an overheard frame that has a handheld's update | 0.96 |
| Frames of 75 bytes to a relay under interference | 1.02 |

| Single changes on six seeds, standard error about 0.2 | Ratio |
| --- | --- |
| No voluntary move after 900 s | 0.81 |
| A relay's own interference adds to its link costs | 1.03 |
| A relay's backlog adds to its advertised cost | 1.11 |
| Handhelds weigh interference a third as much | 0.96 |
| The offline search also sets each relay's cost for handhelds | 1.23 |
| Gateways are full at 2,000 bytes, and relays at 1,500 | 0.91, with 6% more airtime |
| Handhelds treat a full relay as congestion level 2, not 5 | 0.90, with 4% more airtime |

This confirms the [frame-level model](contention-model.md#what-lost) in the product: no cost function has much to gain.

## The first minutes after a death

On a busy channel, beacon intervals are long, and so a dead relay is noticed late. Its handhelds try it for about 30 s each, up to seven minutes after the death. Its parent does not count
unacknowledged downward frames as misses, and sent it up to 66 frames in 430 s.

The prototype (0a82680) counts those misses, and pages an overdue relay at once. Neighbors that also miss the relay repeat the page, each copy counts as a miss, and a working relay refutes it with a beacon.
Every page joins the next frame, and idle handhelds spread their updates over 400 s. Both designs continued one state from just before the death, at 4,000/h.

| Late messages of the dead node's handhelds, sent 60-300 s after the death | Seeds | Messages | Unchanged | Prototype | Control airtime |
| --- | --- | --- | --- | --- | --- |
| `relay-death`, tuning | 401-416 | 257 | 96 | 87 | +20% |
| `gateway-death`, tuning | 401-408 | 389 | 178 | 160 | +11% |
| `relay-death` | 8201-8215 | 204 | 88 | 85 | +17% |
| `gateway-death` | 8201-8215 | 791 | 377 | 356 | +13% |

On the tuning seeds, the paging of relays alone gave 92 and 185, and the other two changes alone 96 and 191. On the new seeds, the gain is 2.4 ± 1.4 points. Without a fault, at 1,000/h,
control airtime rose by 10% (seeds 401-404), so the prototype was removed. Most late messages are in districts whose remaining relays cannot carry the dead node's traffic, and earlier detection does not help those.

## Boot loops

On seeds 401-404, the other nodes' control airtime includes 2-19 s of paged addresses, against 1-9 s without the loop, and more beacons and updates. Neither the prototype above nor sending to
a former child reduced the district's control airtime by over 1%. The target of 10% is still missed.

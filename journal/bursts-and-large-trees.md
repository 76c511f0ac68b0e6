# SOS bursts, one large tree, dense districts and boot loops

**Problem.** At 68ec197, four stability cases missed their targets: a burst of emergencies was slower than at routine priority, `single-gateway` had 90%
on time on plain TNCs, `dense` 98.7%, and `boot-loop` cost 19% more control airtime. An idle dense district used 6.9% of the channel.

**Method.** The whole product was simulated with a light backbone load, and every frame of a late message was read. Most SOS and `single-gateway` runs had two coordinators.
Each cell is one run for each seed. [Performance](../docs/performance.md#faults-and-stress) has the figures on other seeds.

## SOS bursts

My guess from the trace was the collisions between handhelds that wait for the same frame to end. The cause was the queue: all emergencies had one rank, so
a proof waited behind new messages, while routine proofs go first. The handhelds then repeated messages that had long arrived.

`sos-30`, as the mean over seeds of the median and the longest time to a proof:

| Design | Seeds | Median, s | Longest, s |
| --- | --- | --- | --- |
| Routine priority | 6001-6016 | 58 | 114 |
| Emergencies, before | | 85 | 168 |
| Handhelds' persistence 0.15 in a burst | | 94 | 151 |
| That, and a level of at least 2.5; a silence that grows with the frame; 0.8 s more silence | | 98; 105; 94 | 161; 163; 154 |
| **Emergency proofs before emergency messages**, alone | | 70 | 138 |
| That, and full relays refuse emergencies; no privilege for the first emergency | | 69; 66 | 143; 132 |
| That, and relays' gaps times 0.5; 1.5 | | 75; 68 | 152; 134 |
| Routine priority; proofs first | 6001-6024 | 62; 71 | 123; 133 |
| Proofs first, and a handheld's level of at least 2; 3.5 | | 68; 60 | 134; 122 |
| Proofs first, and a relay's level of at least 3 | | 78 | 143 |
| Proofs first, and **a level from the number of emergencies heard** | | 60 | 122 |

A fixed level of 3.5 made the last of 12 alerts 10 s slower. A factorial of 11 changes, with 480 runs, found one clear gain: the level from the count took 20-25% off `sos-30`.
Shorter gaps, shorter timeouts and a relay persistence of 1 lost or changed nothing. The last step, on seeds 6301-6348 (6301-6324 for 30 alerts):

| Longest time to a proof, s | `sos-12` | On plain TNCs | `sos-30` |
| --- | --- | --- | --- |
| Routine priority | 39.9 | 38.2 | 123 |
| The level rises from a count of 6 | 40.3 | 42.6 | 118 |
| **From 11** | 38.1 | 41.1 | 118 |
| **And a longer silence after a long emergency frame** | 39.1 | 37.6 | 118 |

**Bottleneck.** If every message is an emergency, priority has nothing to overtake. Twelve alerts then take as long as twelve routine messages, and one seed's
difference has a standard deviation of about 20 s. The sign of a median over a few seeds is chance.

## One gateway with 20 relays

Of 24 seeds on plain TNCs, six had 152 of the 168 late messages. In those, 300 first announces jammed the tree, expired in the relays, and were requested again
every 10 s for the whole run. Without signal reports, the collisions looked like weak links, so relays changed parents, and each change had a subtree list its handhelds twice.

| Design, on seeds 6017, 6029, 6030, 6036, 6038 and 6039 | Late, of 636 |
| --- | --- |
| Before | 152 |
| No announce for idle handhelds at all (a bound, not a design) | 19 |
| **No unasked announce beyond the first hop** | 70 |
| That, and **requests 1,000 s times the squared busy share apart** | 53 |
| That, **a hysteresis of a quarter of the path's cost**, and the changes to pages and nonces below | 22 |
| That, and paging by near relays, as in a dense district | 15 |

These seeds were selected for being bad, so a part of the first gain is chance. Seeds 6041-6052 then had 13 of 1,195 late.
Paging by near relays took 3% more airtime for a gain within the noise, so it stays limited to dense districts.

**Cost.** An earlier [longer window](announce-airtime.md) only moved the jam. Now the announces trickle, so an idle handheld in such a tree may have no hub path for hours.
That time is estimated from the pacing, and was not measured.

On the new seeds 7001-7015, plain TNCs had 95.2% on time, with 75% and 80% on seeds 7009 and 7014. Those two were not traced.

## Dense districts

Eight of 18 late messages were for a handheld that had walked out of its relay's range. Its first page came after 60-370 s, and rarely from a relay that it could hear.
Handhelds' retries also missed their next turn, so each took 24 s.

Relays that have heard the handheld now page it, a paged handheld counts two failures against its relay, its timeout fits one turn, and its backoff starts at the
fifth attempt. Together, these took seeds 6001-6004 on plain TNCs from 18 to 3 late of 987. They were not measured apart. Seeds 6005-6009 had 5 of 1,312.

| Idle airtime in the second half hour after power-on, seed 1, cumulative | Share |
| --- | --- |
| Before | 7.3% |
| Pages no longer keep beacons frequent, and expire | 7.4% |
| A new neighbor inherits the others' beacon interval | 6.5% |
| Beacons 26 s apart for each relay, not 20 s, which is longer than the health reports' interval | 5.6% |
| A handheld's page brings no beacon forward, and the periodic report joins the health report | 4.2% |

The surprise was the second change. A gateway's table holds 32 of the 39 neighbors. One that came back without a beacon got the initial interval of 100 s,
and so was probed every three minutes. Handhelds that had no parent after 1,800 s had kept an interval of 32 s from a relay's boot, and took that relay's silence for their own isolation.
The longer interval makes an idle handheld notice a failed relay 30% later.

## Boot loops

| Others' control airtime against a run without the loop, cumulative | Seed 6001 | Seed 6002 |
| --- | --- | --- |
| Before | 1.11 | 1.23 |
| One copy of the looping relay's nonce; no report when it comes or goes; pages do not keep beacons frequent | 1.12 | 1.20 |
| Addressed answers 600 s apart; a relay that has just booted is no sign of a move; fewer copies of a page | 1.04 | 1.18 |
| A page expires after 75 s instead | 1.01 | 1.17 |

**Bottleneck.** A page for one handheld appears in 150-180 beacons, in all adjacent trees. A looping relay on a route causes a few more pages, and those decide the ratio.
On the new seeds 7001-7008, the median is 1.14, so the limit of 1.1 is still missed.

## Cost in the default district

At 4,000/h on seeds 6001-6012, before the last step for bursts, late messages went from 1,382 to 1,227 of 23,784, which is within the noise. All airtime fell by 1.2%, and control airtime by 6%.

## Not tried

Omitting an unchanged advertisement, one-byte acknowledgements, and any change for the first minutes after a gateway's or relay's death.

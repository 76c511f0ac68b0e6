# Control traffic and emergencies on a busy channel

**Problem.** At 6476368 the median district had 1.2% late at 4,000/h, and 5% of the emergencies took over 60 s.

**Method.** That of [contention](contention.md), on the seeds 825-841 and 3001-3015. A ratio's noise is about 0.1, and the airtime's about 0.005.

## Every byte

Seven districts near their limit, with a preamble counted as 20 bytes, spent 375 bytes on a message:

| Class | Share |
| --- | --- |
| Preambles, headers and tags of frames with packets | 33% |
| Members' proofs | 28% |
| Members' messages | 14% |
| Outsiders' packets and lookups | 10% |
| Acknowledgements and indications, with their own frames | 8% |
| Beacons, with their own frames | 6% |
| Updates, reports and health | 1% |

The surprise was the beacons. 98% of them had a paging request, and one handheld was named in 406. Collisions make a relay report a handheld as
lost, every tree repeats the request, and a pending request kept every relay's beacons at their fast rate.

## Changes

| Change, cumulative | Ratio | Airtime | Emergencies over 60 s |
| --- | --- | --- | --- |
| None | 1.00 | 1.000 | 25 of 475 |
| On a busy channel, paging requests wait for a regular beacon | 0.81 | 0.955 | 21 of 475 |
| Gateways also pass frames with control packets; old acknowledgements expire; only the relay with the retained proof can acknowledge a request for it | 0.81 | 0.947 | 13 of 475 |
| A lone emergency travels without other packets, has a 3.5 s timeout and little attempt backoff, and its proof's last hop is sent twice. A handheld's routine timeout rises to 7.5 s under load. (The 23 quickest runs.) | 0.82 | 0.940 | 5 of 340 |

The three changes of the third row were not measured apart. They were measured with acknowledgements that expire after 25 s. That lost the copy in
a quiet relay's next beacon, and a wiped gateway then took 364 s to relearn a handheld, so the lifetime is 70 s.

The privileges of an emergency end when a node hears emergencies of a second handheld. With that limit at a third handheld, the last of 30 SOS
was proven in at most 211 s on 12 seeds, against 338 s on 15 before. That is still 15 s later than at routine priority, in the median.

## What lost or made no difference

| Idea | Where | Ratio |
| --- | --- | --- |
| A relay whose senders mostly retry gets a periodic receive window, in which its other neighbors keep silent. Nine settings; more relays with a window was always worse. | model | 0.99-1.73 |
| Every relay forwards a handheld's third attempt; its sixth | model | 1.12-1.41; 1.00 |
| Every relay that is no further from a gateway forwards a relay's third attempt; its second | model | 0.97; 1.06 |
| A relay omits a proof's last hop if the handheld hears its parent; also delays other last hops | model | 0.95; 0.94 |
| No advertisement in a relay's frames, at no loss of information | model | 0.91 |
| Every relay forwards a handheld's repeated emergency | product | 0.99 and 0.80 against 0.79; 8-10 emergencies over 60 s against 13 |
| A last-hop timeout of 25 s, not 13 s | product | 1.12 |
| A handheld is reported as lost after five failures, not three | product | 0.76 against 0.82; it slows the recovery after a move |
| Acknowledgements for a cell wait 5.5 s, with a 10 s timeout | product | 0.84 against 0.82 |
| Silences 0.25-0.45 s longer on `meshcore`, at 3,500/h | product | 1.03 against 1.04 |

I expected most from the receive windows, because the worst receivers decode only 37-47% of the frames for them, and traces show ten failures in a row
at 12 dB. Their neighbors are probably as congested themselves, so the silence only moves the backlog.

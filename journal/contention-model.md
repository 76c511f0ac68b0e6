# A frame-level model of contention

## Problem

The field capacity of 8669a8f is 2,000-2,500 messages/h. The collective needs 4,000, and the aim of this study was 6,000.
One simulated district takes minutes, which is too slow to compare many designs. `benchmarks/studies/contention/` models
frames, fading, collisions, acknowledgements and queues, and runs a district in a second.

**The model reaches about 4,200/h, up from 3,950/h. Nothing that a node can do from frames alone came near 6,000/h.**
With four more uplinks, the median district carries that load.

Unless a section says otherwise, every number here comes from the model and not from the product. The districts are
seeds 825-848 with `--field`, which also tuned it. A *ratio* compares geometric means of the late share over 48 to 144
runs. Its noise is about 0.04, so ratios from 0.92 to 1.08 show nothing.

## Earlier studies

These preceded the model's adoption, and were not repeated.

### Contention against the schedule, in the product

Joins, emergencies, dense districts, trees without an uplink and all supported modems contended anyway, and that
collapsed under load. A patch of 166 lines added congestion control. These are medians of the whole product, simulated once
on each of 15 districts that tuned neither.

| on time at messages/h | 1,000 | 2,000 | 2,500 | 3,000 | 3,500 | 4,000 | 4,000 with two more uplinks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8669a8f, schedule | 100% | 99.1% | 98.8% | 98.7% | 97.0% | 89% | 98.7% |
| patched contention | 99.6% | 99.6% | 99.1% | 98.5% | 96.6% | 81% | 98.8% |

At 3,500/h, the patch's median time to proof was 7 s instead of 24. It ended the collapse of a long chain, and raised plain
TNCs from 81% to 96% at 2,000/h. It was worse in overload, on static links at 4,000/h (83% against 95%), just after a move
(22% against 72%) and on plain TNCs at 1,000/h (98.7% against 99.2%). Bursts of SOS still collapsed. The last column and
some of these runs had a light backbone load. At 3,000/h the patch spent 3.6 s of airtime on a message: 0.9 on preambles,
0.85 on headers and acknowledgements, 0.9 on members' proofs, 0.4 on their messages and 0.3 on outsiders.

### The first model (c5a7a2b)

Set like the patch, the model gave 3,000/h where the patch gave 2,600/h on other districts, so **expect 15% less from the
product**. With all its mechanisms it gave just under 4,000/h, and about 5,100/h with two more uplinks. Each row removes one
of them at 4,000/h.

| mechanism | ratio without it |
| --- | --- |
| BLS proofs from coordinators, merged for each cell | 2.9 |
| Long timers for inquiries and senders' retries; a notice triggers the inquiry | 2.5 |
| Any gateway, and any node further along the route, takes a packet that it overhears | 1.9; 1.2 if only within a tree |
| A frame has one relay as next hop, or only handhelds | 1.7, **which was a bug**; see below |
| Delayed acknowledgements, sent three times; a retry when a frame of the next hop lacks one | 1.6 |
| Link costs that include interference | 1.6 |
| Headers 2-3 bytes shorter for each frame and each packet | 1.5 |
| Silence while an overheard frame's response is due | 1.2 |
| Half the beacons and reports | 1.2 |
| BLS proofs from handhelds; a 16-byte position | 1.15 each |
| A congestion level that scales all backoff | 1.0; 1.25 at 6,000/h |

Other designs did worse in similar models, where contention had 1.4% late at 4,000/h. One polled frame for each relay in a
cycle had 6.7%, and contention upward with booked frames downward had 2.3%. Slots, phases, holding proofs to merge them and a
separate downward relay gained nothing, and handhelds' power control gained 8%. A study of a scheduler that saw every queue
was too optimistic for that reason.

**Roofline.** With one packet a frame and no control traffic, the busiest set of conflicting links is full at 12,500/h in
the median district, and at 2,900/h in the worst of 24. Such a district needs another uplink, not another protocol.

## Where late messages come from

These figures are for 5,000/h, from the options `details`, `table` and `trace` of bc793ea.

- A message costs about 370 bytes of airtime. Preambles and frame headers are 37%, acknowledgements and notices 5%, and
  packets 58%. Retries are 29% of the whole.
- Late messages come from a few cells in each district, and half of them from cells one hop from a gateway.
- A relay at a hot spot hears other relays for 50-100% of the time, summed, and handhelds for 10-40%.

| frames to their next hop | received | hidden relay | hidden handheld | same slot or half duplex | noise |
| --- | --- | --- | --- | --- | --- |
| handheld to relay or gateway | 63% | 18% | 12% | 4% | 3% |
| relay or gateway to another | 70% | 13% | 8% | 5% | 3% |
| relay or gateway to handheld | 91% | 1% | 0% | 1% | 5% |

Traces of late messages show four causes.

1. **A link of 5-9 dB into a busy receiver.** It succeeds about one time in four, and an attempt takes 20 s. Slow packets
   wait for feedback, and only a fifth of the time in a queue.
2. **Outsiders' exchanges,** which cross the radio four times, twice in long frames.
3. **A handheld that has walked away** from its last known relay.
4. **A proof lost on its last hop,** together with its notices.

The last two give a floor of 0.1-0.2%. The silence after a frame protects little: responses were lost as often as other
frames. About 60% of the frames that destroyed them were already in a modem before the silence began.

Oracles, which no node can implement, bound the gains at 5,000/h.

| oracle | ratio |
| --- | --- |
| Senders sense the carrier at the receiver: handhelds, relays, both | 0.38, 0.30, 0.09 |
| Acknowledgements arrive at once and are never lost | 0.62 |
| No duplicate is sent: upward, downward, on the last hop | 0.90, 0.75, 0.90 |
| Gateways know each handheld's best relay | 0.88-0.92 |
| A proof that the handheld has overheard is not sent again | 0.92 |
| No delay in carrier sense (4,500/h) | 0.87 |

## Faults in the first model

- **Any acknowledgement of a frame cleared all of its packets,** also those for a next hop that had missed it. Frames with
  several next hops therefore lost packets, which was the 1.7 above. After the fix (012680d), the ratio is 1.06. The sign of
  the bug was that no district at all reached 99% with such frames.
- **A handheld knew whether it had a direct link to the recipient.** It must now have heard the recipient.
- **Relays merged and split aggregates at no cost,** although they lack the message ids. Only gateways merge now. The ratio
  is 0.99.

## What gained

| change | ratio | load |
| --- | --- | --- |
| Answers go before requests in every queue | 0.90 | 5,000 |
| A retry has no backoff if the next hop's frame is addressed to the sender | 0.93 | 5,000 |
| An evolution strategy over the parameters (`search.py`), together with these two and backoff by age | 0.61 | 5,000 |
| One copy of the acknowledgement for a handheld's frame | 0.96 | 5,000 |
| A busy relay adds its beacon every 120 s, not to a tenth of its frames | 0.95 | 5,000 |
| A second search, together with held proofs and mixed frames | 0.87 | 4,500 |
| A gateway passes an overheard frame to the gateway that it was for | 0.90 | 4,500 |

The searches doubled the gap after a relay's frame, lengthened the timers and capped the congestion level. The first one
mostly helped districts that were already overloaded, and hardly moved the capacity. Tune at the load where 1% is late.

| median late share at messages/h | 3,000 | 4,000 | 4,250 | 4,500 | 5,000 | 5,500 | 6,000 | 6,500 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first model | | 1.07% | | 2.4% | 4.6% | | 18.6% | |
| final model | 0.30% | 0.86% | 1.04% | 1.4% | 2.6% | | 9.1% | |
| with two more uplinks | | | | | 0.51% | 0.84% | 1.65% | |
| with four more uplinks | | | | | | | 0.69% | 1.29% |

The worst run of the final model had 11.8% late at 4,000/h, and 1.3% at 3,000/h.

Each row changes one thing in the final model at 4,500/h.

| change | ratio |
| --- | --- |
| Ed25519 proofs from coordinators; from handhelds | 2.8; 1.27 |
| No overhearing; only within a tree | 2.1; 1.44 |
| No direct frames between handhelds | 1.85 |
| Direct frames only to handhelds heard in the last 300 s; one direct attempt to any handheld, with no table | 1.37; 1.04 |
| Forwarding and answers do not count as acknowledgements | 1.74 |
| No retry when a frame of the next hop lacks the acknowledgement | 1.74 |
| One copy of each acknowledgement | 1.54 |
| Tree costs without measured reception | 1.35 |
| No silence | 1.19 |
| Frame headers 2 bytes longer | 1.15 |
| The first model's gaps | 1.14 |
| Queues in order of arrival | 1.12 |
| Backoff before every retry | 1.11 |
| A 45 s inquiry timer instead of notices | 1.11 |
| Handhelds ignore a relay's interference | 1.10 |
| Gateways do not pass frames | 1.08 |
| Trees ignore a gateway's load | 1.07 |
| No congestion control | 1.03; 1.17 at 7,000/h |
| No periodic reports from handhelds | 0.95 |
| Acknowledgements of one byte | 0.91 |
| No outsiders, who are 4% of the messages | 0.30 |

**One percent of airtime is worth about 6% of late messages.** Most of these rows follow that rule.

Four mechanisms each gained at most 8%, and were removed in 299a0ff. Their removal together gave 1.05, and 1.15 in a
second measurement after gateways had begun to pass frames, or 50-150 messages/h.

- A gateway held a cell's proofs for 9 s or more to merge them. This raised the median time to proof from 8 to 13 s.
- Last-hop packets joined a frame for a relay.
- A handheld's backoff shrank with the packet's age.
- A silent relay sent an extra frame for its notices.

## What lost

The commit bc793ea has all of these as options, except the last three, which are in 33e026d. They were measured from 4,300
to 5,000/h, each against the defaults of its time.

| idea | option | ratio |
| --- | --- | --- |
| **Channel access** | | |
| Persistence 1 for responses, and 0.25 for other frames | `response_persistence` | 1.01 |
| Responses without carrier sense; last hops without it | `response_no_sense`, `last_hop_no_sense` | 3.0; 1.8 |
| Responses ignore the silence | `response_ignores_silence` | 1.01 |
| The host suspends its modem during a silence; with a slow modem that leaves it time to | `suspend` | 1.01; 1.2-1.4 |
| Non-persistent CSMA, even if the host could withdraw a frame | `nonpersistent` | 1.35-2.2 |
| A gateway delays its response until waiting frames have passed | `response_delay_s` | 1.04-1.17 |
| Slots of 1.1 s; phases for relays and handhelds in cycles of 2 and 6 s | `cycle_s` | 1.3; 1.5, 2.2 |
| A relay's frame invites its handhelds | `invite` | 0.98-1.13 |
| Downward packets wait for a frame of the child | `poll_wait_s` | 0.97 |
| RTS and CTS after 2-4 failures, for relays; for handhelds | `rts_attempts` | 1.1-1.3; 1.05-1.2 |
| A node that is addressed keeps its gap, or a part of it | `reset_gap`, `response_gap_s` | 1.85; 1.2 |
| Relays follow their neighbors' congestion level | `area_gap_s`, `area_hold_s` | 1.03; 0.98 |
| **Retries and queues** | | |
| Shorter timeouts for old packets; shorter gaps | `timeout_age_s`, `gap_age_s` | 1.1-1.2; 1.7-1.8 |
| The same timeouts, with packets over 120 s old sent last | `late_age_s` | 0.98 |
| Jitter on timeouts; windows that grow with each attempt | `timeout_jitter`, `window_growth` | 0.98-1.05 |
| A request for the acknowledgement instead of a retry | `probe_s` | 1.05-1.24 |
| A relay that awaits an answer sends an empty frame | `prompt_s` | 1.06 |
| Earlier inquiries on weak links | `weak_inquiry_s` | 0.99-1.03 |
| Oldest first; last hops first; the fullest frame first | `queue_order`, `largest_first` | 0.98; 1.00; 0.97 |
| Back-pressure at 300 bytes of queue | `queue_max` | 1.16 |
| Shorter frames after failures | `shrink` | 1.04 |
| An outsider's packet in 1, 3 or 4 fragments | `fragments` | 1.08; 1.07; 1.05-1.17 |
| **Routing** | | |
| Costs that follow the neighbors' busy time or congestion level | `price_cost`, `level_cost` | 0.99-1.05 |
| Trees rebuilt every 300-400 s; convex costs; exact margins | `tree_period_s`, `etx_power` | 0.98-1.05 |
| Another parent after two failures; another gateway downward | `alt_up`, `alt_down` | 0.98; 1.01 |
| Any relay takes an overheard retry | `any_relay` | 0.99-1.04 |
| A separate downward relay; the gateway that heard the handheld answers | `down_select`, `direct_db` | 1.15; 1.14 |
| Only the first proof takes such a shortcut, from 3, 5 or 8 dB | `shortcut_db` | 1.29; 1.11; 1.00 |
| Earlier location updates | `update_db` | 0.98-1.03 |
| A relay waits in case the gateway has overheard the handheld | `parent_wait_s` | 1.01 |
| **Coding and aggregation** | | |
| One signature for several cells | `merge_cells` | 0.95 |
| Relays merge handhelds' proofs, as if they knew the ids | `merge_up` | 0.94 |
| Relays hold upward packets for 4 or 8 s | `hold_s` | 0.98; 1.24 |
| XOR of an upward and a downward packet, with decoding assumed to succeed | `xor_coding` | 0.95 |
| **In 33e026d** | | |
| Gateways pass overheard acknowledgements | `pass_feedback` | 0.96 |
| Another relay forwards an overheard retry unless it hears an acknowledgement | `standby_s` | 0.98 |
| An acknowledgement is omitted if the same frame implies it | `omit_implied_ack` | 0.97 |

Three guesses were wrong.

- **Trees seemed to be the cause,** because late messages cluster in a few cells. In eight districts, 11 sets of randomly
  perturbed link costs gave about the same late shares as the tuned ones (`tree_noise`). No cost function has much to gain.
- **Slow retries seemed to be the cause,** because slow packets mostly wait for timers. Every way of retrying sooner lost.
  The gaps and timeouts do more to control congestion than the congestion level does.
- **Frames that wait in a modem seemed harmful,** because they destroy responses. Preventing them lost more. They probably
  use the time between a frame and its response, which is otherwise idle. RTS and CTS did not protect much either: half of
  the requests got a CTS, and 68% of the frames that followed one arrived.

## Modems

| modem | capacity | notes |
| --- | --- | --- |
| the testbed's | 4,200/h | |
| `plain` | 3,700/h | The share of missed frames gives the margin. The frame's end is estimated, and each received frame postpones it. |
| `meshcore` | 3,550/h | LoRa needs 20% more airtime. A search found no better parameters. Its short latency alone gives a ratio of 0.91. |
| `rnode` | 2,000/h | With `handheld_timeout_s=10 ack_age_s=4 payload_max=240`, a ratio of 0.81. Silence has no effect. |

On an RNode, an estimate of the frame's end that is 0.8 s earlier gave 0.91, and one that is 1.3 s later 1.26. A search
gave 0.83, mostly with shorter acknowledgement delays and relay timeouts, and twice the weight on measured reception. An
RNode has 0.4% late even at 1,000/h, and the cause was not found.

The figure for `plain` is the least certain. Handhelds still know the margin of a teammate that they have heard, and
they count a missed frame at once, not at the next sequence number.

## What might still gain

A proof's share costs 19 bytes because relays do not know the message id. If the signed id were a hash of the sealed
envelope, a relay could compute it from the message that it forwarded, and a share would take 4 bytes until the last hop.
That gave 0.82-0.88 (`relay_share=4`). With merging at relays and proofs held for 20 s it gave 0.69, or about 300 messages/h,
at a median time to proof of 15 s. It changes what is signed, and was not built.

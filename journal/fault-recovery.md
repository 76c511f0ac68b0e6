# Liveness under faults

**Problem.** The random fault schedules showed no violation, but a system that delivers nothing also keeps P1 and P2.
`tests/support/connectivity.py` computes from the scenario how long each message stayed pending while a path existed.
All figures are simulated, with CSMA.

## Congestion collapse of relay chains

Seeds 1-60, 40 sends each, 2,377 messages. Each row after the second adds one change to the second.

| Change | p95 of that time | Over 600 s |
| --- | --- | --- |
| None | 530 s | 96 |
| **Accept a fragment report for any unanswered round**, with the first three fixes below | 427 s | 78 |
| Timeout of a message grows by 1.5 for each retry | 433 s | 71 |
| Sample the proof time after any number of timeouts | 426 s | 73 |
| Duplicate proofs raise the timeout, up to 300 s | 424 s | 68 |
| Frequent contact does not end the backoff | 427 s | 80 |
| Neighbors stagger their acknowledgements of one frame | 395 s | 56 |
| The same, and link backoff capped at 12 s instead of 48 s | 342 s | 44 |

The wrong guess was that end-to-end retries caused the collapse: four ways to slow them gained nothing, and none was
kept. The limit is the link: hidden neighbors acknowledge one frame at the same instant, and long backoffs idle the
channel. The last two rows were experiments for the channel access design. Liveness is asserted with 12 sends a
schedule, where routing faults are not hidden by congestion.

## Faults found

Times are the median and maximum of 30 seeds. "After" includes all the fixes; they were not measured apart.

| Fault | Fix | Before | After |
| --- | --- | --- | --- |
| A first message overtakes its announce, and the proof has no path | Repeat it to the coordinator after the announce, from spare room in the hold queue. Holding it instead would delay an SOS. | 48 s, 54 s | 9 s, 11 s |
| A packet under 10 s old can be replayed after a restart | The challenge limits its age to the gateway's uptime. Stamps needed 50 ms ticks, as catch-up starts within 2 s. | 1 replay | 0 |
| An idle handheld waits for a mass power-on that is not happening | Start at 1/12 of the delay; a young mesh time or overheard joins restore it | Delay of 80-800 s | 7-67 s |
| A handheld misses three solicited beacons, each of which doubled the beacon interval | Solicited beacons do not double it | 26 s, 138 s | 22 s, 58 s |
| A relay advertises a dead gateway for 11 failures | Five failures, with solicitations after the second. Without those, 20% loss broke working chains. | Failover 92 s, 141 s | 84 s, 91 s |
| An idle handheld that moved waits 330-420 s to probe | An unknown relay's clear beacon cuts that to 40% | 392 s, 539 s | 233 s, 252 s |
| Junk for a powered-off handheld is sent ten times | Cancel retransmissions beyond 3% | 6.8% of airtime | 3.9% |
| 20 handhelds drain their outboxes within 20 s | Spread over 15% of the wait, up to 180 s | 6.1 transmissions a message | At most 3 |
| A detach notice follows the new route, which leaves a loop after a tree reversal | Send it to the old next hop | Unreachable until it sends | On time |
| A gateway in a boot loop takes moved paths back; a looping relay attracts children | No tunnel restoration from the third short boot; flap damping | Over 120 s | On time |
| A backlogged sender starves hidden neighbors | Pause after a proof 25% slower than the flow's fastest. An unconditional pause also slowed an idle channel. | Over 120 s | On time |

A late packet through the old gateway needed no fix: with the real radio, the detach notice makes the handheld attach
again.

## Admitted replies that are not transmitted

Congested districts had shown "dropped a reply". Three default districts with faults (seeds 1 and 2 at 1,000
messages/h, seed 3 at 4,000) were run with each gateway's verdict recorded beside the checker's. Of 5,947 replies, 543
were not on the air within 120 s. All had passed the whitelist: 542 had entered the radio queue and one met a full
queue. So most are link backoff, not admission. One real drop appeared in 1,000
schedules (seed 460): a repeated proof merged with a queued copy that had used its last attempt, and both were
discarded. A merge now leaves at least one attempt.

## Room for the radio

| Option for remote rows | Bytes freed |
| --- | --- |
| 16-byte rows and a small table of pending requests; not built, as 2,000 requests could no longer be pending | Under 2,008 |
| **Bit-packed values in all tables; the requester is read from the journal** | 3,190 |

## A message that arrives during a reconnection

On real processes, three hub failures in a row delayed two-way contact by 46 s, 80 s and over 120 s, although the
gateway was online again after 5 s each time. It acknowledged and dropped the message that arrived meanwhile. The
handheld waited a full timeout and took that for queueing delay, so its timeout grew from 35 s to 65 s and beyond.
Ignoring such samples is not enough at a handheld: in one of four observed outages its status never showed the loss
of the uplink. The gateway now keeps a message for a coordinator among its 30 s copies, and repeats it after the
handheld's announce, which costs no state or airtime. In simulation, each of three such messages is now proven
in 10-13 s. Other messages still wait for their timeout, but one that first waited for a route no longer lengthens it.

## The tail of the fault schedules

Five of the 1,000 schedules with 12 sends left a message pending for over 900 s with a path. The guess was a lost
detach notice. All five were in fact long texts from an outsider, and the next slowest had other causes.

| Cause | Seeds | Fix |
| --- | --- | --- |
| The limit on junk retransmissions removed a fragment as it was sent. That ended the wait for its acknowledgement, so the next fragment collided with the forwarded one, even on lossless links. | 132, 450; the limit also acted in 194, 642, 665, 796 | Mark the attempt as the last. A proof restores the allowance. |
| A lost acknowledgement cost a whole retransmission, which collapsed lossy chains | 105, 141, 194 | Repeat it in the next frames |
| A handheld discarded an outsider's message because the key took over 120 s | 1213 | Keep it until its room is needed |
| A relay made ten attempts for each packet to a handheld that had left | 132, 1116 | Drop them all after three, once the route is detached |
| Emergency retries had a timer each, so two hidden senders collided for a minute | Failover test | They share a frame |

Each row below adds one change to the first fix. The sample is the 30 slowest seeds, with 358 messages.

| Change | Mean time with a path | Over 450 s |
| --- | --- | --- |
| None | 129 s | 24 |
| An overheard forwarding counts as an acknowledgement | 96 s | 12 |
| **Acknowledgements are repeated** | 89 s | 7 |
| Both | 87 s | 3 |
| A sender's silence follows its frame's size | 114 s | 16 |

With repeated acknowledgements, on 60 new seeds with 20% loss and long chains, the mean was 64 s. Overheard forwarding
gave 63 s, a halved backoff cap 65 s and a wider backoff spread 62 s; none was kept. Detecting a move from any frame
instead of a beacon left p99 at 211 s on seeds 1-200. A larger retry allowance (16 s) gave junk 5.5% of the airtime.
Refusing admission while that allowance was exhausted restored the bound, but refused outsiders' real messages.

With all fixes, and the routing changes made meanwhile, p99 of the 1,000 schedules fell from 293 s to 227 s and the
maximum from expiry at 1,000 s to 550 s. The default district with faults has little margin on seed 2: two nearby
commits gave 93.9% and 95.4% on time, against the required 95%. The cause is not isolated.

## Lost detach notices

A late packet on an old branch makes the new branch detach the handheld. If the notice was lost, an idle handheld was
unreachable until its lease renewal, up to two hours later.

| Option | Cost of each real move, whose notice nobody acknowledges |
| --- | --- |
| Retry the notice for ten minutes; not built | A frame for each attempt |
| Search after a failed delivery; not built | None, but a flood for each message to a powered-off handheld |
| **Repeat it with the next eight beacons** | At most 48 bytes, and no frame |

All four cases of `test_false_report_is_corrected_when_the_detach_notice_is_lost` exceeded 600 s before the change.

A proof is no claim, but the radio relearns a route from it and cancels the pending notice. The gateway's entry and its
route then disagreed until the lease renewal. After a real move, the route captured messages from the old valley; after
a false one, the handheld was never told. The gateway now removes that route at its next sweep. Removing it at once
would discard an ATTACH in the same frame. Both tests timed out before the change.

Notices could still be evicted, missed eight times, or cancelled by a packet that turned within the tree. Keeping them all
needs state for each move, and a new boot id would make every child attach again. A Bloom filter of the remaining routes
needs no state, and never detaches an attached handheld. Eleven of the twelve cases in `test_lost_notices.py` failed
before it. Together with the emergency backoff below and the renewal of merged retries, the mean on-time share at
4,000/h with faults went from 78.7% to 77.9% (seeds 11-15, one run each).

## Slow emergency failover

Over 150 seeds each, two-way contact exceeded 120 s once after a crash (seed 3, 144 s) and once after an uplink outage
(seed 92, 128 s).

- In seed 92, a relay took the new gateway's announce request for a duplicate of the old one's, which cost 26 s.
  Requests now carry the gateway's index, and the maximum after an outage is 113 s.
- In both, two relays that are hidden from each other collided for up to a minute. An emergency's backoff varies by
  2.1 s and does not grow, while their frames take 1.5-2 s each.

| Backoff window of emergencies | Median, maximum after a crash | After an outage |
| --- | --- | --- |
| Constant | 57 s, 144 s | 59 s, 113 s |
| Doubled after the second attempt | 58 s, 102 s | 60 s, 98 s |
| **Doubled after the third** | 58 s, 83 s | 59 s, 97 s |
| Doubled after the second and the fourth | 58 s, 110 s | 60 s, 98 s |

On 300 new seeds for each fault, the chosen row exceeded 120 s once and the constant window twice, so the gain is small.

## Two tests that were wrong

- The checker reported a dropped reply in schedules 522 and 808. Every copy of the entry was lost, and the checker took
  a frame received just after the restart as a new mention. The gateway had no timebase yet, and must treat such a frame
  as a recording. A frame now confirms a route only after the gateway has sent or received a beacon with a nonce.
- The gateway rig forbade removing the route of a handheld in range. In seeds 37 and 116 a handheld moved while its
  announce was in transit to the old gateway, which no gateway can tell from a move back. The rig now allows that one
  case and attaches the handheld again, as the radio does.

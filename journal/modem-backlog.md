# Replies that a gateway admits but cannot transmit

**Method.** One simulated run for each figure, with `--field`, 30 measured minutes, a light backbone load and a stand-in for the BLS
arithmetic. The seeds were chosen because they fail. They are chaotic, and other radio changes landed between the tables.

## Causes

| P5 report | Cause | Change |
| --- | --- | --- |
| `rnode`, seed 3012; `plain` after an overload, seeds 3004 and 3007 | Collided frames block the modem but never reach the host, which kept writing. A TNC drops the ninth frame. | Under congestion, the wait doubles with each frame that no acknowledgement has confirmed. |
| `rnode`, seed 3012, after that | Neighbors kept the gateway from transmitting a packet for 146 s. | RNodes have a lower target for the share of retries. |
| `meshcore`, 10% duty cycle, seed 3005 | Each merge reset a waiting proof's age, and retries ranked with it. | A merge keeps the age. Overdue packets go first. A backlog of over 160 s at the duty cycle defers coordinators. |
| `rnode`, `--faults`, seed 3005 | The frame was in the modem when the gateway lost its power. The checker looked for a crash only until the packet left the node's queue. | The checker applies its existing bound on the modem's delay there too. |

## Options on an RNode

Late messages at 2,000/h, with P5 reports in parentheses:

| Design | 838 | 3001 | 3012 |
| --- | --- | --- | --- |
| Before | 24.5% | 6.3% | 47.0% (39) |
| The model gives READY, which the firmware does not | 24.9% | | 33.8% |
| Flow control by acknowledgements; all rows below have it | 21.2% | 8.7% | 34.1% (6) |
| Longer acknowledgement timers | 22.9% | 13.0% | 36.5% (10) |
| Those, and no resent proof for a duplicate that crossed it | 21.6% | 7.4% | 16.8% |
| Those, three frames for each channel access, and shorter silences | 30.1% (2) | 30.4% (15) | 35.2% (2) |
| Longer timers, frames of 220 bytes and half the gaps | 30.0% (2) | | 40.4% (13) |
| A retry share of 0.33, not 0.44 | 20.2% | 6.0% | 22.8% |
| That, and gaps that grow with the level | 19.7% | 7.0% | 20.2% |
| Those, and no early answer above level 3 | 22.0% | 13.0% | 22.7% |

My guess was that the missing READY caused the collapse, and that bursts would relieve a starved gateway. Both were wrong: the channel is
full, and whatever makes a relay more aggressive starves its neighbors. The rule for crossed proofs changed nothing alone on eight small
districts. At 2,500/h on the seeds 838, 842, 843 and 3012, a share of 0.24 was as late as 0.33 (median 27.5% against 27.9%), and routers wrote
31 frames instead of 118 to a modem that held four or more. It was adopted.

## A cell that acknowledges nothing

A proof's last hop has no acknowledgement, so the first version stalled a gateway whose handhelds only send. Of a burst of 120 texts from 40
handhelds, 43 were proven on `rnode` and 83 on `plain`, against all without flow control. A limit of 4 s after frames that request no
acknowledgement gave 117 and 120, but overflowed a TNC in a cell of 150. That limit now doubles with each unconfirmed frame that requests
one, and all are proven. With 8 or 10 s in place of 4, the cell of 150 overflowed again: the mechanism makes an overflow rarer, not impossible.

The next sections replace this mechanism. It left seed 842 on `rnode` at 2,500/h with 8 reports, and a TNC overflowed in a cell of 150.

## A sliding window

Traces of single gateways showed that the doubling wait failed in both directions:

- **Seed 842.** The gateway's recipients were out of reach, so nothing was confirmed. It waited 40 s after each frame, plus the airtime of
  everything that it heard meanwhile. Every other frame was a roster update, so 133 s passed between two packets while its modem was empty.
- **The cell of 150.** The wait depended on the congestion level, which comes from decoded frames. When all handhelds were released at
  once, the gateway decoded almost nothing, its level stayed at 0, and it wrote to a modem that was blocked for 42 s.

A node cannot tell a blocked modem from a silent neighborhood, so no rule both bounds the backlog on every channel and keeps transmitting.
The window bounds it on every channel that blocks a frame for less than 90 s. To keep a cell of proofs from reaching that limit, a relay
asks its handhelds for an acknowledgement. The request is the frame id 0, which older nodes ignore.

Late messages on `plain` at 3,000/h, out of about 1,450, and the cell of 150 at 4,000/h:

| Span that n unconfirmed frames need | 6001 | 6003 | 6004 | 6006 | Frames that the cell's TNC dropped |
| --- | --- | --- | --- | --- | --- |
| The doubling wait | 13 | 19 | 18 | 6 | 9, 8 and 0 on three seeds |
| No limit | 16 | 10 | 18 | 10 | |
| Grows with the square of n | 19 | 29 | 23 | 7 | none on three |
| With the fourth power, and a later request | 14 | 23 | 16 | 7 | none on six |
| That, and the square under congestion, up to 300 s except at a gateway (adopted, with less control traffic) | 11 | 16 | 16 | | none on eight |

The square cost capacity, because it delayed frames that had long left. The fourth power alone was too lenient for RNodes, as the next table shows.

## A gateway that its neighbors starve

Seed 842 on `rnode` at 2,500/h. From the fourth row on, other changes had reduced the control traffic.

| Design | Late | P5 reports | Longest wait in a gateway's modem |
| --- | --- | --- | --- |
| The doubling wait | 32% | 8 | 51 s |
| Square window | 36% | 0 | 84 s |
| Fourth power | 45% | 4 | 194 s |
| Fourth power, and the square under congestion | 26% | 0 | 28 s |
| That, and 300 s for relays and handhelds | 20% | 0 | 30 s |
| 90 s for all, and levels up to 6.5 | 14% | 0 | 25 s |
| 300 s and 6.5 | 13% | 0 | 25 s |
| Those, frames of 210 bytes, and emergencies at most at level 5 (adopted) | 15% | 0 | 26 s |
| The same with the full backbone load, which only changes random draws | 36% | 0 | 134 s |

The last row shows how chaotic this district is, so the gain of the higher level is less certain than the table suggests.

Options for the median district at 2,000/h, each alone on the square window. The figures are geometric means of the messages later than
120 s and 60 s, out of about 1,000, on the seeds 6001, 6003, 6004, 6006 and 6007.

| Option | 120 s | 60 s | Decision |
| --- | --- | --- | --- |
| None | 10.4 | 57 | |
| A retry share of 0.36, not 0.24 | 8.5 | 49 | Rejected: with shorter silences, seed 6003 collapsed in three of five variants. |
| Silences 1.3 s longer | 20.7 | 107 | Rejected. |
| Silences 1.1 s shorter | 8.3 | 51 | Rejected: with shorter silences and longer frames, seed 6003 collapsed. |
| Gaps of 1 and 3 s, not 2.9 and 6 s | 10.7 | 62 | No gain. |
| Frames of 210 bytes, not 140 | 6.3 | 50 | Adopted. On the final design it gave 17, 8, 5 and 13 late messages against 37, 18, 4 and 20. |

On top of the first and third option, shorter acknowledgement timers, a proof timeout of 40 s, a longer feedback delay and longer gaps gained nothing.
A collapse began at power-on: 170 handhelds offered over 100% of the airtime at one gateway, whose modem then waited up to 490 s.
Handheld backoffs of up to 300 s, with 480 s for solicitations, did not end it (37% late, against 48%).

## A duty cycle of 1%

A gateway then has 31 s of airtime an hour, or one frame in 100 to 230 s. The district is dead either way, with 95% late. But the reports
came from the product, which admitted replies that it could not send. Seed 864 on `meshcore` at 1,000/h:

| Change, each on top of the previous ones | P5 reports |
| --- | --- |
| None | 26 |
| A packet that has waited 120 s delays roster updates, and shares a frame with others that need an answer. | 15 |
| Other gateways' packets are deferred too, outsiders' data is refused, upward admission shrinks with the duty cycle, and probes go last. | 1 |
| One limit for all replies, path responses too, which counts frame overhead but no probes | 0 |

Seed 7001 then had 4 reports from another cause. Acknowledgements and a beacon left no room for a proof of 106 bytes, and spent the credit
that a longer frame needed. They now yield to a starved packet.

The checker's `congested` needed 1,500 queued bytes, which take 20 minutes at 1%. It now also accepts what the duty cycle allows in 120 s.
That some refusal is unavoidable is physical: one outsider's retries offered 1.4 bytes/s against a limit of 1.1. The threshold is a policy, because
a reply could wait longer. It still needs the logged refusal of that very packet, and two planted faults test it.

## The excuse for a power loss

`gateway_down` held for any reply that had left the node's queue before a crash, until the channel had been idle for 15 s or the gateway had
sent 8 frames. On a busy channel that is minutes, and it covered replies that had never reached the modem. The medium now reports
the frames that a power loss discards, and only their contents are excused.

## Roster updates in the window

The window first counted the frames of a roster update, which nothing acknowledges. Two real processes on plain TNCs then exchanged 8 frames in 90 s, and a revoked handheld
did not learn of five changes within 120 s in 17 of 17 runs of `test_changes_spread_between_real_processes`. An update message for a node now confirms its oldest update frame.
Confirming the newest would be wrong after a repeated request, and exempting these frames would let a blocked TNC overflow.
At 2,000/h, that district has 42% late, against 39% before the window, in one run each.

On the untuned seeds 7001-7015, the median district has 99.06% on time on `rnode` at 2,000/h, and 98.9% on `plain` at 3,000/h. The earlier code had 98.9% and
99.04% on the seeds 4001-4015. Both differences are within the noise of a set of seeds, and the earlier code was not run on this set.

## Deferral around an RNode gateway

Seed 7002 still had 3 reports at 4,000/h and 18 at 8,000/h, with waits of up to 284 and 365 s in a gateway's modem. Two feedback loops caused that:

- About 120 neighbors offered twice the channel's airtime at the gateway. Half came from handhelds, mostly as retries and solicitations, although they were near the highest level.
  The window let each send 8 unconfirmed frames in 300 s for ever.
- A starved modem sends its queue as one burst. The next frame is written during or just after it, and so draws 17 to 60 idle slots, where a handheld draws 2 to 15.

Each row is one run of seed 7002 at 8,000/h. The last column has the late messages at 2,000/h, where the seeds 6003 and 6006 had 1.2% and 1.1% before.

| Design | P5 reports | Longest wait | Waits over 30 s | Cost at 2,000/h |
| --- | --- | --- | --- | --- |
| Before | 18 | 365 s | 330 | |
| From level 4, relays and handhelds write nothing in 12 s of every 40 s of mesh time | 13 | 461 s | 211 | |
| 24 s of every 60 s, from level 2 | 0 | 96 s | 120 | not measured |
| Handhelds' unconfirmed frames span up to 4,000 s, but acknowledgements are exempt | 1 | 154 s | 186 | |
| Handhelds' and relays' span up to 3,000 s from their own level 3, with only emergencies exempt | 0 | 58 s | 46 | 4.4% on 6006, where a relay was silent for 595 s |
| That for handhelds alone | 0 | 114 s | 134 | 1.3% on 6006 |
| Relays follow a gateway's level, with no free frame and a delay of at most 40 s | 0 | 95 s | 43 | 0.3% and 1.3% |
| That, and the gateway writes three frames together every 32 s, to draw fewer slots | 0 | 82 s | 28 | 0.5% and 1.3% |
| Without those batches, and all defer from level 2 | 0 | 54 s | 15 | 6.5% on 6003 |
| Handhelds from level 2, and relays from 4 | 0 | 53 s | 22 | 1.5% on 6003 |
| That, and a gateway with three unconfirmed frames raises its level by 1 a frame | 0 | 52 s | 6 | 18% on 6003 |
| Those raises from a token bucket | 0 | 74 s | 18 | 1.3% on 6003 |
| Those raises only while it misses 40% of its strong neighbors' frames (adopted) | 0 | 52 s | 10 | 1.1% on 6003 |

I expected most from the quiet periods, because they do not depend on the number of neighbors. Probably the neighbors' own backlogs fill them.
I also removed the raises once as needless. The original case, at 4,000/h with the full backbone load, then had 2 reports: the gateway's frames waited 30 to 60 s
while its level stayed below 5, and then 126 s. Unconditional raises locked seed 6003 near level 6.5 on a half-idle channel, because deferred acknowledgements look like starvation.

The adopted design had no report in 14 runs on `rnode` at 3,000 to 8,000/h (seeds 842, 6003, 7002, 7009 and 7012-7015, one with `--faults`), nor in two each on `plain` and `meshcore` at 8,000/h.
In the original case, the longest wait is 52 s, and 1,268 of 2,030 messages are proven instead of 1,109. A cell of 250 hidden handhelds at 8,000/h has no report instead of 11.
At 2,000/h, the median of the seeds 7001-7012 has 0.75% late, against 0.99% before. That is within the noise, and an unrelated change for emergencies lies between the two.

**This is no bound.** The host cannot make the firmware transmit. Seed 7012 at 8,000/h had a wait of 100 s, and reports have occurred from 126 s on.
The cell of 250 still has a gap of 170 s between its gateway's frames at power-on, before any traffic.

## The resulting limits

| Unconfirmed frames | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Age of the oldest before the next is written, at 1 kbit/s | 0.1 s | 1 s | 6 s | 18 s | 43 s | 90 s |
| The same at a gateway, from congestion level 4 | 2.5 s | 10 s | 23 s | 40 s | 63 s | 90 s |
| The same at a relay or handheld, from congestion level 4 | 8 s | 33 s | 75 s | 133 s | 208 s | 300 s |

The node flushes a TNC before those 90 s end, so its queue of 8 frames does not overflow. That was tested only on the modem model. A gateway that gets no answer still sends 8 frames in that time.
Under congestion the other nodes wait longer, which leaves the channel to the gateway's replies. An emergency follows the first row at any level.
Proofs and beacons get no acknowledgement, so a relay that nears a limit asks its handhelds for one. They add it to frames that they send anyway.
The frames of a roster update get none either, so each request or response for a node confirms its oldest one.

An RNode needs seconds of idle channel before it transmits, so busy neighbors can starve it. A district with RNodes therefore backs off earlier,
up to congestion level 6.5 for routine packets, and joins up to 210 bytes of packets in a frame instead of 140.
Its handhelds and relays also defer all routine frames, acknowledgements included, while earlier ones are unconfirmed:

| Node | Defers from | Age of the oldest unconfirmed frame before the next is written | Longest delay |
| --- | --- | --- | --- |
| Handheld | its own congestion level 2 | 8 s with three frames, 33 s with four, 75 s with five | 600 s |
| Relay | level 4 of a gateway in range, or that gateway's full queue | 8 s with one frame, 33 s with two, 75 s with three | 40 s |

These ages grow tenfold over the next 1.3 levels. A confirmation or a lower level shortens the delay at once, and an emergency is not deferred.
A gateway at level 2.5 or more that misses 40% of its strong neighbors' frames adds one level with each frame, while three others of the last 60 s are unconfirmed.

# Admission control under contention

**Problem.** More offered load lowered the goodput. With 300 handhelds around one gateway, 9% of their messages were on time at 4,000/h, and one of two seeds had 25% at 2,000/h.
A dense district fell from 1,700 to 750 proofs an hour. [The dropped replies](bugs/modem-overflow.md) have their own entry.

**Method.** Everything is simulated, on one frequency, with fading and the default modem unless stated. Each figure is one run, and two runs of one design differ by about 10%.
The options were tried on seeds 1101 and 1102, in districts that take one or two CPU minutes:

| District | Nodes | Goodput at its peak, before |
| --- | --- | --- |
| Cell | A gateway and 150 handhelds, which hear only their team of six | 1,160/h |
| Crowd | The 300 handhelds of the hard case, with the relays that hear 20 of them | not measured |
| Tree | A gateway, three relays and 120 handhelds | 1,130/h |
| Dense | 22 relays with 200 handhelds, or 40 with 240 | about 1,500/h |

## Where the busiest radio's time goes

The cell at d6b62f8c, in percent of five minutes. *Offered* is the sum of the airtimes that reach the gateway, so it can exceed 100.

| Load | Proofs an hour | Transmits | Receives | Collision | Idle | Offered: messages, proofs, other | Congestion level |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,100/h | 1,260 | 23 | 21 | 17 | 39 | 24, 9, 18 | 2.5 |
| 1,600/h | 910 | 20 | 18 | 30 | 32 | 47, 33, 23 | 4.8 |
| 3,000/h | 760 | 18 | 14 | 41 | 27 | 104, 28, 53 | 1.0 |

Hidden senders are pure ALOHA, whose goodput is highest at an offered load near 50%. Four things kept the cell from that point:

- **The backoff ends at 37 s.** 150 backlogged senders need about 300 s.
- **The signal fails when it is needed.** The level follows the retries among the decoded frames. Under capture those are mostly strong senders' first attempts and protected proofs, so it fell to 1.0.
- **Releases are synchronized.** A full gateway holds all messages, and then releases them together. A silence collects 2.5 s of frames, and releases them within 0.7 s.
- **An SOS lost its short timers** whenever another had been heard in the last few minutes.

## Options

Proofs an hour and SOS shown within 120 s, in the cell. Each row includes the adopted ones above it.

| Option | At 1,600/h | At 3,000/h | SOS, of 20, at 3,000/h | Decision |
| --- | --- | --- | --- | --- |
| None | 990 | 790 | 16 | |
| An admission level from the relay's access delay, and short emergency timers in an overload | 1,110 | 1,000 | 20 | Adopted |
| That, with a level that may fall while the relay is full | | 860 | 20 | Rejected: the channel is quiet then, and each release collapsed it. |
| Frames that follow a reception are no samples, and the gain is doubled | 1,200 | 1,110 | 19 | Adopted |
| Handhelds spread the frames that a silence held back | 1,230 | 1,180 | 20 | Adopted. It also ended the storm of first announces: 9% offered, not 61%. |
| A target delay of 0.15 s, not 0.25 s | | 1,200 | 20 | Rejected: the crowd fell from 1,600 to 1,370. |
| Without READY, a level from the share of retries: plain TNC | | 1,000, from 710 | 17, from 16 | Adopted |
| The same on an RNode | | 640, from 540 | 20, from 14 | Adopted |

The short emergency timers by themselves took the tree at 5,000/h from 15 to 20 SOS, because its gateway never advertised a level. Keeping them until a dozen emergencies were heard
failed the test of 30 SOS in a minute. They now end at about four, and a burst's emergencies are spread like routine frames. The two changes were not measured apart.

When 150 handhelds got six texts each in three minutes, the gateway decoded two frames a minute. It had nothing to answer, and so took five minutes to raise its level.
It now counts any wait of 2 s, and then sends an empty frame every 5 s. The level passes 9 within a minute, and 152 proofs arrive in five minutes, against 79 without that and 19 without admission.

A test with a permanently busy carrier then showed a gateway that held its two handhelds for over ten minutes. The interval is now at most 8 s for each handheld that the relay has a route to.

Rejected on paper:

| Option | Reason |
| --- | --- |
| Slots that the receiver announces | A slot must hold the longest frame, 1.4 s, and the usual one has 0.5 s. That costs what slotting gains. |
| A slot for each address | A cycle for 300 handhelds takes 390 s. It would serve an overload, but not 2,000/h. |
| Exponential backoff without a limit, and no advertisement | Under capture, weak senders would back off while strong ones keep the channel full, which an SOS cannot afford. |

## Dense districts

There the relays' frames fill the channel, and the handhelds' are a tenth of it. A relay's gap had no effect: each received frame ended it, or caused an acknowledgement that took packets along.

| Option, at 4,000/h | 22 relays | 40 relays | Whole district | Decision |
| --- | --- | --- | --- | --- |
| None | 1,300 | | 750; 1,200 with the flush | |
| A persistence that falls with the level | 1,220 | | | Rejected, as [before](contention.md#dense-districts) |
| A received frame does not end the gap | 1,610 | 1,460 | | Adopted |
| Also only acknowledgements during the gap | | 1,480 | | Adopted: with the next row it gave 1,630 against 1,440. |
| Also twice the gap for a relay, and half for a gateway | | 1,630 to 1,840 | 1,440, falling | Adopted |
| Also a gap that grows with the node's own wait in the modem | | 1,630 | 1,520 | Rejected |
| A starved gateway keeps its gap, and gaps grow fourfold with each level above 3 | | | 1,750 | Adopted |
| 2.5 times those gaps at every level, halved at a starved gateway | | | 1,880 | Rejected: two replies waited 600 s. |

Wrong guesses: I let a starved gateway skip its gap, and twelve of them then filled the channel. I also applied the long gaps at any high level. That slowed the announces after a power-on,
and 54% of 500 messages/h were on time instead of 78 to 89%. Applying them while any relay is full was not enough, because announces fill relays too: they expired in their queues, and 61 handhelds had no path after 30 minutes.
The gaps now apply only while a gateway is full.

## Result

Seeds 3001 and 3002 tuned nothing. Each figure is one run of 30 measured minutes with `--field`, and goodput omits the first five. *Before* is d6b62f8c. *After* also has the routes with sequence numbers.
No run after the change had a report against a promise or lost a frame in a modem. One run before it had both.

| Case | Before | After | Target |
| --- | --- | --- | --- |
| The crowd's messages on time at 2,000/h in the whole district, seed 3001; 3002 | 77.2%; not run | 96.6%; 100% | 97%: missed on one, and seed 1102 had 96.8% |
| The crowd alone, offered 2,000, 3,900 and 9,600/h: proofs an hour | 740; 1,080; not run | 1,400; 1,190; 1,320 | 90% of the peak: 85% and 94% of the first |
| Its SOS shown within 120 s, of 30 | 20; 24; not run | 29; 29; 29 | 99%: missed |
| Dense, offered 1,900, 4,100 and 8,800/h: proofs an hour | 750 at 4,100/h on seed 1101 | 1,250; 1,740; 2,310 | Met on this seed |
| Its SOS shown within 120 s, of 30 | 9 on seed 1101 | 29; 28; 30 | 99%: missed |
| The crowd on time 10 to 25 minutes after ten minutes of four times its load | not run | 57% | Within 2 points: missed |
| On time at 4,000/h, seed 3001; 3002 | 91.0%; 99.0% | 88.7%; 98.5% | No worse: not shown |
| On time at 1,000/h, and the median | 99.8%, 4.0 s | 100%, 4.0 s | Met |

Admission alone, on the same routing, changed 98.5% to 97.9% on seed 1101 at 4,000/h, and 73.7% to 74.5% on seed 1103. Four pairs cannot tell a small loss from noise.
Overloads of a whole hour, and of the default district, were not run.

## What stands in the way

[A later entry](late-backlog.md) addresses the second and the third of these.

- **The mix changes.** Promise 5 puts coordinators' messages before new upward ones. They were 22% of the crowd's proofs at 2,000/h and 50% at 3,900/h, and each needs a 64-byte proof through the hidden senders.
- **Nothing favors a new message.** The outbox hands its backlog to the radio as if it were new, so all wait for the same interval until it has drained.
  Packets that are already late need a class of their own, which could take the longer interval of control packets.
- **The level falls slowly.** It gets a sample only from frames that answer nothing. After a crowd's first announces it stayed near 7 for five minutes, with 31% offered, and 82% of 500 messages/h were on time. Before, 11% were.
- **Relays are not limited** outside dense districts. Hidden relays with a backlog send full frames that mostly collide. A frame that shrinks with its attempts has not been tried.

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

[Channel access](../docs/internals/channel-access.md#admission) describes the adopted design.

# Independent check of shifts, outsiders and hub loss

A model that had written none of the product ran districts of real processes, recorded their clients, and checked that record against the promises.
Round 1 ran while the code was changing. Round 2 ran on new seeds after behaviour was frozen, at 5b68c33, and at 085740a after two more fixes.
From there to 302a54c, `src` changed only in the promise checker.

```sh
python benchmarks/client_check/record.py run --seed 6911 --shift-s 190    # 19 minutes
python benchmarks/client_check/check.py run
```

## What is promised, and what was checked

| Promise | Check |
| --- | --- |
| P1: `delivered` means signed, saved and shown once. | Each proof is verified under a key derived from the recipient's private key, with `pyblst` instead of the product's BLS library. A member's proof must cover the message id, and its signer must have stored the message. No row may vanish or change, no id or notice may be stored twice, and no event may repeat. Equal texts must get different ids. |
| An outsider's proof is only `received`. | No message to an outsider may be `delivered`. |
| P2: a message is retried until its proof or expiry, and then reported. | Each accepted message must be in the outbox with an outcome at the end. It may not fail early or change its outcome. A node that has caught up may not show it as pending for over 5 s after its expiry. |
| P3: state stays within the budget. | Each relay's and gateway's reported arena is sampled every 3 s. |
| P4: nothing unmentioned reaches the radio. | No frame may contain the backbone load's marker. No gateway may admit a handheld that is in the roster but never ran. |
| P5: admission survives a restart. | Each handheld and outsider that a gateway admitted before a kill must be admitted in the first API answers, or within 60 s after an empty or stale disk. Outsiders also reply to the messages that they have proven. |
| A newly started coordinator shows each open SOS within 3 minutes. | The time runs from the start of its process, through any later fault. At the end, the sender and all coordinators must agree on each alert's state, including one acknowledged and one cancelled alert. |
| Each replicated order is delivered once, or fails, at every coordinator. | All four must hold it with the same outcome at the end. An order may be missing only if its sole copy was on an erased disk. |
| A message to `command` reaches every coordinator, and the logs converge. | All four inboxes must hold it, and the log digests must be equal. |
| Private messages stay private. | No third node's inbox or outbox may hold one. |

## Method

A district has 3 gateways, 4 relays, 30 handhelds, 4 coordinators, 3 outsiders and one to three federated hub processes. The testbed supplies the processes,
the modelled radio with fading and moving teams, and 300 announces a second. Each shift adds a burst of 5,000 announces and a flood of 200 packets a second for 60 s.
The recorder has its own HTTP client. It follows each event stream, lists each mailbox every 3 s, and reads a killed node's database. The checker imports nothing from the product.

About every 20 s, a random node is killed, paused or cut off from its hub for 1 to 25 s. Two kills in three replace the disk by an empty or stale one,
except at coordinators and SOS senders. A hub is killed three times. The coordinators work four shifts:

1. Two are online. Both are then killed, and one gets a stale disk.
2. The third starts alone with an empty log.
3. The second and fourth join it. After 20 s its disk is erased, and the fourth is cut off for 70 s.
4. All are killed, and the first starts alone with its stale log. Finally, all four return for 270 s.

The first three shifts raise two to four alerts each. Each shift ends with three orders to a handheld that is off, one of them with a 40 s expiry, and one order to the handheld that never runs.
About eight orders in a run are therefore meant to fail. From run F on, the first shift also ends with a call-out, whose 30 copies count as orders.
One routine message in 12 expires after 25 s, and the others after 900 s or 40 s before the run ends.

## The check can fail

One run used a copy of the product with five planted faults, and the checker reported each.

| Planted fault | Reports |
| --- | --- |
| One message in eight is proven without being saved. | 21 |
| One message in eight is shown twice. | 22 |
| Half of the private messages never expire. | 1 |
| A gateway restores no whitelist entry. | 9 |
| An SOS is never repeated (before gateways kept copies). | 7 |

It also reported each of 13 corruptions of run A's record: two swapped signatures, another message's proof, a missing proof, a duplicate row, altered content, a lost row,
an early failure, an order failed at one coordinator, a leaked message, an exceeded budget, a marker in a frame and an admitted silent handheld.

## Results

Each run was made once, on five shared cores. "Proven / failed" omits the messages whose sender's disk was later replaced. The radio model fell at most 1.5 s behind real time.

| Run | Commit | Seed | Messages/h, modem, hubs | Faults | Proven / failed | Median time to proof | Orders delivered / failed | Slowest SOS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 78ce9b1 | 6901 | 600, default, 1 | 58 | 143 / 9 | 14 s | 30 / 10 | 140 s |
| B | 78ce9b1 | 6902 | 1,200, default, 2 | 57 | 270 / 20 | 65 s | 55 / 9 | **218 s** |
| C | 78ce9b1 | 6903 | 400, plain, 1 | 57 | 99 / 4 | 15 s | 19 / 8 | 118 s |
| D | 78ce9b1 | 6904 | 400, RNode, 2 | 60 | 88 / 18 | 71 s | 23 / 10 | 156 s |
| E, A with shifts only | 78ce9b1 | 6901 | 600, default, 1 | 14 | 150 / 4 | 6 s | 31 / 8 | 147 s |
| F | branch with SOS copies | 6906 | 600, default, 1 | 54 | 152 / 9 | 24 s | 62 / 9 | 121 s |
| G, B's district | branch with SOS copies | 6902 | 1,200, default, 2 | 54 | 254 / 10 | 44 s | 84 / 9 | 10 s |
| H | 987d11a | 6907 | 400, MeshCore, 1 | 57 | 71 / 6 | 16 s | 51 / 9 | 130 s |
| I | 987d11a | 6908 | 600, default, 3 | 87 | 115 / 6 | 17 s | 56 / 11 | 92 s |
| J | 5b68c33 | 6911 | 600, default, 1 | 54 | 130 / 6 | 18 s | 60 / 10 | 10 s |
| K | 5b68c33 | 6912 | 1,200, default, 2 | 55 | 235 / 16 | 50 s | 84 / 12 | 9 s |
| L | 5b68c33 | 6913 | 400, plain, 1 | 52 | 59 / 22 | 24 s | 46 / 17 | 21 s |
| M | 5b68c33 | 6914 | 400, RNode, 2 | 55 | 75 / 5 | 28 s | 55 / 10 | 10 s |
| N | 5b68c33 | 6915 | 600, default, 1 | 91 | 131 / 7 | 53 s | 52 / 12 | 97 s |
| O | 5b68c33 | 6916 | 400, MeshCore, 3 | 51 | 94 / 7 | 19 s | 59 / 10 | 9 s |
| P | 085740a | 6917 | 600, default, 1 | 51 | 115 / 7 | 40 s | 59 / 12 | 24 s |
| Q | 085740a | 6918 | 600, default, 2 | 88 | 123 / 8 | 33 s | 64 / 11 | 9 s |
| R | 085740a | 6919 | 800, plain, 1 | 54 | 147 / 70 | 67 s | 62 / 21 | 33 s |

A to E had shifts of 210 s, and the others 190 s. F and N had four alerts a shift, and P three. I, N and Q had a fault about every 10 s.

The checker reported no violation in round 2 (J to R), which had 551 faults and 1,501 accepted messages. A tenth run was stopped after two minutes to free its cores, and was not assessed.

- All 3,615 proofs verified, counting each coordinator's copy: 319 Ed25519, 3,045 single BLS and 251 aggregates.
- A starting coordinator lacked an open SOS 164 times. It showed it after a median of 7 s, and at most 97 s.
- All coordinators agreed on 656 orders. One more was lost with the only disk that held it.
- All 1,091 admissions survived 75 gateway restarts, 39 of them with an empty or stale disk. The slowest was back 19 s after the start.
- The gateways dropped 10.0 million packets, and none of 15,338 frames had the marker. Reported buffers peaked at 63,786 bytes.
- No process exited by itself or logged a traceback.

## Findings

| Finding | Assessment |
| --- | --- |
| A coordinator that restarted on a full disk with an expired order crashed at every start. The order is loaded without its plaintext, its failure could not be saved, and it was then sent. | A first version of the planted expiry fault exposed it, and the unmodified 78ce9b1 reproduced it. Fixed, and the reproduction passes. |
| In a trial with 30 s shifts, an SOS was proven by one coordinator whose disk was erased 20 s later. Its sender had heard three other alerts, and repeated nothing for the remaining 330 s of the run, on a quiet channel. No coordinator had the alert at the end. | The pause was undocumented. It is now documented, and gateways keep copies: the same trial then ended with every alert everywhere. An SOS can still be missing for 10 minutes if all its copies are lost during such a burst. |
| In B, an SOS took 218 s. Relays decoded 2 of its sender's 21 frames in that time, in a congested cell. | The copies do not depend on the radio. The same district then took 10 s (G). |
| The product's checker reported three dropped replies in K and N that were only a second coordinator's proof. It replaced a reply's alternative id before judging the earlier copy, once retries had the same bytes. | This was a false alarm, which a simulation with the cluster's 60 s status interval reproduced. Fixed in the checker by 5287687. |
| It reported a fourth in K: an outsider's reply waited in the socket of a gateway that was paused for 24 s, while its hub was killed. | The gateway connected to the other hub on resuming, and counted no refusal. The handheld showed the message 42 s later. Two ways to close the socket unread were later [reproduced and fixed](uplink-session.md#a-socket-that-was-closed-unread). |
| In L, 17 messages with lifetimes of 237 to 460 s failed. One relay with a plain TNC served 18 handhelds. For over 400 s it was backlogged, mostly with proofs, at two a frame. Some proofs went to two or three coordinators. | No promise was broken, but the backlog had not cleared when the run ended. The call-out's retries by successive shifts are the likely source. R, on plain TNCs at twice the load, had 48 such failures, which were not analysed. No other run of round 2 had any. Open. |
| In the repeated trial, a gateway with an empty disk did not get one handheld's entry back. Its two peers and the hub were killed within 25 s of it, and one peer lost its disk too. | The other two gateways admitted that handheld. This is consistent with a lost replica. |

Two rules of the checker were wrong at first, and were corrected before round 2. It timed an overdue order from its expiry, even at a coordinator that had only just received it.
It also timed an SOS at a coordinator whose shift ended seconds after a restart, which gave 200 s in I.

## Second reading of changed tests

This covers the changes to existing tests, expected failures and the promise checker from 68ec197 to 302a54c. Those not listed follow a renamed interface, or are stricter.

| Change | Looser than physical? |
| --- | --- |
| The checker excuses an outsider's refused reply once the queue takes 120 s at the duty cycle: 150 bytes at 1%, and 1,500 as before from 10%. | Yes, below 10%. The backlog is real, but 120 s is the on-time target, and the reply could wait longer. The manual states the refusal as a limit. |
| A crash excuses a dequeued reply only if the modem really held it. | No, it is stricter. |
| An earlier copy is judged by its own alternative id. | No. |
| A plain TNC may not overflow in 90 s of a blocked channel at any congestion level, instead of 120 s under congestion. A new limit on the gap between a gateway's frames rose from 40 to 60 s. | These figures describe the mechanism, and none is physical. The end-to-end overload test lost its expected failure with its limits unchanged. |
| The test of an SOS after one lost repetition was deleted with the 75 s interval. | Its replacement is stricter while a gateway has a copy. Without one, a lost repetition now misses the 3 minutes, as the manual says. |
| One passing SOS burst case was marked as an expected failure. | It hid a regression for a while. That mark, the other SOS marks and both dense power-on marks are gone, with unchanged limits. |
| The capacity test of seed 303 at 4,000 messages an hour had no mark at 68ec197. It is now a strict expected failure, at 98.8% on time. | The limit of 99% is unchanged, so this is a declared miss. One seed cannot show whether it is a regression or noise. |
| The gateway heap test removes asyncio's cancelled timers before it measures. | No. asyncio bounds their number, and live timers still count. |
| The power-loss rig records each boot as a crash without duration. | No. It excuses only what the gateway held when it booted again. |
| The power-loss rig reads a new uplink only after 1 s. | No. One TCP retransmission takes as long, and it counts toward the 60 s limit. But no reply reaches a gateway in that second, so the rig would miss a whitelist that is restored up to 1 s late. |

## Not covered

The radio and modems were models. SIGKILL discards no unsynced write.
P3 relies on the node's own report. This checker tests P5 through the admission API; single replies were judged only by the product's checker.
An LXMF proof is verified for its signer and for uniqueness, not against the packet that it covers. The runs had no revocation, targeted flood, duty cycle or stock client.

# Gateways dropped admitted replies under a crowd

**Found by:** simulations of hard cases at d6b62f8c, by a model: 114 reports against promise 5 in 7 of 45 runs. One had been traced.

**Method.** Three of those runs were repeated, all at 4,000 messages/h on seed 1101 with the default modem and one frequency.
The crowd had 9 reports, the dense district 95, and the loss of all uplinks 2. There were four causes, and a fifth appeared in a test afterward.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Crowd; dense | Hidden senders kept the carrier busy. After 15 s without READY the node wrote another frame, until the modem dropped them. | The node flushes the modem before the timeout ends. | `tests/radio/access/test_modem_flush.py` |
| Dense: 68 reports at exactly 600 s | The gateway's limits are in bytes, and assume that 1,900 bytes leave in a minute or two. It got a frame every 30 to 60 s. | It defers members' routine replies while one has waited 120 s. | `test_starved_gateway_defers_routine_replies_behind_a_backlog` |
| Uplinks lost | A `SenderLookup` had a whitelist entry of 5 to 10 minutes. The uplink failed as it left, and the announce came after 20. | The entry lasts 30 minutes, and a flag ends it with the answer. | `test_answer_to_a_sender_lookup_is_admitted_for_30_minutes` |
| Uplinks lost | No drop. One gateway deferred a reply, the handheld moved, and its new gateway queued the reply. A search then reached the first gateway, and the checker forgot the queued copy. | None in the product. The checker now keeps that copy. | `tests/testbed/checker/test_replies.py` |
| Duty cycle of 1% | A gateway has a frame every 165 s. A probe that was a few seconds older took one ahead of three parts of path responses. | Old probes go last there. | `test_old_reply_precedes_an_older_probe_under_a_low_duty_cycle` |

## The flush

A timeout is no evidence that a frame has left. The host cannot see collided frames, but it can turn carrier sense off, and an empty modem is not affected by that.

| Modem | A frame is flushed after | Then |
| --- | --- | --- |
| With READY | 4 s at a gateway, otherwise 10 s | It has left when the timeout of 15 s ends. A MeshCore is known to report READY, so this holds from its first frame. |
| Plain TNC | 30 s without a confirmation at a gateway, otherwise 80 s | The queue is empty before the window admits a ninth frame at 90 s. |
| RNode | Never: its firmware ignores the setting. | Its 200 frames overflow only after 37 minutes without an idle channel. It depends on its neighbors' backoff. |

With the flush alone, the crowd had no report, and 31% of its messages were on time instead of 9%. The dense district's goodput rose from 750 to 1,200 an hour, but it still had reports.

| Other option | Why not |
| --- | --- |
| Wait for READY without a limit | A lost READY would silence the node, and the gateway would stay locked out. |
| On a plain TNC, flush when the window is full | Built first. A gateway was then silent for 78 s in the test, and a lone proof could wait for seven more frames. |
| 10 s for a gateway in a dense district, where the carrier is another relay's | No gain: 1,630 against 1,840 proofs an hour, in one run each. |

With all fixes and [admission control](../overload.md), the dense district had no report on seed 1101 at 4,000/h, nor on seed 3001 at 1,700 to 8,500/h.
The loss of all uplinks was not run again.

**Limit.** Only the modem models were tested. A TNC that reads its duplex setting once for each transmission does not release a frame that already waits.
A MeshCore reads it only once too, but the flush also sets the highest persistence, and its firmware transmits after 3.5 s of a busy carrier.

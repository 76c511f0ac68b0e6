# A delivery's copy is not given up before its search

**Problem.** Near capacity in cells, the checker found a dropped reply (promise 5) in about one district of 15. One fault schedule on one frequency also failed with other random draws. All runs here are simulated.

## Traces

| Case | Commit | What happened |
| --- | --- | --- |
| Seed 5026 at 12,000/h, 2,297 s | a34e964e | A gateway sent a proof to a peer that had no entry for the handheld. The same frame's other six packets evicted the copy before the result `unknown` returned, so no search followed. |
| Cold start of seed 4106, 907 s | 9a8785ec | The same. |
| A crowd in cells | | Not reproduced in three runs of three trees, before the fix. [Its trace](cell-scheduler.md#open) describes the same sequence. |
| Fault schedule 506, 1,621 s | fcf54737 with two reverts | A handheld had moved, and closed a link that it was still opening. Its new gateway handed the close to the old one, which had only just got the request, and removed the entry. The outsider's link proof then met no entry. |

Contention brings a gateway one or two packets in a frame, and a cell seven or more. The 580 bytes for copies were sized for the former.
The wrong location probably comes from a message that a former gateway hands over: its recipient's gateway takes the sender of a delivery for the source's gateway. That now costs one round trip, so it stays.

## Decision

The invariant is that a packet for a handheld is either accepted, or kept by its sender, or has been offered to every gateway.

- An evicted copy gets its search at once. A region paces its senders' searches, so there the addressed gateway searches if it does not know the handheld.
- A deferred copy is evicted after those that only await a result.
- A retry delay covers packets without a working route. They could cause a deferral with a delay of zero, which the sender counted as a failed attempt. No run had shown this.
- A close that sends the peer nothing removes an entry only at the gateway that heard it. Otherwise the row lasts its 30 minutes.

| Rejected | Reason |
| --- | --- |
| More room for copies | The remote table's spare rows are all lent out, and any size overflows some time. |
| Leaving the packet on the radio | Copies that a crowd's gateway defers would then stop other trees' frames. |
| Never deferring a packet without a copy | A starved gateway's queue would grow until replies waited over 600 s. |
| Counting the link proof of schedule 506 as `link_closed` | The handheld had closed that link, but the checker would have gained an exemption. |

## Where a member's reply can still end at a gateway

| Path | What repairs it |
| --- | --- |
| More deferred copies than fit, about seven | The message's outbox |
| No gateway accepts it for 20 to 80 s | The same, and at once if a gateway then reports the handheld to a coordinator |
| A gateway crashes with it in its queue | The message's outbox |

## The margin of a gateway's state

A gateway held 665 items at 14,000/h in cells and 678 in a small fault schedule, against the checker's limit of 690. So features fill the margin, and load does not.
The texts of three alerts were 45 of them, and are now code. The limits fell to 675 and 250, because a table of 100 entries must exceed them in an idle node.
With dead zones and certificates on, seed 6204 at 14,000/h with `--faults` peaked at 647 items and 55,904 of 63,488 bytes on a gateway, and at 216 items on a relay.

## Fault schedules on new seeds

These ran on successive commits from 1be90428 to 9e7f65e1. The first 212 runs preceded the fixes, and passed too, so the schedules rarely reach these paths.
The *dense* variant has at least two gateways, the same events in half the time, and a move shortly after 40% of the sends. It checks only the promises, and 150 of its runs were in cells.

| Variant | Seeds | Runs | Violations | Messages pending for over 900 s with a path |
| --- | --- | --- | --- | --- |
| One frequency | 993, from 10000 | 1,641 | 0 | None |
| Cells | 384, from 20000 | 766 | 0 | Seeds 20036, 20062, 20144, 22041 and 23035 |
| Dense | 819, from 30000 | 819 | 1 | Not checked |

At 9e7f65e1, 168 runs on one frequency and 68 in cells all passed.

- **The violation** (seed 34173, in cells) was [fixed later](bugs/reply-in-a-paused-socket.md). The path's owner offered an outsider's reply to a gateway that was paused for 200 s, and had no copy left when that one resumed 116 s later.
  The gateway challenged the stale packet, and got no answer. The checker excuses this for a member's reply, and for any reply after 120 s, but not here. Neither it nor the gateway was changed.
- **The five late seeds** all have a chain of five relays. The first three followed a long crash in the trunk, at 07dd2a96. In the one traced, the branch stayed in contention without a root. The other two have 20% loss, and are a known issue.

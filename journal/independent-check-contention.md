# Independent check of the contention radio and of `command`

The radio was replaced, and `command` became one party. A model that had written none of the code ran districts of real
processes at commit 6476368, and checked its own record against the promises. The harness is not in the repository.

## What is promised, and what was checked

| Promise | Check |
| --- | --- |
| P1: `delivered` means signed, saved and shown once. | Each proof was verified over the message id, under a key derived from the signer's `identity.key`, with `pyblst` for BLS. The signer's inbox had to hold equal content. No id or text could be stored twice, no event could repeat, and two equal texts had to be two messages. |
| P2: a message is retried until its proof or expiry, and then reported. | Each accepted message had to be in the outbox once, with no failure before its expiry and no change after an outcome. Pending messages were sampled every 5 s. |
| P3: state stays within the budget. | Each relay's and gateway's reported state and resident memory were sampled every 5 s. |
| P4: nothing unmentioned reaches the radio. | Junk had a marker, which no frame could contain. Frames were recorded in runs A and B only. |
| P5: admission survives a restart. | Each handheld that a gateway admitted before a kill had to be admitted as soon as its API answered, or 6 s later after a wipe. |
| A message to `command` reaches every coordinator. | Each proven one had to be in all four inboxes at the end. |
| Orders outlive their author's shift. | All coordinators had to agree on each order's status. |
| Private messages stay private. | No other coordinator's inbox could hold one. |
| An open SOS reaches a new coordinator within 3 minutes, barring congestion or loss. | A coordinator with an empty log ran alone for 185 s. At the end, the sender and all coordinators had to agree on each alert's state. |

The checker imports nothing from the product. It reported each of five corruptions of a trial record: a swapped signature,
a duplicate, a missing inbox row, a missing outbox row and an overdue message.

## Method

Each district came from `ridgemesh provision`, and had a hub, two gateways and four coordinators. Runs A and B had three relays
and 20 handhelds, on the testbed's radio model with the fading of `--field`. Run M had one relay and 12 handhelds on
`ridgemesh channel --modem meshcore`, which is one cell without fading. A proxy added about 300 junk packets a second to each gateway's
uplink, and a burst of 5,000 on connection and every two minutes.

For 420 s, clients sent texts, fragmented texts, positions, emergencies, private messages, orders and five SOS through the HTTP API.
One message in 20 had a 20 s expiry, and the others 170 to 230 s. About every 13 s a node was killed with SIGKILL, paused, or killed and
reset to its provisioned directory, for 1 to 22 s. Every role got every kind of fault in every run. A wiped node's old disk was kept, and
read through the API at the end; a message that it had proven counted as saved.

After about 150 s, a coordinator wrote four orders with a 330 s expiry to two handhelds that were off. The next shift started, the author was
killed, and the handhelds returned. After the load, the remaining coordinators were killed, and the fourth started with an empty log. Then all returned.

## Results

| Run | Load per hour | Random faults | Accepted | Delivered | Failed | Median time to proof, of those delivered | Orders delivered by the next shift | Open SOS at the new coordinator after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 1,000 | 31 | 122 | 86 | 36 | 39 s | 4 of 4 | 30, 50 and 88 s |
| B | 2,000 | 29 | 259 | 113 | 146 | 35 s | 1 of 4 | 44 and 54 s; one not in 185 s |
| M | 900 | 32 | 118 | 115 | 3 | 13 s | 4 of 4 | 20, 54 and 78 s |

Nothing was lost, duplicated or left pending at the end, and no private message appeared at another coordinator. All 39 Ed25519 and 321 BLS
proofs verified, late ones included; 34 were aggregates. All 15 SOS were proven. The coordinators ended with equal logs.

Reported state peaked at 63,440 of 65,536 bytes. The gateways dropped 1.36 million unlisted packets, and their anonymous resident memory varied by
under 0.5 MiB within a run. No junk was transmitted. All 191 admissions survived 19 gateway restarts, nine of them with an empty disk.

## Findings

| Finding | Assessment |
| --- | --- |
| While one coordinator restarted, a running one showed orders as `pending`, with reason `standby`, for up to 17 s after their expiry. Coordinators that were catching up showed long-expired orders so for one sample. There were 37 such cases, and all ended. | P2 says that a message is reported as failed at its expiry, so the report is late. Open. |
| In B, one open SOS did not reach the new coordinator in 185 s. Its sender was three hops out, and transmitted two frames in that time. | The manual excepts congestion and a lost repetition. The record does not show which it was. |
| 30% of the messages failed in A, and 56% in B. The summed airtime of all radios was 1.3 to 2.0 s per second under both loads. | No promise is broken: all were reported. The expiries allow about one attempt under the 180 s timeout, and a gateway had a fault about every 45 s. There was no run without faults, so the cause is not isolated. |
| In B, gateways counted 126 packets as `radio_unavailable`. | P5 allows this if the sender is told when to retry. That was not checked packet by packet. |

In a trial, a paused handheld died silently. That was the harness: a stopped `sleep` also died, of SIGHUP, when the shell that had launched it exited.
The three runs kept their shell, and no process exited by itself or logged a traceback.

## Not covered

The radio was modelled, and SIGKILL discards no unsynced write. The runs had no outsiders, moves, hub faults, partitions between coordinators,
stale disks, revocations or call-outs. The junk announces were unsigned. P5 was checked through the admission API, not for each reply.

# Independent check after the restructuring

Most packages were split or moved. A model that had written none of the code ran districts of real processes at commit 24eba5d,
and checked its own record against the promises. The harness is not in the repository.

## What is promised, and what was checked

| Promise | Check |
| --- | --- |
| P1: `delivered` means signed, saved and shown once. | Each proof was verified over the message id, under a key derived from the signer's `identity.key`. The signer had to be the recipient and hold equal content. No id or content could be stored twice, no event could repeat, and two equal texts had to be two messages. |
| P2: a message is retried until its proof or expiry, and then reported. | Each accepted message had to be in the outbox once. Samples every 3 s could show no early failure, no change after an outcome, and nothing pending 5 s after its expiry. |
| P3: state stays within the budget. | Each relay's and gateway's reported state was sampled every 3 s. |
| P4: nothing unmentioned reaches the radio. | Unlisted packets had a marker, which no transmitted frame could contain. |
| P5: admission survives a restart. | Each member that a gateway admitted before a kill had to be admitted as soon as its API answered, or 6 s later after a wipe. |
| A message to `command` reaches every coordinator. | Each proven one had to be in all four inboxes at the end. |
| Orders outlive their author's shift. | All coordinators had to hold each order, with the same status. |
| Private messages stay private. | No third node's inbox or outbox could hold one. |
| An open SOS reaches a new coordinator within 3 minutes, barring congestion or loss. | A coordinator with an empty log ran alone for 183 s. At the end, the sender and all coordinators had to show each alert as open. |

The checker imports nothing from the product, but uses the same signature libraries. It reported each of 15 corruptions of run A's record: a swapped signature,
a missing proof, a duplicate row, a repeated event, altered content, a missing outbox row, a missing replica, an overdue message, an early failure,
an exceeded budget, a marker in a frame, a lost admission, a late SOS, a leaked private message and an inconsistent order status.

## Method

Each district came from `ridgemesh provision`, and had a hub, two gateways, three relays, 20 handhelds up to three hops out, and four coordinators.
The radio was the testbed's model with field fading. A proxy added about 300 unlisted packets a second to each gateway's uplink,
and a burst of 5,000 on connection and every two minutes. The three runs shared one machine, and each was run once.

For 230 s, clients sent texts, positions, emergencies, private messages, orders and three SOS through the HTTP API. One load message in 20 had a 20 s
expiry, and the others 220 s. About every 9 s a node was killed with SIGKILL, paused, or killed and reset to its provisioned directory, for 1 to 16 s.
Every role got every kind of fault in A and B. A wiped node's old disk was read through the API at the end; a message on it counted as saved.

After about 100 s, a coordinator wrote four orders with a 360 s expiry to two handhelds that were off. The next shift started, the author was killed, and the
handhelds returned. After the load, all coordinators were killed and the fourth started with an empty log. Then all returned for 55 s.
The control run had the same backbone load, and every node ran throughout.

## Results

| Run | Load per hour | Random faults | Accepted | Delivered | Failed | Median time to proof, of those delivered | Orders delivered | Open SOS at the new coordinator after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Control | 1,000 | 0 | 70 | 69 | 1 (20 s expiry) | 10 s | 4 of 4 | not applicable |
| A | 1,000 | 23 | 68 | 60 | 8 | 17 s | 4 of 4 | 20, 40 and 94 s |
| B | 2,000 | 22 | 144 | 106 | 35 | 25 s | 4 of 4 | 8 and 62 s; one not in 183 s |

B's other three messages were still pending on their author's disk from before a wipe. The four live coordinators agreed on an outcome for each.

The checker reported nothing for the control run and A, and the first two findings below for B. Nothing was lost, duplicated or leaked, and no live node had a
pending message at the end. All 49 Ed25519 and 313 BLS proofs verified, counting each coordinator's copy; 32 were aggregates.
Reported state peaked at 63,444 of 65,536 bytes. The gateways dropped 1.02 million unlisted packets, their anonymous resident memory varied by under 0.6 MiB,
and none of 2,094 frames had the marker. All 110 admissions survived eight gateway restarts, four of them with an empty disk.
No process exited by itself or logged a traceback.

## Findings

| Finding | Assessment |
| --- | --- |
| In B, one open SOS did not reach the new coordinator in 183 s. It had been proven 55 s before that coordinator started. Its sender was three hops out, and transmitted five frames in that time, the first after 89 s. Its relay's congestion level was at most 0.6 in samples 21 s apart. | The previous check had the same miss. The manual excepts lost repetitions, and the frames were not decrypted, so the cause is unknown. That coordinator had the alert at the end. Open. |
| In B, three restarted coordinators showed orders as `pending`, with reason `standby`, up to 144 s after their expiry (15 cases). | All were within 2 s of the restart, and had ended 3 s later. P2 covers only a coordinator that has caught up. The previous check's delay at a running coordinator did not recur. |
| At 1,000 messages per hour, 6 of 58 messages with a 220 s expiry failed with faults, and 0 of 60 without. | This points to the faults as the cause. There was no control run at 2,000. |

## Commands

The manual's subcommands were run against the tutorial's district, under `post` and `channel`, and their output was read. So were `plan`, `demo`, `scenario`, `sim` and `roofline`.
None printed a traceback or a wrong result. A marker without altitude or accuracy is printed as `altitude 0 m, accuracy 0 m`, although 0 means unknown.
The results of `capacity` and `cluster` were not assessed.

## Not covered

Later source changes were not checked: 2acef38 (renames), e60adbd (the announce window), d014c1a (a gateway stall) and any after them.

The radio was modelled with the default modem, and SIGKILL discards no unsynced write. The runs had no outsiders, moves, hub faults, partitions,
stale disks, revocations or call-outs. The unlisted announces were unsigned. P3 relies on the node's own report, and P5 was checked through the admission API,
not for each reply; B's gateways counted 50 packets as `radio_unavailable`. Privacy was checked through the API, not in the databases.

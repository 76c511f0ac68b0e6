# Independent check of 0.8.0

A model that had written none of the product ran districts of real processes over the modelled radio, recorded their clients, and checked that record against the promises.
It extends [the check of shifts](independent-check-final.md) by cells, dead zones, shared records, guests and revocations. That model also made the fixes below that name no other author. Only the one for P3 had a second reader.

```sh
python benchmarks/client_check/run_all.py OUTPUT_DIRECTORY --seed 7450    # six districts, 25 minutes, about one core
```

It exits with 1 after a violation or an unreported planted fault. It also prints what a run failed to exercise, as `gaps`.

## Method

A district has 3 gateways, 4 relays, 41 handhelds, 4 coordinators, 3 outsiders and one or two hubs, with fading, moving teams, 300 announces a second, bursts and floods.
The four shifts and the random faults are those of the earlier check: kills with a kept, stale or empty disk, pauses, silent uplinks and hub kills. A replaced disk now also loses its keys' updates and its statement.

| Addition | How |
| --- | --- |
| Cells | On eight frequencies, 270 s of load precede the faults. A run counts as being in cells if half of the routers' status samples say so, and frames use three frequencies. |
| Forwarding | Three handhelds hear no router, only two forwarders or each other. One is two handhelds from a relay. |
| Carrying | Two handhelds hear only each other and a carrier, which alternates between them and a gateway. It never hears both. |
| Further faults | Kills, pauses and disk losses of those handhelds; a router's radio is cut for 20 to 60 s; a router or coordinator is paused for 35 to 55 s. |
| Guests | Three join by `district delegate`, `publish`, `guest add` and `join`. One expires during the run, for which the Python API sets a lifetime below the command's minimum. |
| Revocation | `district merge`, `revoke` and `publish` exclude a founder, a guest and, on odd seeds, a coordinator. All keep sending. A coordinator whose disk predates that then works alone. |
| Records | About every 6 s, a coordinator on duty writes a unique value to a team, shape, person, voice line, incident or the briefing. |

## The promises

| Promise | Source | Check |
| --- | --- | --- |
| `delivered` means signed, saved and shown once, also through holders. | Brief, P1 | Every proof is verified with `pyblst` or `cryptography`, under a key derived from the recipient's private key. It must cover the id, and its signer must have stored the message. No row may vanish, change or appear twice. |
| A message is retried until its proof or expiry, and then reported. | Brief, P2 | It may not be missing, fail early, change its outcome, or stay pending 5 s after its expiry. A handheld with an unproven SOS may not be silent for 300 s. |
| State stays within the budget. | Brief, P3 | Each router's arena and buffers, every 3 s, and the testbed's measurement of its objects |
| Nothing unmentioned reaches the radio. | Brief, P4 | No frame has the load's marker, and no gateway admits a handheld that never ran. The testbed traces each packet. |
| Replies are admitted, also after a restart. | Brief, P5 | What a gateway admitted before a kill, it admits at once, or within 60 s of a disk loss. The testbed follows each reply. |
| A repeated idempotency key returns the first result. | API | Requests are repeated across restarts, and some after 30 s. |
| A member's messages are listed in the order of writing. | Messages | Each final listing, against the times of the requests |
| A private message reaches no third node. | Command | Every inbox and outbox |
| What `command` has proven, every coordinator has, and each order has one outcome. | Command | The final mailboxes and digests |
| A new coordinator shows each open SOS, and all agree on its state. | Command | Within 180 s of its start. The final state must follow from the confirmed acknowledgement, cancellation or closure. |
| Shared records converge, and no confirmed write is lost. | Records | Eight views must be equal at the end. None may show a value that nobody wrote, or return to an older one. |
| An assignment that is `delivered` is the one that its member shows. | API | The handheld's own view |
| No node forgets a revocation, or shows what the device sent after the node knew of it. | Security | Each node's statement and key epoch, and every inbox |
| An expired guest's routine message is shown only after its emergency, and only by coordinators. | Security | Every inbox |

The checker excuses what the manual states: an entry whose coordinator had reported it as a single copy, and then lost its disk; a peer's expired order for 64 s after a connection; and the early failure of a revoked author's order.
Two rules are weaker than in the earlier check. The 180 s of an SOS now start when any coordinator first had it, and an answer that has no proof yet may be missing at the other end. The radio's delay is reported instead.

Not checked: full disks, power loss, wrong clocks, duty cycles, stock clients, feeds, the console, tracks, photos, resends, answers to call-outs, remote commands, and the end of the old key after an hour.

## The check can fail

`plant_faults.py` corrupts a record in 41 ways, at least one for each row above, and the checker reports all. It first missed two, because it kept only one violation for each message.

One run used a copy of the product with four planted faults:

| Planted fault | Reports |
| --- | --- |
| Half of the messages in bundles are proven, and then deleted. | 31 |
| A third of the merges keep the older value of a record. | 7, and 4 repeated team notices |
| Revocations are ignored. | 9 |
| Guests never expire. | 1 |

## Findings

| Finding | How it was found | Outcome |
| --- | --- | --- |
| **A handheld that joined a cell while it was probing for other handhelds never transmitted again.** A started sweep blocks all other access, but was no longer due. | In two of three runs in cells, the carrier fell silent for the remaining 460 and 830 s, once with an SOS. In simulation, 3 of 24 returns did so. | Fixed: none of 24. The checker had only noted a pending SOS, so it gained the rule on silence. |
| **An expired guest's SOS from a dead zone reached no coordinator, nor did a founder's whose only forwarder was an expired guest.** | By reading, and then in simulation | Fixed |
| In cells, a carrier took a team's SOS only after 150 to 190 s beside it. | Four visits of 70 s took nothing. | Fixed by custody's author: 10 to 35 s, simulated |
| In an overload, a revocation can take over ten minutes to reach a relay, where the manual said five. Gateways have it within seconds. | Most runs | Open: `every_relay_in_five_minutes` |
| A text to the full address of a later member goes as to an outsider, if the sender lacks the certificate. It ends as `received`, and is not shared. | A handheld, and a coordinator 2 s after it started with an empty disk | Open: `full_address_of_a_later_member` |
| A late position is listed beside an SOS with a newer fix, and so can be out of order among the other positions. The current position was right. | Coordinators that caught up, in three runs | Open: `newest_first_are_listed` |
| Without an uplink, a coordinator confirms a change at once. Five requests with 50 orders, and one incident, were lost with such a disk. | Two runs | By design, and its status said so. The manual now does too. |
| A restarted relay with a 13 dB link stayed out of its gateway's busy cell for the remaining 950 s, with an SOS behind it. None of its eight solicitations was received, since they are not aimed at an access window. | One run. In simulation, two of nine restarts missed a whole phase of solicitations. | Open: `busy_cell_that_it_has_found` |
| Gateways in cells held up to 684 items, against P3's limit of 675. Their bytes were within the limits. The daemon kept each alert's text, which was 16 items, beside 9 for a new key and up to 11 that were transient. | Two runs | Fixed: it keeps hashes. The limit is unchanged. |
| An expired guest was refused as "revoked". | | The error now names both causes. |

## Results

Each run was made once, on a machine that other jobs loaded. The faults are far denser than in the field, and the call-outs, briefings and bundles saturate these small districts even at the lowest load.
The runs therefore test safety, and their delays and failures say nothing about capacity. "Proven / failed" omits messages whose sender's disk was later replaced, and counts those that were meant to fail.

### The last round, at e69074d5

**The command exited with 1.** The three runs on one frequency had no report. The three on eight had those below, of which three reports of P5 are not explained.

| Seed | Frequencies, modem, hubs | Messages/h | Faults | In cells | Proven / failed | Forwarded / carried / guests' | Confirmed writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7460 | 1, default, 1 | 150 | 48 | | 41 / 53 | 5 / 1 / 11 | 109 |
| 7461 | 1, default, 2 | 600 | 69 | | 76 / 131 | 3 / 4 / 13 | 119 |
| 7462 | 1, plain, 1 | 150 | 71 | | 31 / 49 | 3 / 0 / 7 | 123 |
| 7463 | 8, default, 1 | 500 | 36 | 79% | 179 / 41 | 13 / 4 / 26 | 130 |
| 7464 | 8, default, 2 | 1,500 | 75 | 41% | 181 / 330 | 4 / 0 / 24 | 127 |
| 7465 | 8, SX126x, 1 | 500 | 47 | 68% | 139 / 78 | 9 / 2 / 8 | 122 |

All 3,767 proofs verified, counting each coordinator's copy. None of 80 messages of revoked devices was shown by a node that knew of the revocation, and all 713 admissions of current members survived 41 gateway restarts.
A starting coordinator showed an SOS after a median of 7 s, and at most 43 s. All 60 SOS reached command, 17 of them after more than 120 s. The radio model fell up to 5.5 s behind real time.

| Report | Assessment |
| --- | --- |
| 13 replies dropped against P5, by the testbed's checker, beside 1,369 forwarded: 8 for one forwarder in 7463, 2 in 7464 and 3 in 7465 | That checker does not know of revocations. All eight for the forwarder arrived when the revoked coordinator's own outbox showed a retry to it, and two were for a revoked handheld and an expired guest, so gateways were right to refuse them. **Three are open, with no test:** two in 7465, which may also be the revoked coordinator's, and one in 7464, from before the revocation. The command can therefore fail on an odd seed without a defect. |
| In 7464, five proven messages to `command`, five orders and a voice line were at no coordinator. | The only coordinator on duty lost its disk, and all three gateways had theirs replaced between 137 s before and 6 s after that. This exceeds the promise of two disks. Which gateway held each entry was not traced. |
| In 7463, a guest's proof arrived after the guest's last sample. | A false report: its disk has the message. The recorder now samples the handhelds again, which has not been run. |

`plant_faults.py` crashed in that round on a malformed sample of its own, and was corrected. 
### Repeated after the last fix, at e97c73fb

The same command ran with `--seed 7470`, started by a model that had written parts of the product. **It exited with 1.**
The six districts had 345 faults. All 3,747 proofs verified, and the clients' record had no violation. Two runs had no delivery to a carried handheld, and in one, cells were not active.

The testbed's checker made seven reports against P5, all on eight frequencies. One was for a revoked handheld. **Six were not traced.** Those replies arrived before any revocation, and four of them at one gateway within a second.
`plant_faults.py` stopped, because its record had no delivered message of the kind that it corrupts. So this round did not show that the checks can fail.

### Earlier rounds

Nineteen runs from 09668550 to 68e7a7d1, on seeds 7401 to 7427, had 1,155 faults, 4,990 accepted messages and 12,894 verified proofs. Eight were on one frequency. Of the eleven on eight, six were in cells for half of the time.
They gave the findings above. With the final checker, their records have the silent carrier, and one difference between logs, because a message arrived during the last sample. The recorder now waits until the logs are stable.
Four more runs were not assessed: three ended when the testbed's checker met a guest, which it did not know then, and one was stopped.

The checker's first rules gave these false reports, and were corrected: an SOS's copies have several ids; a handheld reports its team more than once; positions have an order of their own; a coordinator proves its own notice to `command`; and a gateway rightly stops admitting a revoked handheld.

The testbed's checker made two false reports of P5, and gained no exemption:

| Report | What happened |
| --- | --- |
| Seed 7415 | A retry arrived 0.5 s after the same bytes had been transmitted and lost. The gateway transmitted them again after 124 s, and the checker had waited 120. |
| A dense fault schedule, simulated by another model | A coordinator repeated a delivery after a pause of 200 s. Its first copy had been transmitted, but before the handheld's contact, so the checker had not recorded it. |

An earlier history checker, which is not in the repository, ran three districts of 20 handhelds at 21a6437f on one frequency. It also covers full disks, resends, answers to call-outs and the command line.
It needed larger disks and the three new pending reasons, and then reported no violation. In two runs it found expired orders that stayed pending at a standby coordinator, which is a known issue.

## The last changes to certificates

The model that reviewed certificates made further changes that nobody had read. This check read 89f23db1 to e3ecde72 against the security model, but of 6adae319 only the tests and the resulting roster, issuer and `publish`.

| Change | Verdict |
| --- | --- |
| An emergency suspends a guest's expiry. | It missed bundles, as above. A suspension never outlasts a revocation, and gives no key. |
| The distress frame | Sound. Its signature covers the current statement. A gateway would also raise the alert for a revoked device's frame, but an unmodified device learns of its revocation first, as a simulation confirmed. |
| A coordinator's certificate in the statement; overheard lookups | Sound. Both pass through the ordinary verification. |
| A roster from before 0.2.0; a renewal's lookup; the request for a cell's key | Sound by reading |

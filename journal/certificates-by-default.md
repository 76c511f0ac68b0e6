# Certificates as the only mechanism

[certificates.md](certificates.md) built them behind a switch. A model that had not written them reviewed them against `docs/reference/security.md`, and then removed the switch. No person has audited them.

## The review

Signatures, the limits of a delegation, expiry and replay held. `tests/provisioning/test_invalid_certificates.py` shows that on real processes on loopback:
the API refuses five kinds of forged or over-delegated certificate by name, and a replayed statement changes nothing. A handheld with a forged, over-delegated, revoked or expired certificate is told so over a serial link, and reaches nobody.
The defects were around those checks. All were found by reading or by porting tests, except the call-out, which was measured.

| Defect | Fix |
| --- | --- |
| Nodes compare certificates by one byte. One renewal in 255 never reached the gateways, so renewing 200 guests left one of them expired more often than not. | The issuer shortens the expiry by a second, or takes another address. A wider column would not fit an inventory into one packet. |
| A revoked radio could send the first chunk of a false head. The gateway then asked its backbone peers only for the rest, and the signature failed, as often as the radio liked. | Only a request on the radio resumes. |
| `publish` reported success for a file with a lower statement number, and dropped its revocation. | It compares the revocations, and demands a merge. |
| A forged certificate in a merged `members.bin` counted as a conflict, and revoked the address's holder. | Only a verified one does. |
| A node kept a revocation that a forked statement lacked, but the alert ended after an hour, and a merge ignored that revocation. `publish` then refused every file. | The alert lasts until the merge, which takes it and names the member. That revocation has no signature left, so a merged file must come from a trusted node. |
| `district merge` of a `roster.bin`, as the earlier manual says, reported that nothing was missing. | It reads `members.bin` beside it, or says to merge that. |
| A restored backup issued the district key and command key that a revoked device held. | A backup skips 64 epochs and 8 generations. Only `district backup` can mark one. |
| A node that had missed a serial change skipped to the statement. It then had other relay indexes and signer ids than its peers, and could never verify an added coordinator's aggregate proofs. Without `district upgrade` it never got the missed revocation. | See below. |
| A handheld whose grant failed, because its address had a new holder, never fetched the statement. A coordinator with another's address was never told. | Both are told. |
| One proof of an unknown coordinator made a handheld ask for long proofs until the next statement. | A certificate ends that too. |

These remain. A delegate can give a guest a member's call sign, which makes that name ambiguous, and can fill the archive of names until it is revoked. A recorded distress frame can renew its alert until the next statement.

## A district that is halfway through a serial update

| Option | Verdict |
| --- | --- |
| Restate the serial changes in the first statement (built before) | Rejected, for the defect above. It also refused update files of format 1, and needed a step by the operator. |
| Publish on every node | Rejected: relays are on summits. |
| Nodes finish the founding roster first, and a head's signature covers that roster | **Chosen.** It costs no byte, and about 30 lines: one more type of chunk. |

Early grants, their pages, batches, the cache of later chunks, abandonments on the radio and the spare roster files are deleted. So a node that lacks hundreds of serial changes gets no new revocation before it has them.
The offline merge of serial histories stays. A node of the abandoned history is repaired by `publish` while it is stopped.

## Traces

The switch changed every trace, because gateways sent summaries of no certificates, which drew random numbers, and because a handheld with an SOS asked each router for a key.
Now a node without certificates sends no summary, and only a frame that fails authentication, or that of a cell, causes the request. Two simulated districts on one frequency have the same transmissions as before.

## A later coordinator's first call-out

Every handheld needs its certificate at the same moment. Simulated: 45 founders on a chain of three routers, one frequency, seed 1.

| Design | Shown after 60 s | 180 s | 20 minutes |
| --- | --- | --- | --- |
| A founding coordinator | 45 | 45 | 45 |
| Each handheld looks it up (built before) | 4 | 8 | 25 |
| Lookups are spread over 30 s, and the cell overhears the answer | 15 (seed 2: 15) | 30 (44) | 45 (45) |
| The statement has the certificate, in five pages | 45 (45) | 45 | 45 |

Both are kept, because the second also serves a team, and the minutes before the statement arrives. Adding a coordinator is therefore the one addition that costs airtime.

## An expired guest's SOS

| Option | Verdict |
| --- | --- |
| A period of grace in which it still gets keys | Rejected: it would read broadcasts after a replacement. |
| Carry its envelope in frames that need no key | Rejected: it needs a second outbox, fragments and a way back for the proof. |
| With the key, an emergency suspends the expiry | **Built.** Command can answer, which a rescue needs. |
| Without the key, a signed frame raises an alert, and fetches the renewal | **Built.** The alert has a call sign and a relay, but no position and no siren. |

In cells, the first version repeated that frame every 30 s, and the handheld left the frequency meanwhile. Waiting for a router's frame was worse. The router now answers with an advertisement, which keeps it there.

## A returning handheld in cells

Simulated: three routers, 18 handhelds that each start with an SOS after a key replacement, half of them certified, seeds 1 to 3, custody off. Each row includes the earlier ones.

| Change | Mean time until shown | Over 120 s |
| --- | --- | --- |
| A retry repeats the chunk of the certificate | 109 s | 14 of 54 |
| Any frame of a cell causes the request for the key | 102 s | 11 of 54 |
| The grant ends the backoff of solicitations, and the offer | 85 s | 5 of 54 |
| Control, seed 1: no key was replaced | 68 s | 0 of 18 |

Most of the rest is the search for the cell, which the SOS's own broadcasts on every frequency interrupt. With custody on, the control took 105 s at 508d9f05, which was fixed afterward.

## The targets

Simulated at 39e19fde with `benchmarks/admission.py`, on seeds that tuned nothing: 40 routers, 600 handhelds at 4,000 messages an hour, and 200 volunteers within 20 minutes. Each row is one run, and none had a violation.
An exchange is the volunteer's text and the answer of `command`, from finding a relay. `founders` is the control without certificates.

| Frequencies, seed | Volunteers | Others on time | Exchanges within 60 s | Revocation at the last router |
| --- | --- | --- | --- | --- |
| 8, 6603 | absent | 100.0% | | |
| | founders | 99.6% | 176 | |
| | published, `--revoke` | 99.8% | 178 | 109 s |
| 8, 6606 | published, `--revoke` | 100.0% | 178 | 128 s |
| 8, 6605, 1,400 handhelds | published, `--revoke` | 99.5% | 177 | 233 s |
| 1, 6603 | absent | 100.0% | | |
| | founders | 98.4% | 178 | |
| | published | 98.3% | 188 | |
| | published, `--revoke` | 93.3% | 178 | 157 s |
| 1, 6606 | absent | 99.7% | | |
| | founders | 87.7% | 159 | |
| | published | 90.6% | 169 | |
| | published, `--revoke` | 87.7% | 156 | 179 s |

The control misses the 60 s and, on one frequency, the one point as well, so what remains is the radio's capacity and the time to join a cell. On one frequency, a few volunteers had no proof when the run ended, and a revocation cost 3 to 5 points more.
With `absent --history --seed 6604`, the SOS of a returning handheld was shown within 120 s for 20 of 20 on one frequency (the last after 82 s), and for 16 of 20 on eight (216 s).

Earlier, at 683ced13, seed 6601 gave 98.9% and 160 exchanges on eight frequencies, with two gateways over P3's count of items, and 68.0% on one, where 75.8% were on time without volunteers. Seed 6602 gave 18 and 11 of 20 returning handhelds.

Coverage-guided fuzzing at 12aaebc2 found nothing in 100,371 signed records and 125,374 messages, 240 s each.

# Certificates and one statement instead of a serial roster

## Problem

Every node applies every change of the roster in order, because each signature covers the whole roster that results. An hour after 200 additions (400 updates), 2 of 28 relays had them, and
messages on time had fallen to 79%. A new member's SOS took 17 minutes while its console said "Connected". Early grants, pages of revocations, batches, abandonments and spare roster files all exist to
bypass or repair that order. Short addresses are never reused, so a district ends at 8,000 members.

## The path

About 250 call sites read a `Roster`, and the timing of the two distributors (advertise, request, answer) is tuned for duty cycles, cells and overload. Neither is the problem.

| Option | Verdict |
| --- | --- |
| Certificates beside the serial roster, on by default, and the statement later | Rejected. Revoking a certified member would need a new kind of serial change, with its undo and merge, and all of that would be deleted a day later. |
| A new package with its own frames, timers and key schedule | Rejected. It repeats 700 tuned lines that stay correct. |
| Freeze the roster, and put certificates and the statement behind the same interfaces | **Chosen.** |

1. `roster.bin` stays as the signed list of the founding members, and never changes again. `CertifiedRoster` answers the same queries from it, the certificates and the statement.
2. A statement's number takes the place of the roster's number in the existing advertisements. `StatementUpdater` overrides what an update is, and inherits keys, grants, previews and alerts.
3. All of it is behind `RIDGEMESH_CERTIFICATES=1`, in subclasses. When the switch goes, each subclass absorbs its base class, and the overridden code is deleted. Nothing new is thrown away but the switch.

## Changes to the planned layouts

The first plan gave a certificate a serial (the newest statement that its issuer knew), an issuer's short address, and for a delegate a range and a longest lifetime. The statement's first page had the key of `command`.

| Planned | Built | Why |
| --- | --- | --- |
| A revocation names a statement's number | It names the first key epoch that the device does not get. | A relay without certificates must know when the address is safe again. That is when the epoch before is retired, which it already tracks. It also saves 2 bytes. |
| The delegation is part of a coordinator's certificate | It is a record of its own, inside each guest's certificate. | Founders have no certificate, and a relay that grants a key needs nothing else. A guest has no proof key, so the size is about the same: 258 against 246 bytes with a 10-byte call sign. |
| A longest lifetime | Only a last expiry | A delegate can postdate the start, and a verifier without a clock cannot tell. A limit that nobody can check is none. |
| No time in the statement | A signed time | It is a lower bound that relays share. It keeps the next key from expired guests, and frees their addresses without any revocation. |
| Pages that are rewritten, newest first | An append-only chain, whose newest entries are in the head | Old pages never change, so a node that has 1,000 revocations fetches one page for ten more, not 72. |
| The key of `command` in every head | An entry, with its grants | The head fits one frame with seven revocations. Coordinators get their grants even if the change was published on a handheld. |
| Gateways and coordinators fetch on demand | They replicate everything | Their uplinks are cheap, and a first message then never waits. The radio is the fallback, for a member that nobody has published. |
| "A relay needs none" | It needs one for each key that it grants | The key is wrapped for the device, which presents its certificate once to that relay. |

Rejected: refusing a forked statement whose key epoch is lower. The node would be behind for ever, and would ask for ever. It accepts the statement, keeps the union of the revocations, and raises the alert.

`messaging/delivery/key_ages.py` stays. Its name suggested the keys of `command`, but it is about the order keys of texts.

## Mistakes

- **Both heads in one write.** The pending and the complete head had a slot each, and completion copied one to the other. A simulated power loss tore both in 1 of 10 seeds. The two slots now alternate.
- **One state for radio and backbone.** A forged key grant on the radio made a gateway ask its backbone peers for a certificate, instead of the statement. Any past member could have delayed a revocation there. Found by reading; the test fails on the earlier code.
- **A revoked delegate can still sign.** Each void certificate went into the archive of replaced ones, so it could have flushed 24,576 names. Its certificates now only fill empty slots.
- **The statement before the key.** That order is right for a relay, which grants keys. A returning handheld needed up to seven round trips. See below.
- **A handheld that knows only revoked coordinators** held its SOS, because nothing made it fetch the new one. The statement's grants name it.
- **A new request type crashed the serial updater,** with the switch off. An existing test of malformed frames found it before it was merged.
- **The measurement of a router's memory ignored base classes,** so the subclasses hid static data from it. Its own tests failed with the switch on, and it now follows the method resolution order.
- **`len(roster)` meant three things:** the founders, the highest address, and the size by which nodes spread their transmissions. The benchmark has 600 founders, and so could not show it.
- **Bundles came later, and nothing fetched their certificates.** In a chain with one forwarder, texts from later members, and the SOS of an unpublished one, got no proof in ten minutes. Each holder now asks the previous one.
- A lookup by packet never reached a handheld without a relay: the two share no route and no mesh time. The frames of updates need neither, so they carry it.

## Measurements

All are simulated, with `benchmarks/admission.py`: the default modem, 40 routers, 600 handhelds at 4,000 messages an hour, and two coordinators. 200 volunteers start within 20 minutes, and each exchanges
a message with `command`, which adds 1,200 an hour. Each row is one run. On one frequency, runs differ by several points. `founders` is the control: the same volunteers, in the founding roster.

| Frequencies, seed | Volunteers | Others on time | Of 200, proven within 60 s of finding a relay | Revocation at the last router |
| --- | --- | --- | --- | --- |
| 8, 4001 | none | 99.9% | | |
| | published, and a revocation | 99.8% | 187 (182 answered; the last after 284 s) | 134 s |
| | not published | 100.0% | 55 (median 80 s) | |
| 8, 4002, 1,400 handhelds | published, and a revocation | 99.1% | 167 (the last answer after 546 s) | 182 s |
| 1, 4001 | none | 99.8% | | |
| | founders | 96.2% | 170 | |
| | published, and a revocation | 91.0% | 155 (152 answered) | 171 s |
| 1, 4002 | none | 99.3% | | |
| | founders | 91.7% | 168 | |
| | published, and a revocation | 83.1% | 156 (138 answered) | 200 s |
| 1, 4003 | none | 99.2% | | |
| | founders | 84.9% | 142 | |
| | published | 87.6% | 144 | |
| | published, and a revocation | 83.4% | 132 | 239 s |
| 1, 1101 (tuned on) | none | 98.3% | | |
| | founders | 78.1% | 125 | |
| | published | 82.9% | 146 | |
| | not published | 75.4% | 39 | |

On one frequency, the targets of one point and of 60 s are missed, and the control misses them too: the district has no room for 1,200 more messages an hour. With seed 4003, some volunteers of every run had no proof when the run ended. The revocation costs a further 4 to 9 points, because every handheld then needs a key.
A volunteer whom nobody has published presents its certificate over every hop, which that district cannot afford.

Twenty handhelds were off through 500 additions and 10 revocations, and each sends an SOS as it starts. The target is 120 s.

| Order of requests | Seed | One frequency | Eight |
| --- | --- | --- | --- |
| The statement, then the key | 1101 | 16 of 20, the last after 279 s | 1 of 20 |
| The key, then the statement (built) | 1101 | 20 of 20, the last after 89 s | 10 of 20, the last after 385 s |
| The same | 4001 | 19 of 20, the last after 128 s | 18 of 20, the last after 146 s (with faster joins of cells) |

A relay must know a device's X25519 key to grant it the district key. The device presents its whole certificate, in two or three frames after a demand.
The alternative was a signature over a *claim* (address, key epoch, expiry, X25519 key and a 26-byte digest of the rest), which fits the request's frame.

| After a revocation | Founders | Whole certificate (built) | Claim |
| --- | --- | --- | --- |
| Every node has the key, at a 1% duty cycle over three hops, seeds 1101 to 1108 | 328 to 894 s, mean 517 s (serial roster) | 690 to 1,564 s, mean 917 s | 584 to 1,312 s, mean 746 s |
| On time with 600 such handhelds on one frequency (`--certified`), seed 1101 | 95.7% | 88.8% | 90.4% |
| The same, seed 4004 | 94.1% | 90.8% | 91.0% |

The claim was built and rejected. It gained a fifth under the duty cycle, and nothing measurable in the district. So the loss of 3 to 7 points against founders is unexplained. Without the revocation, seed 1101 gives 97.3%, and 98.3% with founders.
It adds a second credential, does not serve a delegate's guests, and leaves the relay nothing for a preview of the next key.
At that duty cycle the revocation itself reached the last relay in 148 to 836 s, against 192 to 620 s. A shorter delay between chunks gained nothing.

A gateway retains under 4 kB of objects for 1,400 certificates (`tracemalloc`, with a real file). Coverage-guided fuzzing of the two new targets found nothing in 150 s each, which is only 31,000 and 44,000 inputs.

## Remote commands

A relay has no clock and no mailbox, so a command is a challenge and a signed response, in HEALTH packets.

| Option | Verdict |
| --- | --- |
| A counter for each coordinator | Rejected: it needs a durable table, and an empty disk accepts every recording. |
| Keep the settings once the relay has a parent | Rejected: hearing a parent does not show that the parent hears it. |
| A random token that works once, and a second command as the confirmation | **Chosen.** The trial's file is deleted before it is used, so a crash or a power loss undoes it too. |

A gateway is confirmed over its uplink, so a radio setting that cuts off only its subtree is kept. It can still be commanded back.

## What failed with the switch on

This was the state before [certificates-by-default.md](certificates-by-default.md).

45 of 3,895 quick and interoperation tests fail only with it, without the console's. An earlier run of the slow tests of provisioning and cells had 35 failures in 108. The other slow tests have not run with it.

| Tests | Cause |
| --- | --- |
| `test_forks`, `test_large_updates`, `test_key_behind_roster`, `test_unsaved_revocation`, `test_proof_keys`, and parts of `test_commands`, `test_distribution`, `test_outdated_handheld`, `test_roster`, `test_broadcasts` and `test_full_disk_processes` | They assert the serial mechanism, its numbers or its files. Port each property that still applies, and delete the rest with the code. |
| The upgrade test of exports | It copies `roster.bin` alone. |
| Three strict expected failures: a gateway that was added while a handheld was off, and a text and an SOS after four revocations of coordinators | They pass. |
| `test_handover` | It mocks the list of addresses. |
| The overloaded owner of `test_command_transport` | A retry comes 80 ms before the queue opens, so the proof takes 10.3 s instead of 9.1 s, against a limit of 10 s. |
| The large cell of `test_large_districts` | Timing. Not traced. |

These were open in the product:

- An SOS without the district key is not carried. So a returning handheld misses 120 s in cells, and an expired guest's SOS reaches nobody.
- An expired guest that lacks the newest key hears of its renewal only from a file. So does a relay that missed the serial addition of another relay.
- An update file of format 1 that contains changes is refused, and needs `district upgrade` first. A founder's card cannot add a proof key.
- Caches keyed by `roster.number` ignore new certificates, and a stored team can list an address that has been reused. A handheld estimates the district's size from its last file, so an early one backs off too little.
- A gateway's report to the planner omits a relay that nobody has published. A handheld that hears no relay cannot look up a call sign.
- A device whose address conflicts learns that only when it presents its certificate.
- Replaced certificates are archived but not replicated, so a new coordinator cannot name the sender of an old message from a reused address.
- The first broadcast of a certified coordinator causes a lookup from every handheld. In cells, one broadcast answer would serve them all.
- An authority that is restored from an old backup can still issue a key epoch twice, as with the serial roster.

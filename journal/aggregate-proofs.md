# Aggregate BLS proofs

## Problem

Proofs took 26% of the airtime, twice as much as payload, and about two thirds of them go from a coordinator to a
handheld. [Sharing an Ed25519 signature](shared-proofs.md) saved little, because proofs in one frame rarely have one signer.
BLS signatures of different signers add up without any key, so the gateway can merge them.

## Decisions

Only the chosen options were built. The others were rejected by calculation.

| question | chosen | rejected |
| --- | --- | --- |
| Which message does a share prove? | The handheld tries its recent attempts. | A reference costs one byte a share. In the run below, 70 wrong guesses occurred for 654 proofs. |
| How does a handheld learn the other ids? | XOR differences, so that one id is free | Whole prefixes cost 16 bytes more for each aggregate. |
| What if its roster lacks a key? | Only the first copy of a message gets a share, and a retry gets Ed25519. [Later](region.md#start-up-work-and-repeated-proofs), a prompt retry had to ask for that. | A roster number in each message costs airtime forever, and says nothing about the cosigners' keys. |
| Where is the public key? | In a list after the roster's index, with a change type of its own (163 bytes). The same change upgrades an older district. | An addition with the key has up to 323 bytes, but update chunks have one-byte offsets and a buffer of 227. |
| Where does the gateway keep each aggregate's first id? | In unused rows of the remote table, for 64 aggregates | The arena had no 150 bytes to spare. |
| What if the radio refuses the merged packet? | It is queued before the old one is cancelled. | After cancelling first, the old packet might be refused too. |

`pyblst` verifies one share in 1.7 ms and adds 0.5 MB of resident memory. `py-arkworks-bls12381` took 2.6 ms and 1.2 MB, and
was the independent implementation in the tests. They have since changed roles, because `pyblst` has no wheels for 32-bit ARM.
On a busier machine the new library signs in 0.7 ms and verifies in 3.8 ms.

The [Ed25519 batches](direct-slots.md) are gone. They covered the same proofs, and their batch of two (66 bytes) was hardly
shorter than an aggregate of two (68).

The first id cache was keyed by a prefix of the signature. A test's all-zero signature matched the zeroed rows, passed as
verified and raised an exception in the gateway. The key is now a hash of the payload.

## Handhelds' proofs

A handheld's proof is the bare signature: 48 bytes instead of 65, for the 26% of the generator's messages that a member sends to
a handheld, and for each answer to a call-out. It needs no signer id, because the candidate message names its recipient.

| question | chosen | rejected |
| --- | --- | --- |
| Where are the keys? | In the coordinators' list, with no new format. A signer id counts only coordinators' keys, so it still has one byte. | A second list needs a roster format and a change type. |
| Can a further share be under 19 bytes? | Hardly. P1 binds each share to 16 bytes of its id, and every verifier needs all of them. The handheld's address takes 13 bits. | A signer id in the address's 3 spare bits, if an earlier share has the same one, saves at most 1 byte. |
| Can the signature be shorter? | No. | It has 382 bits. The recipient could find 6 omitted ones by up to 64 subgroup checks, for 1 byte. |

## What others learn

A listed handheld and the gateway learn the id prefixes of all shares, and anyone in range learns their differences. An id is an
HMAC under a secret of the two ends, so a prefix confirms no guess. It authorizes nothing either: queries and fragment reports
name it only inside an envelope. A message with an unsalted id, from an older outbox, never gets a share. A stored proof shows
the cosigners' keys and prefixes, but not their handhelds.

A third party needs a second preimage of 128 bits to reuse a share. The sender knows the salt, and so could prepare two
messages with one prefix in about 2^64 hashes.

## Measurements

One simulated run each of `ridgemesh scenario --seed 7 --field --warmup 600 --duration 600 --drain 200`, on a development
version of the radio that was overloaded there. No run had a violation.

| coordinators' proofs | airtime of all proofs | proven, of 697 | on time |
| --- | --- | --- | --- |
| Ed25519 | 629 s | 606 | 55% |
| single shares | 536 s | 595 | 61% |
| merged shares | 484 s | 629 | 61% |

With merging, 334 of 654 shares arrived together with others. Verification took 1.4 s of the simulation's 110 s of CPU time.

On the finished radio (0b39a11, seeds 416-430, `--field`, simulated), the median district falls below 99% at about 2,450/h with aggregates
and 2,200/h without, by interpolation: a gain of 12%. At 98.3% it is 15%. That is at the edge of the 15% that they had to gain, and within the
noise of 15 seeds. They stay because they also cut the late messages at 3,000/h from 6.7% to 3.6%.

# One signature for several messages

## Problem

A proof takes 69 bytes on a hop, and a location envelope 21. Under a schedule, several proofs often travel in
one frame. A second proof format had to save at least 4% of the busiest radios' airtime.

All figures are simulated: generated districts, 600 s of measured messages, and airtime over 725 s.

## What can be shared

Frame logs of seeds 1, 2 and 5 at 4,000/h, for the four busiest radios of each:

| question | result |
| --- | --- |
| airtime saved if all proofs of one signer in a frame shared a signature | 1.8 to 6.4% |
| proofs from any handheld in the district that follow another in the same frame | 8 of 691 |

The first estimate was up to 19%, and wrong: downward proofs have source 0, so it treated all signers as one.
Only 160 of the 404 proofs that follow another in a frame repeat a signer.

## Options

Only the last row was built. The other sizes are calculated.

| option | bytes per further message | drawback |
| --- | --- | --- |
| a handheld signs once per frame | | applies to 1% of its proofs |
| a hash chain with 16-byte id prefixes | 18, and 32 once | a pair saves 19 bytes |
| one proof per branch, split at relays | 18 | a relay cannot sign, so a split part is longer than a plain proof |
| 8-byte keyed hashes | 10 | only the two ends can verify the binding; saves 16% more |
| one proof per parent, with XOR differences of 16-byte id prefixes | 18 | at most four messages in an item |

The gateway tells the coordinator each sender's parent. The coordinator returns the plain proof, and signatures
over the latest 2, 3 and 4 messages from that parent. The gateway uses one if the previous proof still waits for a
slot, so nothing is held back and it needs no new table. One handheld is the destination, and the others overhear.
Each derives all prefixes from its own, so a false proof needs a second preimage of 128 bits.

## Measurements

Against 6246829. The saving counts 51 bytes per further message on each transmission, as a share of the airtime
with those bytes added. On-time shares are for seeds 1, 2 and 5, one run each.

| load | seeds | saving, busiest radio | five busiest | all radios | on time, plain | on time, shared |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000/h | 1 to 8 | 4.8% | 3.5% | 1.2% | 89, 83, 55% | 94, 84, 57% |
| 6,000/h | 1, 2, 5 | 9.7% | 6.5% | 2.2% | 65, 61, 46% | 65, 60, 50% |
| 8,000/h | 1, 2, 5 | 4.0% | 5.3% | 2.4% | 39, 44, 37% | 64, 48, 41% |

Against the earlier scheduler of ee50cb0, the five busiest saved 2.4% at 4,000/h, and 2.1% with trackers.
Proofs merge mostly in a backlog: in seed 3, the only run that was 99% on time, the five busiest saved 1.2%.

Seed 2 at 8,000/h had three P5 violations with shared proofs and none without. Each was a 101-byte shared proof
that was still queued at one gateway, never sent, after 120 s. Two other packets there had waited 133 s. The
cause was not isolated; long packets may be passed over in slots.

## Choice

Plain proofs stay. e1bdb14 has the implementation, its tests and its docs, and 84fc595 reverts it. Measure it
again when capacity nears 6,000/h, and explain those violations first.

A port to the [repaired schedule](schedule-repair.md) saved 2.7% of proof bytes and no late messages. It had two P5
reports that were not diagnosed, and was dropped too.

[Aggregate proofs](aggregate-proofs.md) later removed the limit of one signer.

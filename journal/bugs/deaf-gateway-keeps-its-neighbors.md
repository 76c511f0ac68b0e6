# A gateway that could not receive did more harm than a dead one

**Symptom.** With every inbound margin 40 dB lower at the busiest gateway, 53% of its handhelds' messages were on time (seed 1101, 2,000 messages/h, simulated).

**Cause.** Any frame from a neighbor erased its misses, and a relay's cost for failures ended at 8 hops. A packet from the gateway even counted as an acknowledgement.

**Fix.** Only an acknowledgement or a proof resets the count of unacknowledged frames. A node whose neighbors have all fallen silent says so in its beacons, which proves to each relay that hears it that the link works in one direction.
A handheld cannot tell it from a working gateway without relays, so it leaves after one or two failed frames. If the node hears no handheld either, it advertises the highest cost, and idle handhelds move too.

| Version, at 2,000 messages/h, from 5 minutes after the fault | Seed 1101 | Seed 1103 |
| --- | --- | --- |
| d6b62f8c | 52% | |
| The count and the beacon's flag | 98% | 74% |
| And the highest cost | | 93% |
| The gateway is switched off | | 93% |

**Wrong guess.** I took one lost frame for each handheld to be cheap. Near a district's capacity it is not, and idle handhelds kept their dead routes until they were paged. The first check on seed 3001 showed that, with 33% against 53%.

**Rejected, on paper.** Withdrawing the uplink would strand the handhelds of a working gateway whose relays have died, because none would ever send to it again. A list of heard neighbors in each beacon costs bytes, and tells handhelds nothing.
Treating unacknowledged frames as a lost parent would make congestion a failure.

**Result.** These are the messages on time of the node's handhelds, from 5 minutes after the fault, at eee9e10c. The command was `benchmarks/field.py CASE --seeds 3003-3005 --coordinators 2`. No promise was broken.

| Case | Seed 3003 | Seed 3004 | Seed 3005 | Within 5 points |
| --- | --- | --- | --- | --- |
| `deaf-gateway`; switched off | 97.6%; 98.2% | 25%; 57% | 51%; 73% | 1 of 3 |
| `noisy-gateway` | 95.8% | 28% | 53% | 1 of 3 |
| `deaf-relay`; switched off | 93.1%; 96.6% | 97.1%; 100% | 89.7%; 94.9% | 2 of 3, and pooled |

**The target is missed where the gateway's loss alone overloads its neighbors.** On seed 3005, handhelds whose other relays were lost or had no uplink kept sending to the gateway, about 100 frames in 5 minutes.
Treating it as lost after two such frames changed nothing (23% and 51% on seeds 3004 and 3005), so that was dropped.
In that trace, the orphans' only other way was a link of 3 dB. The gateway had kept raising their [sequence number](../sequence-numbers.md), which a dead one would not, so they needed a newer one from that link.
Their requests were lost, and they had no uplink for 330 s. With the gateway off, they had one again within 300 s of the fault. A relay now takes no number from a parent that has left two frames unacknowledged.
With that and [the backlog's waits](../late-backlog.md), seeds 3004 and 3005 have 43% and 60% on time, against 56% and 71% with the gateway off (one run each, of 20 minutes). That is still 11 to 13 points short.
In the first five minutes, before the silence is evidence, they have 26% and 58% against 45% and 100%, and the overloaded neighbors drain that backlog slowly.

At af92fe7c, on the unseen seeds 6110 and 6111 with `--duration 1200`, 99.0% and 94.6% were on time, against 99.0% and 100% with the gateway off. Neither district is overloaded by that loss, so this does not show that the hard case has improved.

**Test.** `tests/radio/link/test_estimator.py`.

**Still open.** A gateway that boots with a failed receiver, or still hears its nearest handhelds, keeps its cost, so each handheld loses a frame or two there. One that still hears a relay is neither flagged nor named. One without a relay in range cannot be named.
In a dense district, the silence must outlast a beacon interval of up to 17 minutes.

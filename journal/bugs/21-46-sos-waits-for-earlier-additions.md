# 21.46: a handheld that was off cannot use a new gateway until it has every earlier addition

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** While a handheld was off, 30 handhelds were added, and then a gateway. Beside only that gateway, its SOS took 512 to 558 s in three runs, against 25 and 27 s if the gateway was added first.
An emergency order from a coordinator that was added last took 499 and 572 s. Release 0.5.0 took 583 s for the SOS.

**Cause.** A node rejects a sender that its roster lacks, and applies additions strictly in order. Only keys and revocations overtake them.

**Tried.** A pending emergency could lift the pacing of updates, so the test's scenario was simulated with that pacing removed, with three seeds. It has 61 updates of three chunks each, and a full chunk takes 0.9 s on the air.

| Pacing | Time until command has the SOS |
| --- | --- |
| Unchanged | 628 to 668 s |
| Each request within 0.1 s of the previous chunk, instead of 3 s | 538 to 546 s |
| The same, and no limit of 30% on the server's time for answers | 354 to 396 s |

The handheld's requests are already urgent, because the gateway is unlisted. Most of the time is therefore airtime, and the limit that keeps the channel free for the rest of the cell.
A real addition of a handheld is two such updates, the second with its proof key, which is why it costs about 17 s.
Shorter delays gain under a fifth, and would make the requests of several handhelds collide. Removing the limit gives the whole channel to one handheld, and its SOS still takes 6 minutes. Neither change was kept.

**Open.** The authority signs the whole roster that results from each update, so a node can verify an addition only after all earlier ones. The delay grows with their number under any pacing.
An addition that overtakes others needs a new kind of update and a roster with gaps, which changes the protocol and the stored format.

**Test.** `test_sos_beside_a_gateway_that_was_added_while_the_handheld_was_off` in `tests/node/updates/test_outdated_handheld.py`, simulated, is an expected failure.

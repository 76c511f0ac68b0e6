# 21.46: a handheld that was off cannot use a new gateway until it has every earlier addition

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** While a handheld was off, 30 handhelds were added, and then a gateway. Beside only that gateway, its SOS took 512 to 558 s in three runs, against 25 and 27 s if the gateway was added first.
An emergency order from a coordinator that was added last took 499 and 572 s. Release 0.5.0 took 583 s for the SOS.

**Cause.** A node rejects a sender that its roster lacks, and applies additions strictly in order. Only keys and revocations overtake them.

**Open.** No fix was tried. An addition that overtakes others needs a new kind of update and a roster with gaps, which changes the protocol and the stored format.

**Test.** `test_sos_beside_a_gateway_that_was_added_while_the_handheld_was_off` in `tests/provisioning/test_outdated_handheld.py`, simulated, is an expected failure.

# Beacons and old acknowledgements filled a starved gateway's frames

**Symptom.** At a duty cycle of 1%, a gateway transmitted an admitted reply more than 600 s after its arrival, which breaks P5. The test of that case failed on both its seeds once a beacon had grown by 3 bytes.

**Cause.** Such a gateway gets one frame of 148 bytes in about 165 s. A beacon was due in each, and with up to 14 acknowledgements it took 55 to 60 of those bytes.

**Fix.** While a packet has waited for two minutes under a duty cycle below 10%, a frame has only the four newest acknowledgements. Every other frame omits its beacon, unless that answers a solicitation.
Omitting beacons alone left one violation on seed 6004. With both, seed 6001 had two, for path responses that arrived together behind others. A lookup was judged by a backlog that
did not yet have the responses to the lookups just before it, so a gateway under such a duty cycle now admits one lookup in 5 s.

**Test.** `test_gateways_admit_only_the_replies_that_a_duty_cycle_of_one_percent_can_transmit`, simulated. Both its seeds pass. Any change to the radio gives other runs, so two seeds show little about the rate of such violations.

**Still open.** Admission cannot foresee an emergency's retries, which precede replies and can use several of those frames.

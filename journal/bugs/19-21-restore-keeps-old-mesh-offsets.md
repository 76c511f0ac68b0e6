# A restored node sent an order that had expired

**Found by.** It was a lead from the previous release. The fixer of delivery, a model, reproduced it with two databases and simulated time.

**Symptom.** A node lost its disk, ran on an empty one, and was then restored from its backup. It sent a one-hour order from the backup after two hours without power.

**Cause.** The merge moves the backup's rows to the steady clock of the newer database. It left the backup's [mesh offsets](5-7-time-without-power.md) on the old clock, so the measured downtime was wrong by
that shift. The shift is all the time for which the old host had ever been off. Boots of two databases could also interleave, so that a message was dated by the other's boot.

**Fix.** The offsets move with the rows. Where the boots of the two databases overlap and differ, they lose their offsets, and the wall clock decides once a second clock confirms it.

**Test.** `tests/messaging/store/test_mesh_offsets.py`. The case with a lag of a day and two hours without power fails at eb9421f. It was not shown on real processes.

**Cost.** None.

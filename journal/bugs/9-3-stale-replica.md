# A stale replica replaced a current record

**Found by:** the tester of gateways, a model

**Symptom:** A gateway that restarted with its disk said that an attached handheld had moved, and lost an outsider's reply.

**Cause:** The last answer of the catch-up won, also from a peer that had only held the replica for a while.

**Fix:** An attached record wins, and the survey corrects a wrong claim. A replica that attaches a handheld after the survey causes another.

**Test:** `tests/gateway/peers/test_replication.py`, the first two tests. The finder's script passes on real processes.

**Cost:** One backbone message to each gateway for a late replica.

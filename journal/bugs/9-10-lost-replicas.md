# One lost message or flipped bit voided replicas

**Found by:** the tester of the gateway leads, a model

**Symptom:** A gateway that lost its disk dropped a contacted outsider's replies.

**Cause:** A later acknowledgement counted as cumulative. A damaged header lengthened the holder's lifetimes by a tick, and the owner rejected the whole batch.

**Fix:** A gap or a missing last acknowledgement starts a resynchronization, whose steps now wait for their acknowledgements. Lifetimes are clamped.

**Test:** `tests/gateway/peers/test_replication.py`, the last two tests. Both scripts pass on real processes.

**Cost:** All records cross the backbone again after a loss.

# A wiped handheld with an earlier clock cannot move its hub path (open)

**Found by.** It was a lead from the previous release. The fixer of storage, a model, reproduced it in the gateway rig.

**Symptom.** Outsiders cannot reach a wiped handheld whose clock is behind its last announce, if the path's gateway has forgotten it. With a correct clock, it returns.

**Cause.** The hub ignores an announce that is not newer, and the handheld has lost its counter.

**Fix.** None was built, for lack of time. The gateway must fetch the hub's announce, which its filter drops, and pass that time in the `AnnounceRequest`.

**Test.** `tests/gateway/test_wiped_nodes.py`, an expected failure.

**Cost.** None.

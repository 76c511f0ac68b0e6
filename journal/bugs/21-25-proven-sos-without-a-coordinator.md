# 21.25: a proven SOS that had no coordinator did not expedite the update

**Found by** the tester of the final fixes, a model, on real processes.

**Symptom.** The only coordinator proved an SOS and was revoked, and the only gateway lost its flash. The replacement got the SOS after 254, 267 and 374 s.

**Cause.** The fix of 21.22 looked only at the outbox, which a proven SOS has left. Without a coordinator, no repetition leaves, so none is rejected either.

**Fix.** An open SOS counts too. With the finder's script, it then took 108 to 133 s in four runs. No other tester has tried the change.

**Cost.** As for 21.22, and only while the handheld's roster has no coordinator.

**Test.** `test_proven_sos_reaches_the_replacement_of_the_only_coordinator` in `tests/node/updates/test_outdated_handheld.py`, simulated, fails without the fix.

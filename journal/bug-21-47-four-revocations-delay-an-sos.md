# 21.47: four separate revocations of coordinators delay an SOS

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** Four `district revoke` commands, each for one coordinator, were published together in a district of 600 handhelds. An attached handheld's SOS then took 165, 329 and 782 s.
With one command for all four, it took 0.5 to 3.6 s. Release 0.5.0 took 218 s.

**Cause.** Each command starts a generation of the command key, and coordinators accept four generations. That limit assumes that an older sender has no accepted district key either, but that key is valid for another hour.
The handheld's request for the update is therefore not urgent, and waits up to 900 s.

**Open.** No fix was tried. A higher `ACCEPTED_GENERATION_COUNT` only moves the limit, and keeps accepting keys that revoked coordinators hold. A pending SOS should expedite the request, which changes the timing of updates.

**Test.** `test_sos_after_separate_revocations_of_coordinators` in `tests/provisioning/test_outdated_handheld.py`, simulated, is an expected failure.

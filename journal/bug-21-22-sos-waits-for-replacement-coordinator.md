# 21.22: an SOS waits for minutes after the only coordinator is replaced

**Found by** the tester of keys, a model, on real processes.

**Symptom.** A handheld learned that the only coordinator was revoked. A replacement was added and started, and the handheld sent an SOS 15 s later. With 600 handhelds in the roster, it took 209 s to over 780 s in four runs.
It took 0.6 s if the handheld had missed the revocation. Release 0.5.0 took over 480 s.

**Cause.** While the roster has no coordinator, a message to `command` has no destination. No attempt leaves, so no proof or rejection expedites the request for the update, which waits up to 900 s.

**Test.** `test_sos_after_the_only_coordinator_is_replaced` in `tests/provisioning/test_outdated_handheld.py`, simulated, is an expected failure.

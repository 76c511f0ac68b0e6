# 21.22: an SOS waits for minutes after the only coordinator is replaced

**Found by** the tester of keys, a model, on real processes.

**Symptom.** A handheld learned that the only coordinator was revoked. A replacement was added and started, and the handheld sent an SOS 15 s later. With 600 handhelds in the roster, it took 209 s to over 780 s in four runs.
It took 0.6 s if the handheld had missed the revocation. Release 0.5.0 took over 480 s.

**Cause.** While the roster has no coordinator, a message to `command` has no destination. No attempt leaves, so no proof or rejection expedites the request for the update, which waits up to 900 s.

**Fix.** A handheld makes its request urgent while an emergency to `command` is pending, its roster has no coordinator, and a neighbor has shown a newer roster. No format changes.

| Time until command has every SOS | Runs | Before | After |
| --- | --- | --- | --- |
| Real processes, the tester's script | 4 | 209 to over 780 s | 9 to 16 s |
| Simulated, three handhelds beside gateways | 10 | 115 to 910 s | 15 to 25 s |

Without an emergency, and with an SOS but a current roster, a simulated run of 1,000 s sent the same frames before and after the change.

**Limits.** Additions that precede the replacement still come first (21.46). Until a handheld has the update, it refuses other messages to `command`.

**Test.** `test_sos_after_the_only_coordinator_is_replaced` and `test_missing_coordinator_expedites_no_update_without_an_emergency`, simulated, in `tests/node/updates/test_outdated_handheld.py`.

# 21.47: four separate revocations of coordinators delay an SOS

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** Four `district revoke` commands, each for one coordinator, were published together in a district of 600 handhelds. An attached handheld's SOS then took 165, 329 and 782 s.
With one command for all four, it took 0.5 to 3.6 s. Release 0.5.0 took 218 s.

**Cause.** Each command starts a generation of the command key, and coordinators accept four generations. That limit assumes that an older sender has no accepted district key either, but that key is valid for another hour.
The handheld's request for the update is therefore not urgent, and waits up to 900 s.

**Fix.** The coordinator already answers such an envelope with an authenticated rejection. If a handheld gets one while an emergency to `command` is pending, its requests are urgent for 2 minutes, so also if it hears of the update only later.
It resends its messages to `command` as soon as its roster has another command key. No format changes, and coordinators accept the same four generations:
a higher `ACCEPTED_GENERATION_COUNT` would only move the limit, and keep accepting keys that revoked coordinators hold.

| Time until command has every SOS | Runs | Before | After |
| --- | --- | --- | --- |
| Real processes, the tester's script | 3 before, 8 after | 165 to 782 s | 34 to 39 s in seven runs, 61 s in one |
| Simulated, three handhelds beside gateways | 20 | 402 to 1,022 s | 42 to 56 s |
| The same, with each SOS sent at the publication | 20 | 404 to 946 s | 50 to 66 s |
| Simulated, two of the three behind two relays, with 5% loss | 20 | 382 to 1,030 s | 116 to 322 s |
| Simulated, 20 handhelds with an SOS beside one gateway | 6 | 776 to about 1,200 s, the limit of a run | 394 to 774 s |

The script's own limit is 60 s, which the run of 61 s missed. The simulations spread requests as in a district of 600.

**Cost.** Each handheld with a rejected emergency fetches the updates at once, and that takes airtime. Rejected routine messages expedite nothing, because every handheld's position reports are rejected at the same time.

**Limits.** The SOS still waits until the handheld, and each relay before it, has the updates up to an accepted command key. Routine messages to `command` wait for the usual request, up to 15 minutes.
One `district revoke` for all coordinators avoids both.

**Test.** `test_sos_after_separate_revocations_of_coordinators`, which was an expected failure, `test_sos_that_is_rejected_before_the_first_advertisement_expedites_the_update`
and `test_only_a_rejected_emergency_expedites_the_update`, all simulated, in `tests/node/updates/test_outdated_handheld.py`.
`test_routine_text_after_separate_revocations_is_on_time` is the expected failure for the rest.

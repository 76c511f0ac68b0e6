# 21.23: after four separate revocations, a new coordinator misses an SOS that a revoked one has proven

**Found by** the tester of keys, a model, on real processes.

**Symptom.** A coordinator proved an SOS and went off. Four commands revoked four coordinators, and another started with an empty log. With the sender off, it showed no SOS in 240 s, although a gateway had the copy; so did release 0.5.0.
With the sender on, it took 241 and 362 s after a restart of the gateway, and over 480 s without one. After one command for all four, it took 6 to 7 s.

**Cause.** A coordinator reads gateways' copies and envelopes under four generations of the command key, and each command starts one. It rejects the sender's repetitions, which are not in the outbox, and so did not count as a pending emergency.

**Partial fix.** A rejection also expedites the update while the handheld has an SOS that is neither acknowledged nor ended. The first repetition after the update then arrives. Repetitions are up to 140 s apart.

| Time until the new coordinator has every SOS, with the senders on | Runs | Before | After |
| --- | --- | --- | --- |
| Real processes, with a restart of the gateway | 2 | 241 and 362 s | 137 and 148 s |
| Real processes, without one | 1 before, 5 after | over 480 s | 226 to 257 s |
| Simulated, three handhelds beside gateways | 10 | 540 to 990 s | 175 to 205 s |

One further run on real processes had no result: the routine text of its set-up, before any SOS or revocation, was not delivered in 240 s. The script keeps no logs, and the cause is unknown; 18 repeats of the set-up passed.

**Open.** With the sender off, the SOS is lost unless a coordinator that has it returns. With the sender on, it can miss the promised 3 minutes.
Reading copies under more keys was not tried: it would accept an SOS that a coordinator revoked longer ago has forged. One `district revoke` for all coordinators avoids the bug.

**Test.** `test_gateway_copy_of_an_sos_after_separate_revocations` and `test_repeated_sos_is_on_time_after_separate_revocations`, simulated, in `tests/node/updates/test_outdated_handheld.py`, are expected failures. Their controls have three revocations.
`test_rejected_repetition_of_an_sos_expedites_the_update` shows the partial fix.

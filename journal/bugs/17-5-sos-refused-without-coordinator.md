# With the only coordinator revoked, handhelds refused an SOS

**Found by.** The tester of the operator's tools, a model, on real processes.

**Symptom.** Between the revocation of a stolen laptop and the addition of its replacement, `sos send` failed, and no teammate was told.

**Cause.** Every message to `command` required a coordinator in the roster.

**Fix.** A handheld's SOS, and any cancellation, is saved without one. It waits with `no_route`, alerts the team and the handhelds in range,
and reaches the replacement. Other messages are still refused with the reason.

**Test.** `tests/messaging/delivery/test_roster_changes.py::test_sos_without_a_coordinator_alerts_the_team_and_awaits_a_replacement`, which
fails at f8f1a7b.

**Cost.** None.

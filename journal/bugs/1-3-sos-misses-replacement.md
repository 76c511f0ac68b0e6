# A pending SOS never reached the replacement of the only coordinator

**Found by.** The tester of command, a model, on real processes.

**Symptom.** A handheld that restarted between the revocation of the only coordinator and the addition of the next one never delivered its
SOS.

**Cause.** With no coordinator in the roster, `MemberTransfer` cached the destination 0 instead of that of `command`.

**Fix.** Each attempt resolves the destination in the current roster.

**Test.** `tests/messaging/delivery/test_roster_changes.py::test_sos_reaches_the_replacement_of_the_only_coordinator_after_a_restart`, which
fails at f8f1a7b.

**Cost.** None beyond that of `1-1-takeover-for-unknown-member.md`.

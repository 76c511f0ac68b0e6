# A later change of members can lose to an earlier one

- **Found by** the tester of the fix of 20.110, a model, on real processes (2 of 2). Release 0.5.0 does not have this bug.
- **Symptom.** A coordinator that lacked a peer's changes of a team's members added one more. The others ignored the new list and read `outdated`. A handheld of 0.5.0 does not report that, and reads `delivered` until the logs merge.
- **Cause.** A list's id must stay below that of any later assignment, so it cannot hold the time.
- **Not fixed.** A second version, for the list, needs a new record. The fix of 20.110 stays, because the old bug silently replaced an order, while this one is shown and `team set NAME` repairs it.
- **Test.** `test_later_list_of_members_prevails` in `tests/incident/test_team_changes.py` is an expected failure.

# A release or list that a handheld ignored read as done

- **Found by** the tester of the core, a model, on real processes (4 of 4).
- **Symptom.** A coordinator with a stale log and a slow clock disbanded a team, or changed its members. The handheld proved the notice and ignored it as older. Nothing read `outdated`, and repeating the command was refused or sent nothing.
- **Cause.** A handheld reported only an ignored team or assignment, not a list. A coordinator applied reports only to members that it had in a team.
- **Fix.** A handheld reports any difference. A member that reports a newer team than its release stays in its last known team as `outdated`, so that the team can be disbanded again.
  The team's name and assignment come from the coordinators' notice, since a handheld must not be able to set them.
- **Cost.** One report for each ignored list.
- **Test.** `test_ignored_release_is_outdated_and_can_be_repeated` and `test_ignored_list_of_members_is_outdated_and_can_be_repeated` in `tests/incident/test_team_changes.py`.

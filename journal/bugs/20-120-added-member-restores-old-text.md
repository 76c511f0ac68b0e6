# An added member's old text became the team's assignment

- **Found by** the tester of the core, a model, on real processes (2 of 2), after the fix of 20.110.
- **Symptom.** A coordinator that lacked a peer's "stop" added a member. The others kept the order, but the team showed the old text, and the `team set NAME` that the manual advises then sent it to all.
- **Cause.** The added member needs a new version, and the team's text was that of the newest version.
- **Fix.** A notice does not count for the team's text if it lists a teammate whose own notice is older and has another text. Its author would have replaced that text, had it known of it. The added member then reads `outdated`.
- **Cost.** None. The added member has the old text until a coordinator repeats `team set NAME`.
- **Test.** `test_added_members_old_text_does_not_become_the_teams_assignment` in `tests/incident/test_team_changes.py`.

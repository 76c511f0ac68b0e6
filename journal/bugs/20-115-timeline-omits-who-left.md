# The timeline did not say who left which team

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A disbandment read "several: Left the team".
- **Cause.** A release has no team or members.
- **Fix.** The text names its recipients, and the team of the previous notice.
- **Cost.** None.
- **Test.** `test_timeline_names_the_team_and_the_members_of_each_release` in `tests/incident/test_team_changes.py`.

# The timeline named a team that its members had left earlier

- **Found by** the tester of clients and connectors, a model, on real processes. It came with the fix of `20-115-timeline-omits-who-left.md`.
- **Symptom.** Hasty was disbanded, and its members were later left out of their roster team. The record had a second "Left the team Hasty".
- **Cause.** The search for the previous team skipped every earlier release.
- **Fix.** It skips only a release that has failed, since only that one is repeated. A departure from a roster team reads "Left the team", as it does without an earlier team. The tester's script passes.
- **Cost.** None.
- **Test.** `test_timeline_does_not_name_a_disbanded_team_for_a_departure_from_a_roster_team` in `tests/incident/test_team_changes.py`.

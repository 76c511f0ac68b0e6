# The team editor offered to replace a team, and created a second one

- **Found by** the tester of the operator's tools, a model, in Chromium on real processes.
- **Symptom.** For a new team "Team1", the console asked whether to replace "Team 1". After OK, both teams existed.
- **Cause.** The editor compared names as the search does, without spaces and accents. The node keeps both.
- **Fix.** The editor compares them as the node does.
- **Cost.** None.
- **Test.** `test_editor_asks_to_replace_only_a_team_that_it_replaces` in `tests/console/test_lists.py`.

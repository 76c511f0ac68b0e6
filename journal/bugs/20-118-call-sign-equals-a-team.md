# A handheld without a team was listed in the team of its name

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With a team Medic and a handheld Medic that had no team, both entries of `team list` had the members of both. The console had the same code.
- **Cause.** Clients matched members to teams by name alone.
- **Fix.** `GET /teams` has `is_call_sign`, which both clients use.
- **Cost.** One more field.
- **Test.** `test_handheld_without_a_team_is_not_listed_in_the_team_of_its_name`, in `tests/daemon/api/test_teams.py` for the command and in `tests/console/test_lists.py` for the console.

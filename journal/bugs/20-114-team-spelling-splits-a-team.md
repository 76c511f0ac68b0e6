# A team of the day could differ from a roster team only in spelling

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** While all of Alpha was in another team, `team set alpha` created a second team. Later messages reached different people by letter case.
- **Cause.** A typed name was matched only with teams that had members.
- **Fix.** It is also matched with the roster's teams.
- **Cost.** None.
- **Test.** `tests/daemon/api/test_teams.py`.

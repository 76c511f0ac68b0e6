# The timeline's search missed other spellings of a call sign

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** `--search alpha-1` found no event of "Alpha 1".
- **Cause.** The search folded letter case and accents, but not `-` and `_`.
- **Fix.** It folds those too.
- **Cost.** None.
- **Test.** `test_timeline_search_treats_the_separators_of_a_call_sign_alike` in `tests/incident/test_team_changes.py`.

# A refused team change was half applied

- **Found by** the tester of the messaging leads, a model.
- **Symptom.** After a 507, repeating the request never told the moved member's old team.
- **Cause.** Each notice had its own commit.
- **Fix.** All notices of a change share one commit, as do those of an SOS's cancellation and of a marker's removal.
- **Test.** `test_team_change_that_cannot_be_saved_changes_nothing` in `tests/incident/test_views_after_faults.py`.
- **Cost.** None.

# Teams were overdue at the wrong times

- **Found by** the tester of command, a model.
- **Symptom.** A silent SOS sender became inactive, a second call-out cleared `overdue`, and a delayed message did not.
- **Cause.** The rules ignored the SOS, and used the last call-out and the time of writing.
- **Fix.** A silent member with an SOS is overdue, the first call-out counts, and a message counts at its arrival.
- **Test.** `test_second_callout_leaves_a_silent_team_overdue` in `tests/incident/test_views_after_faults.py`.
- **Cost.** None.

# A teammate's export had no SOS

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** The GPX file lacked the SOS waypoint.
- **Cause.** The query selected by priority, and the team's copy is routine.
- **Fix.** It also selects by kind.
- **Test.** `test_teammate_that_returns_late_gets_the_sos_and_exports_it` in `tests/incident/test_sos_ends.py`.
- **Cost.** None.

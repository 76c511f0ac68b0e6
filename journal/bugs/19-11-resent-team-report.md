# A resent report of a team was shown twice

- **Found by** the tester of the operator's tools, a model, in recorded histories of real processes.
- **Symptom.** A handheld resent a report to `command` whose proof it had not got. The coordinators listed both.
- **Cause.** Each report is an event, so only an equal message id made it a copy. A resend has another id.
- **Fix.** An equal order key and creation time, which a resend keeps, also make it a copy. A report also keeps its own order key: only an assignment is stored below a later version, which had hidden the resend of a superseded report.
- **Test.** `tests/incident/test_resent_team_report.py`, simulated.
- **Cost.** None.

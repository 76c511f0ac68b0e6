# An SOS behind 50 newer ones was forgotten

- **Found by** the testers of command and of clients, models.
- **Symptom.** It lost its copy and its team's flag, was never cancelled in TAK, and was not listed when it reopened.
- **Cause.** Internal callers read the API's first page, whose SQL had a state rule of its own.
- **Fix.** SQL omits only alerts that have certainly ended, and `SosAlert.state` decides. Internal callers have no page.
- **Test.** `test_acknowledged_sos_keeps_its_copy_behind_many_newer_ones` in `tests/incident/test_sos_ends.py`.
- **Cost.** Each listing evaluates every alert that has not ended.

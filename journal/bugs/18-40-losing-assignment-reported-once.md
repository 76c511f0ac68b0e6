# A second assignment that lost was shown as delivered

- **Found by** a model, from the code.
- **Symptom.** A coordinator with an empty log and a slow clock showed its assignment as delivered, while the handheld stayed in its team.
- **Cause.** A handheld reported its assignment once, and an earlier coordinator had got that report.
- **Fix.** It reports again for each losing notice that arrives after its last report. Each report is its own inbox row: at first, coordinators kept different ones, which seeds 10 and 14 of `test_equal_logs_give_equal_views` showed.
- **Test.** `test_each_assignment_that_loses_is_reported`.
- **Cost.** One message for each such notice.

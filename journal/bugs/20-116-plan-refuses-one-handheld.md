# A plan with one handheld was refused

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** `plan` wrote no page if the spreadsheet listed exactly one handheld.
- **Cause.** The scenario's traffic needs two.
- **Fix.** Such a scenario has no traffic.
- **Cost.** None.
- **Test.** `test_one_listed_handheld_is_planned` in `tests/testbed/scenario/test_plan.py`.

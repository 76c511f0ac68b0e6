# A point beside missing elevations was the best next relay

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With one small void, `plan` promised 104 km² for a site beside it. The true best site gave 36 km².
- **Cause.** The highest cell's interpolated elevation is NaN if a neighbor is missing, and no terrain obstructs a NaN antenna.
- **Fix.** Only cells that touch no void are candidates. Listed sites were already checked.
- **Cost.** None.
- **Test.** `test_no_relay_is_suggested_beside_a_void` in `tests/testbed/scenario/test_plan.py`.

# No emergency repetition followed a gateway's restart

- **Found by** the independent check of emergencies, by a model.
- **Symptom.** In two runs, a sender made no emergency repetition. Their records were not analyzed again, so this cause is likely and not proven.
- **Cause.** A route change started the hold-down of 5 minutes even if it repeated nothing, as while the SOS was pending.
- **Fix.** Only a repetition starts it.
- **Test.** `test_route_change_that_repeats_nothing_starts_no_hold_down`.
- **Cost.** None. The limit on repetitions is unchanged.

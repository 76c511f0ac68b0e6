# A coordinator's answer to a handheld's call-out was lost

- **Found by** the tester of command, a model.
- **Symptom.** The answer was delivered but not counted, or was refused.
- **Cause.** It went out as `command`, by default.
- **Fix.** An answer is private if its call-out is.
- **Test.** `test_coordinator_answers_a_handhelds_callout` in `tests/incident/test_views_after_faults.py`.
- **Cost.** None.

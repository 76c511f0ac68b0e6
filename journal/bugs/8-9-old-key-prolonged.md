# Later revocations prolonged the first key

- **Found by** the tester of messaging leads, a model.
- **Symptom.** After revocations at 0, 25 and 50 minutes, the first revoked device read an SOS at 66.
- **Cause.** Each grant restarted the one timer of all old keys.
- **Fix.** Each publication has its own age in `KeySchedule`.
- **Test.** `test_later_replacements_and_restarts_do_not_prolong_the_first_key`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** See [the schedule](8-1-second-key-splits-district.md).

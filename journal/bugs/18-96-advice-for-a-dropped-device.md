# A device that a merge dropped got advice that failed

- **Found by** the tester of keys, a model.
- **Symptom.** Its alert said to run `publish`, which refused and named no remedy.
- **Cause.** The device cannot tell whether the merge added it again.
- **Fix.** The alert and the error both say to add it as a new member.
- **Test.** `test_revoked_call_sign_can_be_issued_again_and_its_old_key_opens_nothing` in `tests/provisioning/test_commands.py`.
- **Cost.** None.

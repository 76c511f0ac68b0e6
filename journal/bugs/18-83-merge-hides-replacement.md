# A revocation at a restored authority missed the lost device without notice

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** The backup predated the replacement of a device. `district revoke` printed its call sign, but the replacement was still a member after the merge.
- **Cause.** A revocation names one device, and the merge did not compare call signs.
- **Fix.** `district merge` lists each member whose call sign one history has only for revoked devices. It does not revoke that member: the same two rosters arise when only the earlier device is lost, and a revocation is permanent.
- **Test.** `test_merge_reports_the_device_that_a_revocation_by_call_sign_has_missed` in `tests/crypto/test_roster.py`.
- **Cost.** None.

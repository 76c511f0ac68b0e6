# A relay whose disk had been full fetched no roster

- **Found by** the tester of keys, a model, on real processes. The fix of 17.25 caused it.
- **Symptom.** After 43 revocations on a full disk, a relay requested grants forever and kept roster 1, although space was freed.
- **Cause.** A grant that cannot list its revocations leaves the relay behind, so it requested another. Each one wrote the key and postponed the retry that unblocks the roster.
- **Fix.** A scheduled retry is never postponed, and a blocked router requests no second grant of such an epoch.
- **Test.** `test_relay_fetches_the_roster_after_a_grant_that_lists_no_revocations` and the next test in `tests/node/updates/test_unsaved_revocation.py`.
- **Cost.** The relay then fetches the roster at its neighbor's next advertisement.

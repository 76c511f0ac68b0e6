# The way back issued a key that a revoked device held

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After two revocations, the operator returned to the earlier release and repeated both in one command. The second revoked handheld then showed a call-out.
- **Cause.** The documented steps restored the authority's backup too. Each epoch's key derives from the authority's key alone, so it issued epoch 1 again.
- **Fix.** The way back to 0.2.0 or 0.3.0 keeps the newest district directory, whose format is the same, and publishes its update again. With those steps, the tester's script showed nothing at the revoked handheld.
  The code cannot detect the old steps: once every directory is restored, none records the later epochs, and the earlier release signs the change.
- **Test.** `test_earlier_release_takes_the_revocations_and_keys_since_the_upgrade` in `tests/upgrade/test_downgrade.py` runs the new steps. Only the steps changed, so it also passes with 0.3.0.
- **Cost.** None. The way back no longer loses roster changes.
- **Open.** The tool itself cannot refuse. If the authority and every node are restored, its files equal those of a district that never had the later epochs.
  Three sources outside them were considered. A random key would break the hash chain by which nodes verify keys. An epoch from the clock needs one signed update on the radio for each skipped epoch, of only 4,095.
  A record in the user's home directory is absent on a replacement computer, and unknown to the earlier release that signs after a rollback.
  While any node keeps the later roster, `publish` there refuses, and `district merge` selects an epoch above both.
  `test_restored_authority_issues_no_key_that_a_revoked_device_holds` in `tests/provisioning/test_commands.py` is the expected failure.

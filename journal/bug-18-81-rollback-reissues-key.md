# The way back issued a key that a revoked device held

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After two revocations, the operator returned to the earlier release and repeated both in one command. The second revoked handheld then showed a call-out.
- **Cause.** The documented steps restored the authority's backup too. Each epoch's key derives from the authority's key alone, so it issued epoch 1 again.
- **Fix.** The way back to 0.2.0 or 0.3.0 keeps the newest district directory, whose format is the same, and publishes its update again. With those steps, the tester's script showed nothing at the revoked handheld.
  The code cannot detect the old steps: once every directory is restored, none records the later epochs, and the earlier release signs the change.
- **Test.** `test_earlier_release_takes_the_revocations_and_keys_since_the_upgrade` in `tests/upgrade/test_downgrade.py` runs the new steps. Only the steps changed, so it also passes with 0.3.0.
- **Cost.** None. The way back no longer loses roster changes.

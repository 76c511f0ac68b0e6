# On a full disk, `publish` reported a forked revocation as applied

- **Found by** the tester of keys, a model, on real processes. The fix of 17.25 caused it.
- **Symptom.** A node held a revocation only in memory. `publish` reported a conflicting update as in use, and refused the second publication of a merge.
- **Cause.** It compared the update only with `roster.bin`.
- **Fix.** It also compares it with the running node's roster number and fingerprint, and selects the abandonment by them.
- **Test.** `test_publish_compares_the_update_with_the_unsaved_roster_of_the_node` in `tests/provisioning/test_commands.py`.
- **Cost.** None.

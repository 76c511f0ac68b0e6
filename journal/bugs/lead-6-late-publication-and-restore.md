# A late publication cut a new coordinator off, and a killed `restore` left no state

**Found by.** A tester, a model, as a lead.

**Symptom.** 8c54041 revoked a handheld and added a coordinator, and that change was first published after the upgrade. On real processes of f8f1a7b, the new
coordinator's text to a handheld was still pending after 240 s, with and without `district upgrade`. Separately, a kill between two renames of `restore` left
the node without `state`.

**Cause.** The statuses showed that the new coordinator refused the old district key while the others still accepted it. `restore` swapped two directories.

**Fix.** The first part no longer shows since the changes to key transitions: the same steps delivered the text within 90 s, in both variants. The commit that
ended it was not isolated. `restore` now leaves `state` in place, and swaps the database as a recovery does.

**Test.** `test_coordinator_that_was_added_with_a_revocation_reaches_a_handheld` in `tests/node/updates/test_key_convergence.py`, simulated, which fails at f8f1a7b
with a key as 8c54041 provisioned it.
`tests/messaging/store/test_file_damage.py::test_crash_between_the_renames_of_a_recovery_loses_nothing`, for the swap.

**Cost.** None.

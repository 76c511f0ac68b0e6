# `district install --all` handed out a revoked device

- **Found by** the tester of the operator's tools, a model, with the real commands.
- **Symptom.** After a member was revoked and added again, the directory with its plain call sign on the stick was the revoked one.
- **Cause.** `--all` selected every directory that still had keys.
- **Fix.** It skips and names those that are no longer members. One in which a node has run is still moved, because it may hold messages.
- **Test.** `test_installation_of_all_devices_skips_a_revoked_one` in `tests/provisioning/test_installation.py`.
- **Cost.** None.

# 20.2: the guide did not say that a revoked member's row is added again

**Found by** the tester of the operator's tools, a model, with the real commands.

**Symptom.** After a revocation, the next `district add` with the same spreadsheet also added the revoked call sign, with a new key and no device. The lost device stayed revoked.

**Cause.** That is how a device is replaced, and the command lists each addition. The guide said only that existing members are skipped.

**Fix.** The guide says to delete the row unless the device is replaced. The command still adds the row, because it cannot tell the two intentions apart, and adding a call sign again is the documented way to replace a device.
Its output now names each such replacement, and says how to undo it.

**Test.** `test_addition_names_each_call_sign_that_replaces_a_revoked_device` in `tests/provisioning/test_installation.py`.
`test_revoked_call_sign_can_be_issued_again_and_its_old_key_opens_nothing` in `tests/provisioning/test_commands.py` requires the addition itself.

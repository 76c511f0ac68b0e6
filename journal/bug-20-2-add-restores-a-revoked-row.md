# 20.2: the guide did not say that a revoked member's row is added again

**Found by** the tester of the operator's tools, a model, with the real commands.

**Symptom.** After a revocation, the next `district add` with the same spreadsheet also added the revoked call sign, with a new key and no device. The lost device stayed revoked.

**Cause.** That is how a device is replaced, and the command lists each addition. The guide said only that existing members are skipped.

**Fix.** The guide says to delete the row unless the device is replaced. The command is unchanged, because it cannot tell the two intentions apart.

**Test.** None, as only the guide changed.

# A second coordinator listed running handhelds as missing

**Found by** the tester of the console, a model, in Chromium.

**Symptom.** While a broadcast's proofs were not due yet, the coordinator that had not sent it listed every handheld under Missing.

**Cause.** Only the sender knows when a proof is due. The others have the pending reason `standby`, which the page took for an overdue proof.

**Fix.** They list such a member under "Not confirmed yet", and under Missing once its message has failed or they send it themselves.

**Test.** `test_standby_coordinator_does_not_list_members_as_missing` in `tests/console/test_concurrent_use.py`, on real processes.

**Cost.** Only the sending coordinator's page tells an overdue proof from one that is not due.

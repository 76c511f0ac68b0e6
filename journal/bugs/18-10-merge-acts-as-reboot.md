# Merging a newer backup acted as a reboot

**Found by.** The tester of the operator's tools, a model, as a lead.

**Symptom.** The node's own fix was dated 194 days back. Only the lost clock checkpoint was reproduced, on database files.

**Cause.** A merge discarded both checkpoints if the node's was the older one.

**Fix.** It keeps the backup's checkpoint, unless the backup's rows were moved to another steady clock. A backup from another boot or machine still counts as a reboot.

**Test.** `tests/node/test_backup_faults.py::test_merge_of_a_newer_backup_keeps_its_clock_checkpoint`.

**Cost.** None.

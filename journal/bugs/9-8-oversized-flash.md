# A flash file that was too long stopped the boot

**Found by:** the tester of gateways, a model

**Symptom:** The gateway exited at every start.

**Cause:** `FileFlash` refused the size.

**Fix:** The excess is ignored. A header that cannot be read, or a file that cannot be extended, no longer stops the boot either.

**Test:** `tests/gateway/whitelist/test_flash_faults.py`, `test_flash_file_of_another_size_opens_with_its_content`. The finder's script passes on real processes.

**Cost:** None.

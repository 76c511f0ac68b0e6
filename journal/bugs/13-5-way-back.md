# The documented way back from an upgrade failed

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** After `district upgrade`, the earlier release refused the restored node and the authority's directory.

**Cause.** A restore onto a node keeps its roster, which had the new format, and the steps made no backup of the authority.

**Fix.** The changelog's steps now back up the authority, and restore into empty directories. Rolling a node's roster back in place was rejected, because it
would readmit revoked devices.

**Test.** `tests/upgrade/test_downgrade.py::test_backups_from_before_the_upgrade_run_in_the_earlier_release`.

**Cost.** The return loses the messages and roster changes since the upgrade, so revocations must be repeated.

**Later.** The tester of storage, a model, then found on real processes that the key ages in `district.key` made f8f1a7b end in a traceback after a revocation.
They are now in `district.ages`, which may be lost. The test is `test_key_ages_leave_the_key_file_readable_by_earlier_releases_and_may_be_lost`.

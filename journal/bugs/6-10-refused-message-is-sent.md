# A message that was refused as not saved was sent after a restart

**Found by.** The testers of delivery and clients, both models, on real processes.

**Symptom.** The recipient got a text twice after its sender wrote it again. A refused marker was on the map.

**Cause.** After a failed `fsync`, the commit's frames stay in the log, and the next start applies them. A coordinator's own marker took two commits.

**Fix.** After an I/O error the store makes an empty commit, which overwrites the first of those frames. The marker takes one commit. If a disk stores the
failed commit, loses the overwrite and then loses power, the commit still returns; no write can prevent that on such a disk.

**Test.** `tests/messaging/store/test_file_damage.py::test_commit_whose_sync_fails_is_not_applied_at_the_next_start`,
`tests/messaging/test_own_markers.py::test_marker_whose_proof_cannot_be_saved_leaves_no_trace`.

**Cost.** One page write after each I/O error.

# A wholly lost write-ahead log was not reported

**Found by.** The tester of the operator's tools, a model, on real processes.

**Symptom.** A node lost 20 confirmed messages, and counted no recovery.

**Cause.** The shared index's count of commits applied only if the log had its salt.

**Fix.** It also applies to a log that is missing or has no salt, unless the index shows that every frame was checkpointed.

Two documented limits stay. If a disk loses both the log's end and the index's update, the files equal those of an interrupted commit. A second synced marker
was not built, because a disk that drops synced writes can drop that too. Likewise, a refused commit whose overwrite the disk did not store equals a successful one.

The first limit is outside the promises. P1 requires disks that honor `fsync`, and such a disk can lose only a tail that was never synced. Nothing is confirmed from that:
the connection has `synchronous=FULL`, and a start syncs the log that a killed process left. Under `strace`, a real coordinator sent and received 20 texts each, with 613 writes to the log and 64 syncs.
None of its 396 socket writes, which include proofs and API responses, came between a write to the log and the next sync. No expected failure is possible, because the files equal those of a correct run in which the commit was interrupted.

**Test.** `tests/messaging/store/test_file_damage.py::test_lost_log_is_reported_if_the_shared_index_shows_its_commits`.

**Cost.** An outdated index without its log causes a recovery that may not be needed.

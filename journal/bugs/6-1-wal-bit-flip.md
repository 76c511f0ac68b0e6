# One flipped bit in the write-ahead log discarded every later commit

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** Proven and pending messages were gone after a restart, with no warning, counter or kept file.

**Cause.** SQLite takes the first invalid frame for an interrupted write, and deletes the log when the connection closes. Nothing looked at the log first.
`backup` and `export` did the same to a stopped node. The recovery also moved the log away before it installed the new file, so a crash between the two lost it.

**Fix.** `store/wal.py` reads the log before any connection. An invalid frame is damage if a later commit continues it, if the shared index counts it, or if its
checksum differs by what one flipped bit causes. The checksum is linear, so that test undoes its steps; it cannot locate the bit, because the high bits repeat
with a short period. Recovery overlays all committed frames, and reads a damaged one beside the image that it replaces. Readers refuse a damaged log. The new
file waits as `messages.sqlite.replacement`, and a start completes the swap. Treating every invalid frame as damage was rejected, since a power loss would then
raise a false warning. 100 kills of a busy writer, with rollbacks, gave no false report.

Bytes that are missing from the end of the log still look like an interrupted write when the shared index is lost too. No file then shows that they were synced.

**Test.** `tests/messaging/store/test_file_damage.py::test_flipped_bit_in_the_log_loses_no_commit`.

**Cost.** Each start after a crash reads the log once more; not measured.

# A node exited when its full disk had space again

- **Found by** the tester of storage, a model, as a lead. The fixer of storage, a model, reproduced it in four of four runs on real processes.
- **Symptom.** A node started on a full disk without its reserved files, and refused a message. Once there was space, it began its own restart, and exited with "database is locked".
- **Cause.** On a full disk the connection holds an exclusive lock. The store's cursor retained the statement that had failed, and SQLite defers the close of a connection until its last statement is finalized.
  The earlier test sent no message while the disk was full.
- **Fix.** The store replaces its cursor after every failed statement. This also covers the restart after a background check has found damage.
- **Test.** `test_closing_a_connection_after_a_failed_statement_releases_its_lock` in `tests/node/test_full_disk.py`. With the fix, the tester's script sent a message 4 s after the space was freed.
- **Cost.** None.

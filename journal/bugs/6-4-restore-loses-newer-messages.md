# `restore` set a node's newer messages aside

**Found by.** It was a documented limit.

**Symptom.** Delivered and pending messages from after the backup were gone, and retries were shown twice.

**Cause.** `restore_node` replaced the database.

**Fix.** The salvager merges the backup and the node's readable rows by message id. A proof prevails, then a failure; an intact text prevails over a marked one;
counters take the maximum. A node that started on an empty disk has another steady clock, so the backup's rows are moved to it, and the time in between counts
only as far as both the steady and the wall times confirm it. A stored fan-out drops the recipients that have their rows by now.

The testers of recorded histories and of the operator's tools, both models, found three faults in the first version of the merge:

- It took the node's newest row for the later of the two databases, so a newer backup's pending SOS failed early. The merge now includes the checkpoints, and works in either direction.
- It kept the greater read mark, which covered the backup's unread texts. The mark now stays before the first unread one, so later texts that were read can be highlighted again.
- The node's rows filled the row ids that an archive had freed, and were listed as old and read. They now follow the backup's rows.

`test_backup_that_is_newer_than_the_node_keeps_its_lifetimes_and_contacts` and `test_read_mark_of_one_database_does_not_cover_the_messages_of_the_other` show these.

**Test.** `tests/node/test_restore.py::test_restore_keeps_newer_messages_outcomes_read_marks_and_counters`.

**Cost.** A restore onto a node takes as long as a recovery of both files, needs space for the backup and the result, and always writes the current schema.
Positions that the node archived after the backup return.

**Later.** The tester of storage, a model, then found on real processes that the merge listed a whole and a truncated SOS separately, and dropped the backup's idempotency keys.
The merge now finds copies with the inbox's own `find_other_copy`, keeps the longer text, and takes a missing key from the backup. Both tests are in `tests/node/test_restore.py`.

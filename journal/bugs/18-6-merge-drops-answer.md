# A merge dropped a changed answer to a call-out

**Found by.** The tester of the operator's tools, a model, on real processes.

**Symptom.** After `restore`, a member who had answered "not available" counted as coming.

**Cause.** Rows with the same row id, sender and notice id were taken for copies of one notice. Every answer has the id of its call-out.

**Fix.** That rule excludes answers.

**Test.** `tests/node/test_backup_faults.py::test_merge_keeps_two_answers_that_have_the_same_row_id`.

**Cost.** None.

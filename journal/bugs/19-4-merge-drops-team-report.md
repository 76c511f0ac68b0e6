# A merge dropped a handheld's report of its team

- **Found by** the lead, a model, in the code. The fixer of storage, a model, reproduced it with `restore` on database files.
- **Symptom.** The backup and the node each had another report of the same assignment. After `restore`, only one was left.
- **Cause.** Each report to `command` is an event, but has the notice id of its assignment. The merge took rows with equal row ids for copies.
  Its other rule, which the running node also uses, was called without `is_to_command`, and so merged reports with any row ids.
- **Fix.** Both rules now see that field.
- **Test.** `test_merge_keeps_two_team_reports_that_have_the_same_row_id` in `tests/node/test_backup_faults.py`.
- **Cost.** None.

# Failed removals and differing member lists were not repaired

- **Found by** the tester of command, a model.
- **Symptom.** A removed member kept its assignment. After a partition, handhelds lacked a teammate and read as delivered.
- **Cause.** Notices without a team were not listed, and only texts were compared.
- **Fix.** `team set` and `team disband` resend failed removals, and a differing list is `outdated`.
- **Test.** `test_members_with_different_lists_are_outdated_after_a_partition` in `tests/incident/test_views_after_faults.py`.
- **Cost.** None.

# A team named the wrong member after a roster merge

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After `district merge`, a handheld listed another member as its teammate.
- **Cause.** A team notice has short addresses, which a merge changes.
- **Fix.** After a merge, a coordinator sends the list again. Its id is the old id plus one, so a stale coordinator cannot override a later change. The timeline names a notice's recipients if it went to the whole team.
- **Test.** `test_team_is_told_the_short_addresses_of_a_merged_roster` in `tests/incident/test_views_after_faults.py`.
- **Cost.** One notice for each member of an affected team.

The tester of command, a model, found that such a repeated list showed an obsolete assignment as the newest message. A notice that loses to
a later version is now listed before it, as late. The test is `test_assignment_that_loses_is_listed_before_the_one_in_force` in
`tests/messaging/delivery/test_notice_copies.py`.

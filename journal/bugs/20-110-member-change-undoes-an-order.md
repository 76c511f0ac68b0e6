# A change of members undid a peer's order for the rest of the team

- **Found by** the tester of the core, a model, on real processes (4 of 4).
- **Symptom.** One coordinator ordered a team to stop, or disbanded it. Another, whose log lacked that, moved one member elsewhere. The others then got the old assignment as their newest. Adding or removing a member did the same.
- **Cause.** A notice holds both the assignment and the list of teammates. A new list was sent with the assignment from the stale log, under a new version.
- **Fix.** A member that stays gets the team's present text and the new list under an id just above that of its last notice. Any later change prevails, and the member then reads `outdated`.
  The id follows the member's notice and not the team's, because a member that was just added has a new version.
  The first version also applied to a stated text that equalled the stale log's. The tester of this fix, a model, showed that this later order then lost, so a stated text now always gets a new version.
  That tester also found one timeline row for each notice. The timeline now groups the notices of one change, also across the end of a second, as the next tester showed to be needed.
- **Cost.** No more airtime.
- **Test.** `test_change_of_other_members_does_not_undo_a_peers_order` in `tests/incident/test_team_changes.py`.

# A team's draft reverted a reassignment

**Found by** the tester of the clients, a model, in Chromium on real processes.

**Symptom.** One coordinator typed an assignment and left the editor. Another moved a member to a new team. Saving the draft moved the member back.

**Cause.** The draft stored the whole member list, and the `assigned_at_s` of a roster team stays null when it loses a member. The editor took the difference from the present list for an edit.

**Fix.** The draft stores only the checkboxes that were changed.

**Cost.** A team draft that 0.3.0 left in a browser keeps its name and text, but not its checkboxes.

**Tests.** `test_team_draft_does_not_revert_a_later_move` in `tests/console/test_concurrent_use.py`.

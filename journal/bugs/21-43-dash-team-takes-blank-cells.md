# 21.43: a `-` in one team cell put every member with a blank cell into the team `-`

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** Lone handhelds formed one team, which read `active` while one of them was overdue.

**Cause.** Spellings of a team are unified by their normalized name. That of `-` is empty, like that of a blank cell, and the first spelling won.

**Fix.** A team whose normalized name is empty is no team. The row of an existing member is compared by normalized name, so the spreadsheet of a district that already has the team `-` is still accepted.

**Test.** `test_team_cell_with_only_a_dash_is_blank` in `tests/provisioning/test_installation.py`, and the test after it.

**Cost.** None. A roster that is already signed keeps that team.

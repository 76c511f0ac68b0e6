# 21.50: an en dash or em dash alone in a team cell formed a team

**Found by** a model, as a remainder of 21.43.

**Symptom.** Lone handhelds whose cells held that dash, which spreadsheets substitute for `-`, became one team.

**Cause.** `normalize_name` removes only the ASCII hyphen.

**Fix.** When members are added, a team with only Unicode dashes, minus signs and spaces is no team. `normalize_name` is unchanged, so every existing name resolves as before.

**Test.** `test_unicode_dash_is_blank_in_new_rows_and_matches_an_existing_team` in `tests/provisioning/test_installation.py`.

**Cost.** A signed roster keeps such a team, and its spreadsheet is still accepted, but no new member can join that team.

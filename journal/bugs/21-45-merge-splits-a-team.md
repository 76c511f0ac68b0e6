# 21.45: a merge left one team in two spellings

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** Two histories added members of `Dog Team` and `Dog team`. After the merge, a call-out to one spelling omitted the members of the other.

**Cause.** `district add` unifies the spellings of a team, but `merge_rosters` copied each member's team unchanged.

**Fix.** A member that the merge adds again takes the spelling of the continued history.

**Test.** `test_merge_gives_a_team_one_spelling` in `tests/crypto/test_roster.py`.

**Cost.** None. A roster that an earlier release has merged keeps both spellings.

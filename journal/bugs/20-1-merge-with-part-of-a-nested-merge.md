# 20.1: a merge with part of a nested merge left one history unable to follow

**Found by.** It was a lead from the previous release. The fixer of storage, a model, reproduced it with signed rosters, not on real processes.

**Symptom.** A node had applied only some updates of a merge of two nested forks. `district merge` with its roster, in a directory of the inner fork, added nothing, and nodes of the inner fork could not reach the result.

**Cause.** `is_included` accepted any abandonment of the roster. That one led back only to the outer fork, whose abandonment was in a later update.

**Fix.** It follows the abandonments to a common ancestor, as `publish` does. 5,000 random sequences of forks and merges, some of them partial, then lost no revocation and left no history behind.

**Test.** `test_merge_with_part_of_a_nested_merge_is_reachable_from_both` in `tests/crypto/test_roster.py`.

**Cost.** Such a case now signs a full merge, with a key replacement.

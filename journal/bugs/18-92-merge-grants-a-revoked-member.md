# A node with part of a merge granted a revoked member a key

- **Found by** a model that read the change which keeps revoked members in a merge. The simulator confirmed it.
- **Symptom.** Between the member's addition and its revocation, a node granted it the current district key, which it had never held.
- **Cause.** The merge signs these as separate updates, and every listed member was entitled to the key.
- **Fix.** The merge adds and revokes such members within a key epoch that no node holds, and a node grants or previews no key older than the epoch of the addition. A node with the final key knows the revocations, or withholds that key.
- **Test.** `test_revoked_member_gets_no_key_from_a_node_that_has_only_part_of_a_merge` in `tests/crypto/test_roster.py`.
- **Cost.** Such a merge uses one more key epoch. Nodes of 0.3.0 lack the rule, so upgrade them before a merge.

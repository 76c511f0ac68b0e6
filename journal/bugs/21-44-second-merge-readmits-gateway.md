# 21.44: a second merge readmitted a revoked gateway

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** A gateway was added and revoked in a history that a merge abandoned. The authority was later restored from a backup between those two changes, changed, and merged again. The gateway became a member, with the new district key.

**Cause.** A merge kept the revoked records of handhelds and coordinators only, for their stored messages. The merged roster therefore forgot the revocation of a relay or gateway.

**Fix.** It keeps the revoked record of every role.

**Test.** `test_second_merge_does_not_readmit_a_member_that_the_abandoned_history_revoked` in `tests/crypto/test_roster.py`.

**Cost.** Two updates for each such relay or gateway, and one key replacement. As for the other roles, a node accepts the device between those two updates, but grants it no key.
A merge by an earlier release still lacks the record.

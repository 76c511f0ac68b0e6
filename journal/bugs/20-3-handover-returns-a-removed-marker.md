# 20.3: the handover brought back a removed marker

**Found by** the tester of the handover, a model, on real processes, before any release had the fix of 19.112.

**Symptom.** A coordinator removed a clue and was revoked. The handheld sent the clue again, and the successor's map showed it.

**Cause.** The removal is in the handheld's inbox, and only the outbox is sent again. That was at first kept on purpose, because a thief could have removed the marker. But a removal that has reached a peer outlasts the revocation too.

**Fix.** A marker that its sender knows as removed is not sent again.

**Test.** `test_removed_marker_does_not_return` in `tests/incident/test_handover.py`.

**Cost.** The successor's conversation lacks that marker, as it did with 0.5.0.

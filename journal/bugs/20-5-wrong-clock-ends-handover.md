# 20.5: one message from a slow clock ended the handover

**Found by** the tester of the late changes, a model, on real processes, before any release had the fix of 20.4.

**Symptom.** One message was written at a clock that was days slow. The correctly dated messages before it never reached the revoked coordinator's successor.

**Cause.** The scan ended at the first message that looked over 72 hours old, as if every earlier row were older.

**Fix.** It skips that message and continues.

**Test.** `test_message_that_looks_old_does_not_hide_the_earlier_ones` in `tests/incident/test_handover.py`.

**Cost.** A scan can read every old row of that coordinator once. It uses no airtime for them.

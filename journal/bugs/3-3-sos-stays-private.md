# An SOS to command and to a named coordinator stayed private

**Found by.** The tester of command, a model, on real processes.

**Symptom.** If the named copy arrived first, the SOS had no timeline event and no gateway copy, and the next shift did not show it.

**Cause.** `_has_other_copy` discarded the shared copy as a duplicate of the private one.

**Fix.** `save_inbox_message` completes the saved row: it takes the shared copy's id and moves to the shared conversation. The same holds
for a cancellation.

**Test.** `tests/messaging/delivery/test_notice_copies.py::test_copies_of_an_sos_make_one_complete_row_in_any_order`, which fails at
f8f1a7b.

**Cost.** The event stream reports the completed row again, with the same `row_id`.

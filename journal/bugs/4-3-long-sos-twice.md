# A long SOS was in the inbox twice

**Found by.** The tester of command, a model, on real processes.

**Symptom.** A coordinator that first got a truncated repetition listed the SOS again when the whole text arrived.

**Cause.** `_has_other_copy` recognized a shorter copy after a longer one, but not the reverse.

**Fix.** The longer copy replaces the text of the saved row. The migration to schema 7 and every recovery merge the rows that 0.2.0 stored.
The result has the whole text and the first time of reception. A retry of the removed id is recognized by its text.
`tests/messaging/store/test_schema_sos.py` shows the merge.

**Test.** `tests/messaging/delivery/test_notice_copies.py::test_copies_of_an_sos_make_one_complete_row_in_any_order`, which fails at
f8f1a7b.

**Cost.** The event stream reports the completed row again, with the same `row_id`.

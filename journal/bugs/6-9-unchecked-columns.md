# A flipped bit in a time, sender, id or flag was shown as authentic

**Found by.** It was a documented limit, recorded by the model that wrote the recovery.

**Symptom.** Such a message was shown with the wrong value and no warning. This was shown on database files, and not on running nodes.

**Cause.** The checksum covered only the text and the position.

**Fix.** Schema 6 adds `row_checksum` over the other columns. Triggers maintain it, so no writer can forget it, and an update renews only a checksum that was
valid. Recovery tries each single-bit change until the checksum matches. Otherwise it marks the text, and fails a pending message. Rows of earlier schemas get
none, because rewriting them would need as much free space again.

**Test.** `tests/messaging/store/test_row_damage.py::test_altered_column_is_corrected_or_marked`.

**Cost.** Up to 7 bytes a row. Saving 100,000 rows in one commit took 13.2, 12.9 and 10.5 s of CPU time, against 10.9, 10.7 and 11.0 s. The `sqlite3` shell can
still read the message tables, but cannot write them.

# A latitude out of range removed an SOS

**Found by.** The tester of messaging leads, a model, on real processes.

**Symptom.** A pending SOS was never sent, and a delivered one vanished at command.

**Cause.** Recovery dropped every row that did not parse.

**Fix.** One flipped bit is corrected from the checksum. Otherwise the SOS stays, marked and without its position, and a pending one is sent from its intact
record. Any other invalid row keeps at least its text.

**Test.** `tests/messaging/store/test_row_damage.py::test_sos_with_a_latitude_out_of_range_is_kept_and_sent`.

**Cost.** None.

**Later.** The tester of storage, a model, then found on real processes that one flipped bit in a record's header still removed an SOS, because a cell whose sizes disagree was never parsed.
Recovery now tries each single flip in the header of a page's one unreadable row, and keeps the only result that its checksums verify. It also corrects a flip that changes
a value's type but not its size. `tests/messaging/store/test_cell_header_damage.py` flips every bit of the header. The cost is up to 1,016 parses for each such row.

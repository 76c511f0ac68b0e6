# A line break in a heading dropped every team

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** `provision` succeeded without teams, or refused the spreadsheet.

**Cause.** The header was searched for in physical lines.

**Fix.** Each candidate is parsed as a CSV record. Of 46 generated variants of a roster, none was misread.

**Test.** `tests/provisioning/test_incomplete_input.py::test_heading_may_have_a_line_break`.

**Cost.** The required headings must be in the header's first 32,768 characters.

# One damaged page lost the intact rows below it

**Found by.** It was a documented limit, recorded by the model that wrote the recovery.

**Symptom.** A damaged interior page lost all rows below it, and a damaged header, schema or root page lost every row.

**Cause.** The salvage read only through SQL.

**Fix.** `store/pages.py` reads the leaf pages itself, and `row_repair.py` assigns a record to its table by its column count and storage classes. A leaf whose
cells do not account for its bytes is searched at every offset. SQLite's recovery extension was not usable: Python's `sqlite3` does not include it, and this
build lacks `sqlite_dbpage`. A test compares the result with the migration on each release's recorded directories; it found that the first version omitted the
key of a schema 2 handheld's last fix. Joining overflow pages as `bytes` was quadratic, and took 33 s for one 17 MB value.

**Test.** `tests/messaging/store/test_file_damage.py::test_rows_survive_the_pages_above_them_and_the_header_of_their_own`.

**Cost.** Recovering 100,000 inbox rows took 20.3, 16.9 and 18.8 s of CPU time, against 6.0, 5.7 and 5.8 s, in alternating runs on a shared machine. The node is
offline meanwhile.

# Index damage above 16 MiB was never found

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** The node crashed after every start, or a message stayed pending past its expiry.

**Cause.** A large file got only `quick_check`, which does not compare indexes with tables. `mark_failed` assumed that its row was found.

**Fix.** Every size gets `integrity_check`, in the background where the check is deferred. A missing row is a storage error. An altered id in the index no
longer produces a substitute for a message that was not lost.

**Test.** `tests/messaging/store/test_file_damage.py::test_index_of_a_large_file_is_compared_with_its_table`.

**Cost.** With the row checksums, the full check of 100,000 rows took 2.3, 2.3 and 2.0 s of CPU time, against 0.9, 0.6 and 0.9 s. The two changes were not timed
separately.

# A slow clock during a merge changed the record

- **Found by** the tester of command, a model.
- **Symptom.** The fetched messages were missing from the timeline, also after the clock was set.
- **Cause.** Their times were limited before they were stored.
- **Fix.** The logged time is stored, and only its steady time is limited. The replay of the log restores earlier rows.
- **Test.** `test_wrong_clock_during_a_merge_leaves_no_trace` in `tests/incident/test_log_times.py`.
- **Cost.** A time from a fast clock is shown at every coordinator.

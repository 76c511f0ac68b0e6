# With a fast clock, a short CalTopo outage discarded a fresh fix

- **Found by** the tester of keys, a model, on real processes.
- **Symptom.** The fix was never sent, and the status blamed its age.
- **Cause.** Only a new fix caused a request for the server's time, so a failed request was not repeated.
- **Fix.** The feed repeats it every 5 s while the fix may be fresh.
- **Test.** `test_failed_request_for_the_time_of_caltopo_is_retried` in `tests/daemon/feeds/test_feed_failures.py`.
- **Cost.** None.

# A slow clock still sent old fixes to CalTopo (partly open)

- **Found by** the tester of the tools, a model, on real processes with a mock server. These are remainders of `21-82-caltopo-slow-clock.md`.
- **Symptom.** With a clock an hour slow, a fix of 20 minutes was reported if it had been saved before the clock went wrong, came from a peer, or arrived during an outage of the server.
- **Cause.** A stored time in the future counted as fresh, without a request for the server's time. After an outage, the report was retried before that request.
- **Fix.** A time in the future is judged like one after the arrival. Such an old fix is skipped for good, because the slow clock reaches its time later. After a failure, the request for the time comes first. The tester's three cases pass.
- **Cost.** One more `HEAD` request with each retry while a fix awaits the server's time.
- **Open.** A fix whose delay is about the clock's error (11 and 10 minutes in the tester's fourth case) equals the fresh fix of a sender with an equally slow clock, which must be sent.
  An old fix is also sent if the `HEAD` request fails and the report right after it succeeds. Holding it back would withhold fresh fixes from a server that refuses only `HEAD`.
- **Tests.** `test_coordinator_that_starts_with_a_slow_clock_reports_only_a_fresh_stored_fix` and `test_slow_clock_hides_no_delay_from_the_caltopo_feed` in `tests/daemon/feeds/test_feed_failures.py`. The second has the two expected failures.

# A slow clock sent old fixes to CalTopo

- **Found by** the tester of clients and connectors, a model, on real processes with a mock server.
- **Symptom.** With the coordinator's clock an hour slow, fixes that were 20 and 25 minutes old were reported as current.
- **Cause.** A fix that is dated after its arrival gets the time of arrival, so it looked fresh. The server's clock was consulted only for a fix that looked old.
- **Fix.** The feed also asks for the server's time when a fix is dated over 30 s after its arrival. If its own clock is behind the server's, it judges such a fix by the server's clock. The tester's script passes.
- **Cost.** One `HEAD` request, or one a minute if the server sends no `Date`. A sender whose clock is over 180 s slow, but ahead of the coordinator's, is now skipped, as it is by a coordinator with the right time.
- **Limit.** A fix whose age is within about 180 s of the clock's error still looks fresh. It cannot be told from the fresh fix of a sender with an equally slow clock (`21-90-caltopo-slow-clock-remainders.md`).
- **Test.** `test_coordinator_whose_clock_is_behind_the_senders_reports_only_a_fresh_fix_to_caltopo` in `tests/daemon/feeds/test_feed_failures.py`.

# A fast clock silenced CalTopo

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** With the clock 4 minutes fast, no position was sent, and the status had no error.
- **Cause.** Every fix looked older than 180 s.
- **Fix.** A fix that is too old on arrival sets an error, and the feed leaves its lease to a peer.
  That left a lone coordinator silent, because the report alone cannot tell a fast clock from a delay. The feed now takes a third clock from the server's `Date` header, and also sends a fix that arrived within 180 s and is fresh by that clock.
  On real processes with a clock 240 s fast and a mock server, it sent a fresh fix and skipped one that was 400 s old. 0.3.0 sent neither.
- **Test.** `test_caltopo_feed_with_a_fast_clock_reports_it_and_stops_claiming_its_lease` and `test_lone_coordinator_with_a_fast_clock_reports_only_a_fresh_fix_to_caltopo` in `tests/daemon/feeds/test_feed_failures.py`.
- **Cost.** A delayed report also sets the error, until the next fresh one, and causes a `HEAD` request, at most once a minute while the server answers.
- **Follow-up.** The tester of this change, a model, found that after one delayed fix, every coordinator reported the others. A standby feed now stays so until a fresh fix arrives, and then competes for the lease (`test_caltopo_feed_claims_its_lease_before_it_reports_a_fresh_fix_after_an_old_one`).

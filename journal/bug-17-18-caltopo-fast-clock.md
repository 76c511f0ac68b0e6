# A fast clock silenced CalTopo

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** With the clock 4 minutes fast, no position was sent, and the status had no error.
- **Cause.** Every fix looked older than 180 s.
- **Fix.** A fix that is too old on arrival sets an error, and the feed leaves its lease to a peer. A lone coordinator still sends nothing: it cannot tell a fast clock from a delayed report, and CalTopo would show that one as current.
- **Test.** `test_caltopo_feed_with_a_fast_clock_reports_it_and_stops_claiming_its_lease` in `tests/daemon/test_feed_failures.py`.
- **Cost.** A delayed report also sets the error, until the next fresh one.
- **Follow-up.** The tester of this change, a model, found that after one delayed fix, every coordinator reported the others. A standby feed now stays so until a fresh fix arrives, and then competes for the lease (`test_caltopo_feed_claims_its_lease_before_it_reports_a_fresh_fix_after_an_old_one`).

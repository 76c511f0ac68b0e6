# A delayed fix prevented the takeover of the CalTopo feed

- **Found by** the tester of clients and connectors, a model, on real processes.
- **Symptom.** The forwarding coordinator died. One member's fresh fix arrived, and then another's old one. The standby never sent the first.
- **Cause.** The feed judged its own clock by the last arrival alone, and withdrew from the lease.
- **Fix.** It withdraws only if no member's newest fix is fresh. The tester's script passes.
- **Test.** `test_delayed_fix_does_not_keep_a_standby_caltopo_feed_from_taking_over_a_fresh_one` in `tests/daemon/feeds/test_feed_failures.py`.
- **Cost.** None.

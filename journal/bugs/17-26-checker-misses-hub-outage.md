# The checker is not told of a stopped hub

- **Found by** `.ci/run`, once, on real processes.
- **Symptom.** `test_messages_cross_shards_through_faults_and_a_silent_hub` reported a P5 violation for a reply that reached the gateway about 30 ms before the hub was stopped. All eight messages were delivered.
- **Cause.** The restarted gateway returned the reply to its sender in a challenge, which the stopped hub held. That is the outcome `backbone_down`, but the checker did not know of the outage.
  The testbed's own check of the hub only opened a connection, which the kernel accepts for a stopped process until its backlog is full. So the load also went on, and hid the outage from the gateway for about 100 s.
- **Tried.** Moving the stop to 90 s was undone: its reviewer, a model, found that it removes the case instead of correcting the check.
- **Fix.** The testbed's probe needs an answer. Each unanswered one stops the load and is reported to the checker, which then excuses only a reply that the gateway sent through that hub within the 5 s before.
  The shard test is unchanged. With the earlier failover it showed [a bug of the product](18-120-failback-to-frozen-hub.md).
- **Measured** on real processes. With 0.4 s of backbone latency and a gateway restart 6 s before the reply, the violation appeared in 3 of 3 runs before the fix, and in 0 of 6 after it.
- **Tests.** `test_monitor_reports_a_frozen_hub_that_still_accepts_connections`, `test_hub_outage_excuses_only_a_reply_that_was_sent_through_that_hub`.

# The checker is not told of a stopped hub (open)

- **Found by** `.ci/run`, once, on real processes.
- **Symptom.** `test_messages_cross_shards_through_faults_and_a_silent_hub` reported a P5 violation for a reply that reached the gateway about 30 ms before the hub was stopped. All eight messages were delivered.
- **Cause.** By the code, the restarted gateway returned the reply to its sender in a challenge, which the stopped hub held. That is the outcome `backbone_down`, but the test stops the hub without the checker's knowledge.
  The sender's retry came too late to end the check, because the gateway needs about 120 s to leave that hub, in 0.2.0 too. The testbed keeps sending it load, so the hub probably never looks silent.
- **Tried.** Stopping the hub from 79.9 to 80.2 s gave no violation in 8 runs of 0.2.0 and 8 of this release. Moving the stop to 90 s was undone: its reviewer, a model, found that it removes the case instead of correcting the check.
- **Fix.** None yet: time ran out. The checker needs to learn of an external hub's outage. Until then, this test can fail on rare occasions.

# A coordinator without a hub raised a cancelled SOS again

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** TAK got the alert and an old position every minute, after a peer's cancellation.
- **Cause.** The isolated coordinator took the lease and repeated its last state.
- **Fix.** Without a hub it repeats an event only after 29 minutes, just before that is stale. Never repeating was rejected, because a live SOS would then leave the map when the hub itself is down. A longer outage therefore still raises the alert.
- **Test.** `test_coordinator_without_a_hub_does_not_repeat_an_sos_that_a_peer_may_have_cancelled` in `tests/daemon/test_feed_failures.py`.
- **Cost.** Without a hub, a new TAK client may wait 29 minutes for an event.

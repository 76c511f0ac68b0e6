# A coordinator without a hub raised a closed SOS on TAK after a restart

- **Found by** the tester of keys, a model, on real processes.
- **Symptom.** The alert returned until the peer repeated its cancellation.
- **Cause.** The cancellations that the TAK server had relayed were only in memory.
- **Fix.** The feed stores those that it applies as rows of `counters`, and deletes them once the node has a hub or its own log has the end.
- **Test.** `test_restarted_feed_without_a_hub_does_not_raise_an_sos_that_a_peer_has_cancelled` in `tests/daemon/feeds/test_feed_failures.py`.
- **Cost.** After a restart with a hub, a stored cancellation applies for 45 s more. A restart on a full disk still loses it.

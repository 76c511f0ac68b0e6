# Each update took a round trip

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** At a satellite round trip, a revocation behind 60 additions reached the gateway after 151 s.
- **Cause.** A request was answered with one update.
- **Fix.** After a useful chunk, the node asks that peer for a batch of 32. In the simulator, 121 updates then take 13 s at a round trip of 1.2 s, and 22 s with batches of 16.
- **Test.** `test_long_update_does_not_take_a_round_trip_for_each_change`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** A new message type. A peer of an earlier release ignores it, and then serves about one update a second.

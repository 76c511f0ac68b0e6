# Three faults of the live feeds

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** One member's 5xx blocked CalTopo, a removed marker stayed in TAK, and two positions alternated there.
- **Cause.** The oldest fix was always retried first, a removal had no event, and the forwarder did not know of a peer's private fix.
- **Fix.** Members with failures go last, a removal is a `t-x-d-d` event, and a coordinator tells its peers the time of a private fix that it forwards. TAK and CalTopo were mocks.
- **Test.** `test_older_shared_position_is_not_repeated_after_a_peers_private_one` in `tests/daemon/feeds/test_feed_failures.py`.
- **Cost.** A datagram a minute to each peer for each private fix.

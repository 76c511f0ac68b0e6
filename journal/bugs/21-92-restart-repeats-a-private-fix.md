# A restarted coordinator sends CalTopo its older private fix again (open)

- **Found by** the tester of the last fixes, a model, on real processes with a mock server. 0.5.0 has it too.
- **Symptom.** A member reported privately to one coordinator, and then to another. The first restarted within 180 s, and CalTopo got the latitudes 46.1, 46.2 and 46.1.
- **Cause.** A private fix needs no lease, so the feed sends it at its start, before the peer's announcement of the newer one arrives.
- **Fix.** None was tried, for lack of time. A stored fix would have to wait for the peers' first replies, as the log's items do.
- **Test.** `test_restarted_feed_repeats_no_private_fix_that_a_peer_has_superseded` in `tests/daemon/feeds/test_feed_failures.py`, an expected failure.

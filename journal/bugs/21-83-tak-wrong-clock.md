# A coordinator with a wrong clock keeps the TAK feed (open)

- **Found by** the tester of clients and connectors, a model, on real processes with a mock server. 0.5.0 has it too.
- **Symptom.** The forwarding coordinator's clock is over 30 minutes wrong. If it is slow, positions and alerts are stale when they are sent. If it is fast, no position is sent. The status has no error, and a peer with the right time does not take over.
- **Cause.** The feed dates and filters events by the system clock, and claims its lease whatever that clock says.
- **Fix.** None was tried. Unlike CalTopo, a TAK server gives no time, and the difference between two coordinators does not say which is wrong. A fix needs a third clock, such as the members' GPS times, and changes when leases are given up.
- **Test.** `test_tak_feed_with_a_wrong_clock_sends_a_current_position_or_releases_its_lease` in `tests/daemon/feeds/test_feed_failures.py`, an expected failure.

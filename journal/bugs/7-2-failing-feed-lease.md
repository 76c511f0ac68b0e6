# A failing coordinator kept the feeds

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** With a full disk, or TAK connections that were closed at once, the maps got nothing.
- **Cause.** Each new connection claimed the lease again.
- **Fix.** Feeds follow the storage rule of orders. After a lost connection, the next must outlast an event by 15 s before it claims.
- **Test.** `test_tak_feed_whose_connections_are_closed_stops_claiming_its_lease` in `tests/daemon/feeds/test_feed_failures.py`.
- **Cost.** Two coordinators may send the same events in that time.

# The expiry of a call-out ended every event stream

- **Found by** the tester of clients and connectors, a model, on real processes.
- **Symptom.** A client that read without delay got 256 of 600 `failed` events, and then its stream ended.
- **Cause.** The node publishes all events of one call before any subscriber runs, and a subscription held 256.
- **Fix.** It holds 16,000, twice the size of the largest roster. The tester's script now gets all 600. A client that stops reading is still disconnected after 30 s.
- **Test.** `test_simultaneous_events_of_a_message_to_every_member_end_no_subscription` in `tests/daemon/test_ports.py`.
- **Cost.** A slow client can keep that many messages in memory.

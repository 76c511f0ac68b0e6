# A coordinator without a hub raised a cancelled SOS again

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** TAK got the alert and an old position every minute, after a peer's cancellation.
- **Cause.** The isolated coordinator took the lease and repeated its last state.
- **First fix.** In 0.3.0 it repeated an event only every 29 minutes. That broke the promise of a repetition every minute, and a longer outage still raised the alert.
- **Fix.** It repeats every minute again, and reads what the TAK server relays, which it used to discard. Without a hub, it omits an alert or marker that a peer has ended, and a position that a peer has replaced.
  It leaves a live alert to a peer with a newer position only while that peer repeats it. With a hub it trusts only its log, so that a TAK client cannot silence an SOS.
  On real processes with a silent hub, it still sent the alert once, because it took the lease before it noticed the outage. Any coordinator therefore honors an end for the first 45 s.
  The server was a mock that relays each event to its other clients.
- **Open.** A feed without input, such as UDP, repeats an SOS that ended during the outage. Its inputs are the same whether or not the SOS has ended, so no rule can both repeat every live alert and omit every ended one.
  Freezing the events' `time` was rejected: a receiver that orders by it could let a live alert become stale.
- **Test.** The tests with `without_a_hub` or `isolation` in `tests/daemon/feeds/test_feed_failures.py`, and an expected failure for the open part.
- **Cost.** The feed parses the server's stream, and keeps up to 16,384 events and as many ends.

## A further attempt

A model looked again for a rule for the feed without input, and found none. Stopping the repetitions after some time would let a live alert go stale, which is the worse error. Reading TAK's multicast group would give some UDP feeds an input, but it is a new listener, and does not help a unicast target. Once the hub returns, the feed now cancels each alert that it has raised, however old the end is (bug 19.90).

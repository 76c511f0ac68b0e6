# A call-out that was sent as the uplink failed reached nobody for 10 minutes

- **Found by** the tester of clients, a model, on real processes.
- **Symptom.** The uplink went silent for 10 s. A call-out from that time was not sent again before its first repetition, and every copy read `proof_deferred`.
- **Cause.** A coordinator gives a broadcast to the gateways once, without an acknowledgement, and repeated only single members' packets after a reconnection.
- **Fix.** After a reconnection it resends each broadcast that was due in the outage or the 90 s before it was noticed, if a copy is still pending and no revocation has replaced its key. Gateways ignore one that they have had in the last 400 s.
- **Test.** `test_callout_that_a_failing_uplink_lost_is_sent_when_it_returns` in `tests/incident/test_uplink_outages.py`.
- **Cost.** After an outage of over 5 minutes, a broadcast that had arrived can be transmitted once more.

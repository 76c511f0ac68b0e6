# A handheld that attached during the coordinator's outage missed the call-out

- **Found by** the tester of clients, a model, on real processes.
- **Symptom.** After the uplink returned, the handheld waited for the next repetition of the broadcast, or for its turn among 600 repairs.
- **Cause.** A gateway reports an attachment once, and the coordinator did not ask again.
- **Fix.** After a reconnection it queries the gateways, and resends what is pending for each handheld that they heard since 90 s before the outage was noticed.
- **Test.** `test_handheld_that_attached_in_an_outage_gets_the_callout_when_the_uplink_returns` in `tests/incident/test_uplink_outages.py`.
- **Cost.** An answer states no age under 2 minutes, and does not tell an attachment from another packet. A reconnection during a call-out therefore sends a separate copy to each unproven member that was heard in that time.

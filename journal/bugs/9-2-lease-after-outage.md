# Leases expired after a long uplink outage

**Found by:** the tester of gateways, a model

**Symptom:** After an outage of over four hours, emergencies to half of the idle handhelds failed.

**Cause:** Updates during the outage were acknowledged and discarded, and the gateway ignored the relay's later list for handhelds that it had heard.

**Fix:** A list renews the lease. A handheld whose last update with an uplink is two hours old sends another within 600 s of the uplink's return.

**Test:** `tests/radio/routing/test_registration.py`, `test_listing_renews_the_lease_of_an_attached_handheld` and
`test_update_that_fell_into_an_uplink_outage_is_repeated_afterward`. The finder's script passes on real processes.

**Cost:** At most one update for each handheld after an outage.

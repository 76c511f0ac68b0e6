# A failed order became delivered

- **Found by** the independent check of the previous release, by a model.
- **Symptom.** A shared order stayed pending after its expiry, or was failed and later delivered.
- **Cause.** A coordinator decided before it had its peers' outcomes: with a stale roster, another clock, a slow uplink, or after a pause.
- **Fix.** Each of these now waits, and a change of outcome has an event. A coordinator without an uplink cannot both report the expiry in time and know of a peer's delivery, so that case stays. So does the wait while catching up, which prevents the wrong failure.
- **Test.** `test_absent_author_does_not_fail_an_order_that_a_peer_has_delivered` in `tests/incident/test_shared_views.py`.
- **Cost.** After a pause, proofs and expiries wait for the peers as after a start.

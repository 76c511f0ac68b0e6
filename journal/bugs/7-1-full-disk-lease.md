# A coordinator with a full disk kept the lease

- **Found by** the tester of command, a model.
- **Symptom.** An emergency order failed unsent beside a healthy peer.
- **Cause.** A claim required only a running process.
- **Fix.** For 90 s after a storage failure a coordinator claims nothing, and works only while no peer claims. It also leaves a delivery that it could not save unanswered.
- **Test.** `test_holder_that_cannot_save_leaves_the_orders_to_a_healthy_peer` in `tests/incident/test_leases.py`.
- **Cost.** Two coordinators may send the same order in that time.

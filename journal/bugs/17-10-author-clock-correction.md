# Setting the author's clock failed an order at its peer

- **Found by** the tester of recorded histories, a model.
- **Symptom.** The peer failed a pending order two hours early. With one clock in each claim, it still did after a second order and a restart.
- **Cause.** Orders from before and after the correction need different offsets.
- **Fix.** A claim also states the clock of each order whose offset differs.
- **Test.** `test_orders_from_before_and_after_a_clock_correction_keep_their_lifetimes_at_a_peer` in `tests/incident/test_leases.py`.
- **Cost.** One datagram with each claim for each such order.

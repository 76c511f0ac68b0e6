# A takeover failed an order early

- **Found by** the testers of delivery and of command, models.
- **Symptom.** With clocks an hour apart, the order failed 59 minutes before its expiry.
- **Cause.** The successor measured the lifetime by its own wall clock.
- **Fix.** A lease claim states the author's clock, and each peer stores that offset with the order.
- **Test.** `test_order_keeps_its_lifetime_at_a_coordinator_with_another_clock` in `tests/incident/test_leases.py`.
- **Cost.** A new coordinator message. A peer's expiry can be late by the claim's latency.
- **Follow-up.** The tester of this change, a model, found that a peer which resumed from a pause still failed the order, because it ignored every clock for 2 s. It now fails nothing in that time, and then asks again, which delays its proofs by up to 2 s more (`test_resumed_peer_with_a_fast_clock_takes_over_an_order_from_its_pause`).

# A takeover failed an order early

- **Found by** the testers of delivery and of command, models.
- **Symptom.** With clocks an hour apart, the order failed 59 minutes before its expiry.
- **Cause.** The successor measured the lifetime by its own wall clock.
- **Fix.** A lease claim states the author's clock, and each peer stores that offset with the order.
- **Test.** `test_order_keeps_its_lifetime_at_a_coordinator_with_another_clock` in `tests/incident/test_takeover.py`.
- **Cost.** A new coordinator message. A peer's expiry can be late by the claim's latency.

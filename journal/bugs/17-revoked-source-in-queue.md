# A gateway kept retransmitting a revoked member's order

**Found by:** a model, from a failure of `test_order_of_a_revoked_author_is_not_shown_and_fails`

**Symptom:** A handheld that had just started showed the order.

**Cause:** A change of the roster did not touch the radio queue.

**Fix:** It now discards the queued packets of revoked sources.

**Test:** `tests/radio/test_revoked_source.py`. Simulated only.

**Cost:** None.

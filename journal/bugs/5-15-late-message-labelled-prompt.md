# A repeated broadcast or a queued text was listed after a newer message

**Found by.** The tester of the messaging leads, a model, on real processes.

**Symptom.** A broadcast's repetition at 70 minutes followed its countermand. After a forward clock step, a queued text followed a later
emergency, and an old position replaced that of an SOS.

**Cause.** Both carried the label prompt, so the recipient started a false order epoch.

**Fix.** That of `5-4-false-order-epoch.md`: the label no longer decides the order.

**Test.** `tests/messaging/delivery/test_order_recovery.py`: `test_repeated_broadcast_stays_older_than_its_countermand` and
`test_attempts_in_transit_during_a_forward_clock_step_stay_older`, simulated. Both fail at f8f1a7b.

**Cost.** See `5-4-false-order-epoch.md`.

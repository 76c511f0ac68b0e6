# An order with an unverifiable proof stayed pending

- **Found by** a model, from the code.
- **Symptom.** The order never ended at a coordinator whose roster did not gain the signer.
- **Cause.** The wait for a newer roster had no timeout.
- **Fix.** The wait ends 10 minutes after the proof arrived, or after the start if that is later. A later roster still shows the delivery. 0.4.0 counted the 10 minutes from the expiry, which delayed every such failure by that much.
- **Test.** `test_order_whose_proof_no_roster_verifies_does_not_stay_pending` and `test_order_with_an_unverifiable_proof_has_an_outcome_at_its_expiry`.
- **Still open.** An order that expires within those 10 minutes stays pending until they end, which is the second test's expected failure. Another coordinator has verified that proof, so a failure at the expiry would almost always be wrong, as in bug 1.4.
- **Cost.** A coordinator that gets the roster even later shows a failure first.

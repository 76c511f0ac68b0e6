# An order with an unverifiable proof stayed pending

- **Found by** a model, from the code.
- **Symptom.** The order never ended at a coordinator whose roster did not gain the signer.
- **Cause.** The wait for a newer roster had no timeout.
- **Fix.** The order fails 10 minutes after its expiry, or after the start if that is later. A later roster still shows the delivery.
- **Test.** `test_order_whose_proof_no_roster_verifies_does_not_stay_pending`.
- **Cost.** A coordinator that gets the roster even later shows a failure first.

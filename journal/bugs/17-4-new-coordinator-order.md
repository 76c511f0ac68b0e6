# Handhelds dropped a new coordinator's orders

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** With 600 members, a replacement coordinator's emergency order took 202 s to over 7 minutes.
- **Cause.** A handheld rejected the unknown sender, and still spread its request for the roster over 15 minutes. It ignored that coordinator's proofs too.
- **Fix.** Such a message, or a proof that matches nothing, makes the request urgent. That alone left the order waiting 180 s for its retry in the simulator, so the handheld also keeps up to 16 such packets for a minute.
- **Test.** `test_handheld_of_a_large_district_fetches_the_roster_for_a_new_coordinator`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** A duplicate proof also brings a pending request forward.

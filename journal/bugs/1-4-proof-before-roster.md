# A proof that preceded its roster was dropped

- **Found by** the testers of command and of the operator's tools, models.
- **Symptom.** A coordinator that was off while a member was added showed a delivered order as failed, and a closed SOS as open.
- **Cause.** The log applied each outcome once, and dropped a proof whose signer or BLS key the roster lacked.
- **Fix.** The logged proofs of undelivered messages are verified again at each start and roster change, which also corrects stored failures. Until then such an order stays pending. `test_equal_logs_give_equal_views` merges seeded histories in random order, between roster changes and reboots.
- **Test.** `test_delivered_order_to_a_new_member_is_never_reported_as_failed` in `tests/incident/test_log_convergence.py`.
- **Cost.** Two index look-ups for each undelivered shared message, at each start and roster change.

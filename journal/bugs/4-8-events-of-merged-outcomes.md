# Merged outcomes had no events

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** A subscriber never saw the outcomes that its coordinator learned by catching up.
- **Cause.** Only a message that had been pending in memory was reported.
- **Fix.** Each merge returns an event for every changed message.
- **Test.** `test_outcome_that_arrives_with_its_order_has_one_event` in `tests/incident/test_log_convergence.py`.
- **Cost.** None.

# A refilled coordinator lacked its own messages

- **Found by** the tester of command, a model.
- **Symptom.** Its call-outs, orders and answers were missing.
- **Cause.** The log put a copy for this node only in the outbox, and own rows were selected by an absent author.
- **Fix.** This node's logged proof restores the inbox row, and an author with the own address counts as own. One replay of the log, newest first, corrects existing databases.
- **Test.** `test_refilled_coordinator_has_its_callout_and_its_answer` in `tests/incident/test_views_after_faults.py`.
- **Cost.** The replay applies 250 entries every 0.2 s while the node runs.

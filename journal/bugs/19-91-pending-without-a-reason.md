# A peer's order was briefly pending without a reason

**Found by** the fixer of the console, a model, with the history check on real processes.

**Symptom.** A coordinator that had just resumed listed four shared messages as `pending`, with a null `pending_reason`. The next poll, 6 s later, showed `standby`.

**Cause.** The incident log saves a peer's message before the outbox loads it, and only the outbox knew reasons.

**Fix.** The API reports `standby` for a coordinator's pending message that the outbox has not loaded.

**Cost.** None.

**Tests.** `tests/incident/test_replicated_pending_reason.py`, simulated. The order of events was not repeated on real processes.

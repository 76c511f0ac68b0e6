# Catching up ended early on a slow uplink

- **Found by** the tester of the messaging leads, a model.
- **Symptom.** An empty coordinator was `alone` for 3 to 29 s before it had the log.
- **Cause.** The wait for a first reply was fixed.
- **Fix.** It lasts five times as long as the registration at the hub took, up to 45 s. A peer's slow uplink cannot be measured, so the guide also waits until a peer answers.
- **Test.** `test_coordinator_on_a_slow_uplink_is_catching_up_until_it_has_the_log` in `tests/incident/test_views_after_faults.py`.
- **Cost.** A lone coordinator on a slow uplink resumes its earlier orders up to 45 s later.

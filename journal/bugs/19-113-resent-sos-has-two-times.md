# 19.113: a resent SOS kept two reception times

**Found by** the tester of the last recorded history, a model, once on real processes. The simulator repeats it, also with a text.

**How it showed.** One coordinator saves an SOS, which fails at its sender. Another first saves the resend, which has another message id. With equal logs each showed one row, with its own reception time.
In the tester's run the times were 33 s apart and an incident closed between them, so one timeline lacked the SOS. Every inbox had it.

**Cause.** The inbox merges the copies of a message, but `IncidentLog` compared only the times of one message id.

**Fix.** The time of each merged copy, and each reception entry for its id, now applies to the one row. The time nearest to the writing prevails, as before.
A coordinator that already has the row logs a resend with that row's time. Otherwise a sender with a fast clock would move the reception to its resend, even with one coordinator.

**Cost.** One contact entry for each such resend, because its entry no longer shows when the sender was heard.

**Test.** `different_copies_of_an_sos` and `test_coordinators_agree_on_the_time_of_a_resent_message` in `tests/incident/test_views_after_faults.py`, simulated.

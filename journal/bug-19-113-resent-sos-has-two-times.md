# 19.113: a resent SOS keeps two reception times (open)

**Found by** the tester of the last recorded history, a model, once on real processes. The simulator repeats it.

**How it shows.** One coordinator saves an SOS, which fails at its sender. Another first saves the resend, which has another message id. With equal logs each shows one row, with its own reception time.
In the tester's run the times were 33 s apart and an incident closed between them, so one timeline lacked the SOS. Every inbox had it.

**Cause,** by reading. The inbox merges the copies of an SOS, but `IncidentLog._compare_receptions` compares only the times of one message id.

**Not fixed,** as time ran out; nothing was tried.

**Test.** `different_copies_of_an_sos` in `tests/incident/test_shared_views.py` is a strict expected failure.

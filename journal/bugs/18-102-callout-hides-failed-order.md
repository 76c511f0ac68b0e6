# The copies of a call-out hid a failed order

**Found by** the tester of the clients, a model, in Chromium on real processes.

**Symptom.** After a call-out failed for 250 radios, an earlier order failed with no badge and no row under "Not delivered". Failed position reports did the same, and pending copies hid a pending order.

**Cause.** The console read one page of the outbox, in which each copy is a row, and filtered it afterwards. The other views filter no limited page in this way.

**Fix.** `GET /undelivered/STATUS` omits failed reports and late proofs before its limit. It selects the newest 100 rows, then one copy of each earlier message, then a second, up to 200 rows. Reading every page was rejected, because the console polls every 3 s and failures accumulate.

**Cost.** Each poll sorts up to 10,000 rows. The list stays bounded: a message can be omitted once 100 distinct later messages, or 10,000 later copies, have the same status. [A later fix](19-85-callout-hides-101st-failure.md) raised the first limit.

**Tests.** `test_copies_of_a_callout_do_not_hide_earlier_orders` in `tests/console/test_concurrent_use.py`, and `test_failed_text_is_listed_despite_200_newer_failed_reports` in `tests/console/test_stale_state.py`.

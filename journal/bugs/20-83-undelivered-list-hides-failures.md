# "Not delivered" hid failures beyond the first 200

- **Found by** a model, in the remainder of bug 19.85.
- **Symptom.** With 205 failed orders, the console said "200 failed" and gave no sign of the others. A failure behind 10,000 later ones had no badge either.
- **Cause.** The list is bounded, because the console polls it every 3 s, and the response did not say that it was incomplete.
- **Fix.** The response has `omitted_count`, and the request takes a `page_count`. The console shows the full count and a "Show more" button, and raises the badge when that count grows.
- **Cost.** Each poll also counts the unresolved failures, with up to two index lookups for each. With 30,000 of them, that took 63 ms beside the 70 ms of the list, in one run on a loaded machine.
- **Test.** `test_failures_beyond_the_first_200_are_counted_and_can_be_shown` and `test_new_failure_that_the_list_omits_has_a_badge` in `tests/console/test_lists.py`, and `test_messages_beyond_the_first_page_are_counted_and_listed` in `tests/incident/test_undelivered_list.py`.

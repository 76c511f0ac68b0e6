# The answer of a member that was added during a call-out was not shown

- **Found by** the tester of clients, a model, on real processes.
- **Symptom.** The new member got the broadcast's repetition and answered. Its answer was `delivered`, but the call-out neither counted nor listed it.
- **Cause.** `list_last_answers` and the console kept only the members that have an outbox entry.
- **Fix.** Every member's answer counts. The console lists it without a delivery.
- **Test.** `test_answer_of_a_member_that_had_only_the_broadcast_counts` in `tests/incident/test_views_after_faults.py`, and the end of `test_callout_is_answered_with_one_tap_and_counted` for the console.
- **Cost.** The answers can outnumber a call-out's `member_count`.

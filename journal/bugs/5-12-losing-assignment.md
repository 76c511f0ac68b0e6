# A later assignment from a slower clock was silently ignored

- **Found by** the tester of command, a model.
- **Symptom.** It read as delivered, while the handheld kept the earlier one.
- **Cause.** Versions follow the clocks, and the handheld said nothing.
- **Fix.** The versions still decide, because arrival order would let a delayed order win. The handheld reports the assignment that it follows. The member then reads as `outdated`, and a repeated `team set` draws a higher version.
- **Test.** `test_assignment_that_loses_to_an_unknown_one_is_outdated_and_can_be_repeated` in `tests/incident/test_views_after_faults.py`.
- **Cost.** One message to `command` for each such conflict.

The tester of the console, a model, also saw a delayed "Yes" read as the answer to a later question, because its sender's fast clock hid the
delay. The envelope's label already states that an attempt is over 10 minutes old, and now follows the steady clock. The API shows it as
`is_delayed`, and the command line as `DELAYED`. The test is `test_text_that_waited_is_marked_although_a_fast_clock_hides_it` in
`tests/messaging/delivery/test_order_recovery.py`.
- **Follow-up.** The tester of this change, a model, found that a handheld whose newest notice was a release reported nothing. It now does, and also if both notices have one author. Reporting again for each losing assignment was tried and undone, because coordinators then kept different reports in their timelines.

The tester of the later fixes, a model, found that a fast clock gave a current fix that mark. Positions no longer get it (`tests/messaging/test_delay_mark.py`).

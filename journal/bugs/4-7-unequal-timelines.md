# Timelines differed with equal digests

- **Found by** the tester of command, a model.
- **Symptom.** One coordinator's record lacked a message. A shared text was listed twice, a resend as a new call-out, and a repeated answer not at all.
- **Cause.** Each node kept its own reception time, and the query grouped by author and content.
- **Fix.** The query groups by notice, and answers by order key. A coordinator that sees two reception times over 1 s apart logs the one nearer to the time of writing. The earliest time was rejected, because one slow clock would move every message out of the incident.
- **Test.** `test_coordinators_agree_on_the_time_of_a_reception` in `tests/incident/test_views_after_faults.py`.
- **Cost.** A new kind of log entry, which earlier releases pass on and count as rejected.
- **Follow-up.** The tester of this change, a model, found that the times of long texts were never compared, since a commit request omits them. Each coordinator now logs its time for a message of over 200 bytes (`test_coordinators_agree_on_the_reception_times_of_texts_of_any_length`).
- **Follow-up.** Routine positions now get the same entry, which costs one more entry for each position while two coordinators' times differ by over 1 s. Without that tolerance, every message would cost an entry for each coordinator.
- **Follow-up.** With up to 20 coordinators, the tolerance now applies only to routine positions, so texts, markers and alerts have one time (the case `subsecond`, and `test_coordinators_with_nearly_equal_clocks_have_equal_reception_times`). That costs up to one entry fewer than there are coordinators for each such message.
- **Follow-up.** Coordinators that logged the same messages in a partition had equal digests, and never compared the times. With 2 to 20 coordinators, each now logs its own time for every message that it receives first-hand, except a routine position (`test_coordinators_that_logged_only_the_same_message_in_a_partition_agree_on_its_time`). That costs up to one entry for each coordinator, instead of one fewer.
- **Still open.** A routine position can differ by under 1 s (the case `position_within_a_second`), or by more if it was logged in such a partition (`position_in_a_partition`). So can any short message with over 20 coordinators. Positions are most of the log, and each entry for one would stay after it is archived. Whole seconds in the timeline were rejected, because an answer could then precede its question.
- **Tried and dropped.** Each coordinator adopted the better time of a position from a peer's duplicate, without an entry. In the simulator, 0, 13 and 23 of 30 positions still differed with 2, 3 and 5 coordinators, against all 30 without it, because a commit request goes to one peer. It also adds a write for each position.

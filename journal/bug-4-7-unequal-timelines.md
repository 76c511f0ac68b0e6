# Timelines differed with equal digests

- **Found by** the tester of command, a model.
- **Symptom.** One coordinator's record lacked a message. A shared text was listed twice, a resend as a new call-out, and a repeated answer not at all.
- **Cause.** Each node kept its own reception time, and the query grouped by author and content.
- **Fix.** The query groups by notice, and answers by order key. A coordinator that sees two reception times over 1 s apart logs the one nearer to the time of writing. The earliest time was rejected, because one slow clock would move every message out of the incident.
- **Test.** `test_coordinators_agree_on_the_time_of_a_reception` in `tests/incident/test_shared_views.py`.
- **Cost.** A new kind of log entry, which earlier releases pass on and count as rejected.
- **Follow-up.** The tester of this change, a model, found that the times of long texts were never compared, since a commit request omits them. Each coordinator now logs its time for a message of over 200 bytes (`test_coordinators_agree_on_the_reception_times_of_texts_of_any_length`).
- **Follow-up.** Routine positions now get the same entry, which costs one more entry for each position while two coordinators' times differ by over 1 s. Without that tolerance, every message would cost an entry for each coordinator.
- **Follow-up.** With up to 20 coordinators, the tolerance now applies only to routine positions, so texts, markers and alerts have one time (the case `subsecond`, and `test_coordinators_with_nearly_equal_clocks_have_equal_reception_times`). That costs up to one entry fewer than there are coordinators for each such message.
- **Still open.** A routine position can differ by under 1 s (the case `position_within_a_second`), and so can any message with over 20 coordinators. Positions are most of the log, and each entry for one would stay after it is archived. Coordinators that log only the same messages in a partition have equal digests and never compare them (`test_coordinators_that_logged_only_the_same_message_in_a_partition_agree_on_its_time`). Only an entry of each coordinator for each message would close both. Whole seconds in the timeline were rejected, because an answer could then precede its question. A resend that two sides of a partition save in different orders was not examined again.

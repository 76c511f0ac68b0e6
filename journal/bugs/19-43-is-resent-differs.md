# Coordinators disagreed on which failed copy was resent

- **Found by** three testers, models, on real processes.
- **Symptom.** Two coordinators resent one message at once, and both resends failed. With equal digests, each showed its own as `is_resent`, and offered to resend the other's.
- **Cause.** `find_replacement` ordered failed copies by their row, which is the local order of arrival.
- **Fix.** Shared copies are ordered by what the log holds: the original first, and then by creation time and id. A wrong clock can misorder two resends, so a request also resends the copy that was saved last at this node. It therefore never does nothing for the copy that either order has last.
- **Test.** `test_coordinators_agree_on_which_concurrent_resend_is_the_last` in `tests/incident/test_views_after_faults.py`. `test_equal_logs_give_equal_views` now compares the field.
- **Cost.** With a wrong clock, the one failed copy that offers a resend can be an earlier resend than the last.

# Resent markers were doubled, and removals incomplete

- **Found by** the testers of command, delivery and clients, models.
- **Symptom.** Another coordinator's resend was a second marker. A marker for two members was removed at one.
- **Cause.** The id hashes the author, and a removal went to one recipient.
- **Fix.** Copies with the same time and content are one marker, which a removal of any of their ids removes. Each recipient gets the removal of each id. The ids are unchanged, so no removed marker returns. A removed marker cannot be resent.
- **Test.** `test_marker_that_another_coordinator_resends_is_one_marker` in `tests/incident/test_views_after_faults.py`.
- **Cost.** One removal for each recipient and author.

# A private position report went to command

**Found by.** The tester of the messaging leads, a model, on real processes.

**Symptom.** After one failed write, or with a misspelled `report_to`, the position entered the incident log.

**Cause.** `PositionTracker._send_report` fell back on `command` after any error.

**Fix.** There is no fallback. The status and the log have the error, and a failed write is repeated with the first fix after 10 s.

**Test.** `tests/daemon/devices/test_gpsd.py`: `test_report_for_an_unknown_recipient_goes_to_nobody_else`, which replaces a test of the fallback,
and `test_report_that_was_not_saved_is_soon_sent_to_the_same_recipient`. Both fail at f8f1a7b.

**Cost.** A node whose `report_to` is unknown or revoked reports to nobody until that is corrected.

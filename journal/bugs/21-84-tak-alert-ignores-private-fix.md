# An SOS in TAK does not follow reports to the standby coordinator (open)

- **Found by** the tester of clients and connectors, a model, on real processes with a mock server. 0.5.0 has it too.
- **Symptom.** A handheld whose `report_to` names the standby coordinator sent an SOS to `command` and moved. Its position in TAK followed, and the alert stayed at the first point.
- **Cause.** Only the holder of the lease sends a shared alert, and it lacks the private fixes.
- **Fix.** None was tried. The standby would have to send the alert and the holder omit it. An error in that handover would silence an SOS or raise an ended one, which is worse.
- **Test.** `test_tak_alert_follows_a_report_to_the_standby_coordinator` in `tests/daemon/feeds/test_feed_failures.py`, an expected failure.

# Only the author's timeline had a resent text for `command`

- **Found by** the tester of the operator's tools, a model, in a recorded history of real processes.
- **Symptom.** A coordinator resent a failed text for `command` after an incident had been opened. Its timeline of that incident had the text, and those of the others did not.
- **Cause.** The other coordinators have the original from the log, and discard the resend. The author merged the two only if both were in the incident's period.
- **Fix.** The author omits a resend whose original precedes the period.
- **Test.** `test_resent_text_for_command_stays_in_the_incident_of_its_original` in `tests/incident/test_timeline.py`, simulated.
- **Cost.** None.

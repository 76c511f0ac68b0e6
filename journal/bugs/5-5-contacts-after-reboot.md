# Team states were wrong after a coordinator's host was off

- **Found by** the tester of command, a model.
- **Symptom.** An overdue team was inactive, or an active one overdue.
- **Cause.** Logged times were converted with the present clock offset, which includes the time without power, and then lost against older local contacts.
- **Fix.** Logged contacts have their own table. Their times stay as logged, and the time of the merge limits them on reading.
- **Test.** `test_contacts_from_the_time_without_power_count` in `tests/incident/test_log_times.py`.
- **Cost.** A table and a column in schema 6.

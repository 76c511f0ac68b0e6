# A second archive of an incident lacked its positions

- **Found by** the tester of the operator's tools, a model, in the code. The fixer of storage, a model, reproduced it with the command.
- **Symptom.** The command said that the destination had the record, although the first run had deleted the position reports.
- **Cause.** It did not check whether the incident was archived.
- **Fix.** It refuses, and writes nothing.
- **Test.** `test_commands_export_and_archive_an_incident_and_the_logs_still_converge` in `tests/incident/test_timeline.py`.
- **Cost.** Reports that arrive after the archive stay in the database.

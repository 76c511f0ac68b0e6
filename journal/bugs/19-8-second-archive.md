# A second archive of an incident lacked its positions

- **Found by** the tester of the operator's tools, a model, in the code. The fixer of storage, a model, reproduced it with the command.
- **Symptom.** The command said that the destination had the record, although the first run had deleted the position reports.
- **Cause.** It did not check whether the incident was archived.
- **Fix.** It says that the new record lacks those reports, which exist only in the first archive.
  It first refused instead. A later tester, a model, showed that a coordinator that had archived before catching up could then never write the complete record, so that was undone.
- **Test.** `test_commands_export_and_archive_an_incident_and_the_logs_still_converge` in `tests/incident/test_timeline.py`.
- **Cost.** None.

# Clones that announced in one second went undetected

- **Found by** an earlier test run, and kept as an expected failure.
- **Symptom.** Two copies of a handheld raised no `duplicate_device`, and either could take the messages.
- **Cause.** Their boot announces were identical, so the gateway saw no restart.
- **Fix.** A boot announce carries the instance id. If its time repeats, the gateway starts the usual check with that id, which the other copy answers.
- **Test.** The two tests of equal announces in `tests/node/updates/test_alerts_duplicates.py`, simulated.
- **Cost.** Two bytes for each boot. A gateway of an earlier release drops that announce, and requests another.

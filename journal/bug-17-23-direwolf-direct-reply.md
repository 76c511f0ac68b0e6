# A long direct reply failed through Dire Wolf

- **Found by** the tester of clients and connectors, a model, on real processes with Dire Wolf and a stock client.
- **Symptom.** On an idle channel, one direct reply of 280 or 300 bytes failed in 2 of 5 runs.
- **Cause.** Probably that of the other late replies of outsiders. It was not confirmed separately.
- **Fix.** None of its own. The case passed when it was rerun after those fixes, which proves little for a failure of this rate.
- **Test.** None of its own.

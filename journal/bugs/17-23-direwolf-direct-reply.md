# A long direct reply failed through Dire Wolf

- **Found by** the tester of clients and connectors, a model, on real processes with Dire Wolf and a stock client.
- **Symptom.** On an idle channel, one direct reply of 280 or 300 bytes failed in 2 of 5 runs.
- **Cause.** Probably that of the other late replies of outsiders. It was not confirmed separately.
- **Fix.** None of its own. After those fixes, 10 of 10 runs with Dire Wolf and a stock client delivered replies of both sizes, each in 31 to 38 s.
- **Test.** None of its own.

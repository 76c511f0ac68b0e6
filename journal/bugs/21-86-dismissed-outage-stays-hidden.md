# A dismissed outage warning hid the next outage

- **Found by** the tester of clients and connectors, a model, on real processes in Chromium.
- **Symptom.** "No other coordinator answers" was dismissed, and the page closed. The peer returned and stopped again, and a new page showed no warning.
- **Cause.** The dismissal was kept in the browser, and only an open page removed it when the log became `current`.
- **Fix.** That dismissal lasts only as long as its tab. The tester's script passes.
- **Cost.** Each new tab shows the warning again during one outage.
- **Limit.** A tab that the browser suspends for the whole time between two outages still keeps it.
- **Test.** `test_dismissed_outage_warning_returns_in_a_new_page` in `tests/console/test_concurrent_use.py`.

# A clock correction removed a new marker from the map

- **Found by** the tester of the clients, a model.
- **Symptom.** A hazard vanished when a clock that was 7 days slow was set.
- **Cause.** The age of a marker was a difference of wall times.
- **Fix.** The map and the TAK feed correct the saved time for known steps. Time without power still counts.
- **Test.** `test_marker_ages_while_its_host_is_off_but_not_with_a_clock_step`.
- **Cost.** None.

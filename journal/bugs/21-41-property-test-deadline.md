# 21.41: one property test failed if its process stalled for 200 ms

**Found by** the fixer of storage, a model, by listing the settings of every property test.

**Symptom.** With its process stopped for 300 ms after every 20 ms, `test_notice_round_trips` failed in 4 runs of 4 on Hypothesis's deadline. It has not been seen to fail in CI.

**Cause.** It was the only one of the 37 property tests without `deadline=None`, so it had the library's default of 200 ms of wall time for each example. It tests a codec's result, and not its speed.

**Fix.** The test has `deadline=None`. Its examples and its assertion are unchanged.

**Test.** The same test, in `tests/incident/test_services.py`, passed 4 runs of 4 with those stops.

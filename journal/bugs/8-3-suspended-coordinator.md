# A coordinator that slept kept the old key

- **Found by** the tester of operations, a model.
- **Symptom.** After its laptop resumed, a coordinator got no SOS.
- **Cause.** The key's age followed a clock that stops in a suspension, and nothing corrected it.
- **Fix.** The node's clock counts suspensions, and each request on the backbone is answered with a grant that corrects the ages.
- **Test.** `test_coordinator_whose_clock_stopped_learns_the_age_of_the_key`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** A grant and an advertisement for each poll on the backbone.

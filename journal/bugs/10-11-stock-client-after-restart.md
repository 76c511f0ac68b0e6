# A hub's restart lost its stock clients

**Found by:** the tester of the gateway leads, a model

**Symptom:** Nobody could write to a connected stock client until it announced.

**Cause:** Such a client relies on the hub's stored tunnel, and the built-in hub stores none.

**Fix:** The hub passes a request for an unknown path to the clients that have opened a tunnel, and returns the answer.

**Test:** `tests/backbone/hub/test_restart.py`. The finder's script passes on real processes.

**Cost:** Those clients see which unknown addresses are requested, five a second at most for each requester.

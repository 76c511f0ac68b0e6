# An outsider could not write first to an idle handheld for hours

**Found by.** The developer of the announce pacing, a model, who recorded it in `bursts-and-large-trees.md`.

**Symptom.** After a large district's power-on, the hub had no path until the gateway's slow round reached that handheld.

**Cause.** Nothing told the gateway that an outsider was waiting.

**Fix.** The built-in hub passes a request for an unknown path to the gateways, and the serving one asks that handheld first. A stock hub in
its default mode forwards no such request, so the wait remains there.

**Test.** `tests/gateway/test_outsider_paths.py`: `test_outsider_s_path_request_fetches_the_announce_of_an_idle_handheld`, simulated. Each
fails at f8f1a7b. Its case without the forwarded request is an expected failure. It was not shown on real processes.

**Cost.** Every node with a tunnel gets the hub's requests for unknown paths, at most five a second for each requester.

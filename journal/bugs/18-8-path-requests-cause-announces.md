# Strangers' path requests bypassed the pacing of announces

**Found by.** It was a lead from the previous release. The fixer of storage, a model, reproduced it in the gateway rig.

**Symptom.** On a shared channel, a gateway asked 30 handhelds for announces in 300 s. Its interval there is 250 s.

**Cause.** Each request for a missing path made that handheld urgent, without a limit.

**Fix.** After a burst of three, requests prioritize one handheld in each interval. The same case now causes at most five announces.

**Test.** `tests/gateway/paths/test_outsider_paths.py::test_path_requests_for_every_handheld_keep_the_request_interval_of_a_shared_channel`.

**Cost.** An outsider who writes first to many idle handhelds, or during such a flood, must retry.

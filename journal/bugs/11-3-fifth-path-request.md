# Four stale path requests blocked an address for other handhelds

**Found by.** The testers of the gateway and of outsiders, both models, on real processes.

**Symptom.** A fifth handheld's emergency to an outsider that was online again was refused for up to 35 minutes.

**Cause.** An address has four requester entries, which lived for 35 minutes even if their handhelds had given up.

**Fix.** A further request replaces the oldest. A handheld that still waits asks again.

**Test.** `tests/gateway/paths/test_outsider_paths.py`: `test_fifth_path_request_replaces_an_unanswered_one`, simulated. Each fails at f8f1a7b.

**Cost.** With over four simultaneous requesters, one waits for its next look-up.

# A handheld without a relay could not reach one that had a relay

**Found by:** the tester of the gateway leads, a model

**Symptom:** Emergencies failed in both directions.

**Cause:** They had different timebases, and a handheld with a relay answered no solicitation.

**Fix:** It answers, and its relay's timebase wins. A handheld without a relay also solicits the sender of an unverifiable packet for itself.

**Test:** `tests/radio/routing/test_neighbor_without_relay.py`. On real processes, both were delivered after 59 s, and after 11 s with `--leave`.

**Cost:** Solicitations, which a forged frame can also cause, within the backoff and the control budget.

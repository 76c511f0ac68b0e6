# Failed flash blocked a new handheld's SOS

**Found by:** the tester of the gateway leads, a model

**Symptom:** The gateway refused the SOS, kept the handheld from a healthy gateway, and showed as `up`.

**Cause:** Every new entry required flash, and nothing reported the failure.

**Fix:** Only routine packets and path requests for outsiders require flash. The gateway advertises ten more hops, reports `storage_failed`, and rewrites its
entries at each tick until that works. Withdrawing the uplink instead would have cut off every handheld of a lone gateway.

**Test:** `tests/gateway/test_flash_faults.py`. On real processes, the SOS arrived after 6 s.

**Cost:** If such a gateway restarts and no peer has a replica, members' packets wait until their handhelds are heard again.

# Failed flash blocked a new handheld's SOS

**Found by:** the tester of the gateway leads, a model

**Symptom:** The gateway refused the SOS, kept the handheld from a healthy gateway, and showed as `up`.

**Cause:** Every packet required an entry for its sender, every new entry required flash, and nothing reported the failure.

**Fix:** Members' packets need no entry: they leave without one, and the radio's route to the handheld admits the authenticated replies. The gateway advertises
ten more hops, reports `storage_failed`, and stores the refused entries at the first tick at which the flash works. Withdrawing the uplink instead would have cut
off every handheld of a lone gateway.

Release 0.3.0 kept such entries in memory only, also for emergencies to outsiders. That broke the promise that an entry is written ahead: after a restart, the
outsider's reply was dropped. No entry is now created without flash.

**Test:** `tests/gateway/test_flash_faults.py`. On real processes, the SOS arrived after 1 s.

**Cost:** A gateway with failed flash again refuses messages to outsiders at any priority, and tells their senders. Outsiders cannot write to a handheld without
an entry. If the gateway restarts, members' packets for such a handheld wait until it is heard again.

**Open:** The refusal of an emergency to an outsider. For a lone gateway, no fix exists: the reply must be admitted after a restart, and nothing else survives one.
With peers, their replicas could replace the flash. That was not built. The catch-up after a restart, the handheld's announce and part of each remote entry all use the gateway's own flash,
and the wait for the peers would have to end in a refusal instead of after 1 s. `test_emergency_to_an_outsider_passes_failed_flash_while_peers_can_store_its_entry` is a strict expected failure.

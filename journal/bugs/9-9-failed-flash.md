# Failed flash blocked a new handheld's SOS

**Found by:** the tester of the gateway leads, a model

**Symptom:** The gateway refused the SOS, kept the handheld from a healthy gateway, and showed as `up`.

**Cause:** Every packet required an entry for its sender, every new entry required flash, and nothing reported the failure.

**Fix:** Members' packets need no entry: they leave without one, and the radio's route to the handheld admits the authenticated replies. The gateway advertises
ten more hops, reports `storage_failed`, and stores the refused entries at the first tick at which the flash works. Withdrawing the uplink instead would have cut
off every handheld of a lone gateway.

Release 0.3.0 kept such entries in memory only, also for emergencies to outsiders. That broke the promise that an entry is written ahead: after a restart, the
outsider's reply was dropped. No entry is now created without flash.

**Test:** `tests/gateway/whitelist/test_flash_faults.py`. On real processes, the SOS arrived after 1 s.

**Cost:** If the gateway restarts, members' packets for a handheld without an entry wait until it is heard again. Outsiders cannot write to such a handheld.

**Remainder in 0.5.0:** The gateway refused messages to outsiders at any priority.

**Second fix:** For an emergency to an outsider, a peer's replica replaces the flash. The entries are kept in memory, and the packet leaves only if a peer has acknowledged them.
Otherwise the handheld gets the refusal as before. The catch-up after a restart already worked without flash. The requester of a path and the handheld's announce were only on flash,
so the last of each that the flash refused now stays in memory. A handheld with a contact may also accept a link, which no restart preserves anyway.
On real processes with a file size limit, the emergency was proven, and a reply that was sent once arrived after the gateway had been killed. With 0.5.0 there was no proof after 120 s.

**Limits:** Routine messages are still refused. So is an emergency if no peer answers within 1 s. For a lone gateway no fix exists, because the reply must be admitted after a restart,
and nothing else survives one. `test_failed_flash_leaves_no_entry_that_a_restart_would_lose` requires that refusal. If the gateway restarts while its replicas are unreachable, it lacks the entries until they answer.

**Open:** The tester of the gateway, a model, found that two such emergencies to new outsiders at once share the one requester in memory. One handheld then repeats its path request, which took 26 s more on real processes.
More requesters would need a table in the arena. `test_simultaneous_emergency_lookups_are_answered_despite_failed_flash` is a strict expected failure for two requests.

# After 60 alerts, the end of an SOS had no copy

- **Found by** a model, from the code, and reproduced in the simulator.
- **Symptom.** After 60 alerts in 8 hours, a gateway that had been off made a lone new coordinator show a cancelled SOS as open.
- **Cause.** To keep ends from evicting an active SOS, `AlertBackup` stored none once alerts and ends filled half of the slots.
- **Fix.** Every end is stored. When alerts and ends exceed the 120 slots, the coordinator removes the oldest ends itself.
- **Test.** `test_end_has_a_copy_after_many_earlier_alerts` and `test_ends_do_not_evict_the_copy_of_an_active_sos` in `tests/incident/test_sos_ends.py`.
- **Cost.** One datagram to each gateway for each evicted end. If that is lost, a full gateway evicts its oldest copy, and the next refresh restores an active one.

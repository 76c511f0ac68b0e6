# An idle handheld received nothing for minutes after its only gateway restarted

**Found by:** the tester of clients' records, a model

**Symptom:** With 600 handhelds in the roster, replies took up to 115 s and emergency orders up to 127 s.

**Cause:** The gateway starts a new timebase. A handheld spread its solicitation for it over up to 300 s, even while the gateway was sending to it.

**Fix:** It solicits within 5 s if a frame of its relay names it, if it is paged, or if it has lately written to an outsider.

**Test:** `test_order_reaches_an_idle_handheld_of_a_large_roster_after_its_only_gateway_restarts`. On real processes, orders took 7 to 10 s in three restarts.

**Cost:** None: the same solicitation leaves earlier.

# A new command post could not reach idle handhelds

**Found by:** the tester of the operator's tools, a model

**Symptom:** With 600 handhelds in the roster and four on, emergency orders took 203 to 600 s.

**Cause:** The wait for the first update followed the roster's size.

**Fix:** That wait runs up to 16 times as fast while the handheld hears no packet or acknowledgement, less so in a deep tree, and not in a dense district.

**Test:** `tests/radio/routing/test_first_contact.py`, `test_few_handhelds_of_a_large_roster_register_soon_on_an_idle_channel`. On real processes, the orders took 20 to
70 s.

**Cost:** In one simulated power-on of 600 handhelds, the first 720 s had 3,892 frames instead of 3,227, and 482 handhelds were attached after 240 s instead of
140.

# The copies of a call-out hid the 101st failure

**Found by** the tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** After 101 failed texts, a call-out failed for 110 radios. The oldest text then left "Not delivered". The tester also suspected that pending position reports hide a pending text, which a simulated test confirmed.

**Cause.** The newest 100 rows took half of the 200 entries, even if they were copies of one call-out. Reports and resent failures took entries too, so resending all listed failures never revealed the others. Failures were ranked by the time of sending, so an order with a long expiry could fail unlisted.

**Fix.** The newest 100 rows are added to the 200. Reports count as copies of one message. Failures are ranked by their expiry, and resent ones last.

**Cost.** The list can have 300 rows. Each poll makes up to two index lookups for each failure. The list is still bounded, by 200 unresolved messages and by the newest 10,000 rows.

**Tests.** `tests/incident/test_undelivered_list.py`, simulated.

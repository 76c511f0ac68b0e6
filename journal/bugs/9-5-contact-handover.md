# Other gateways had the wrong idea of a handheld's contacts

**Found by:** the tester of gateways, a model

**Symptom:** After a failover, a contacted outsider was limited as a stranger. After a move, a stranger had a contact's airtime.

**Cause:** A gateway without an entry ignored `OUTSIDER_CONTACT`. Because that report can be lost, every moved handheld counted as in contact.

**Fix:** The cache keeps the report until the handheld attaches. The serving gateway repeats it at each probe of the path's owner, so the fallback is gone.
Updates also carry the contact.

**Test:** `tests/gateway/peers/test_contact_handover.py`. Both scripts pass on real processes.

**Cost:** One backbone message every 32 s for each moved handheld with a contact. After a lost report, the stranger's share applies for up to 32 s.

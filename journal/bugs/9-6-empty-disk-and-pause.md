# Replies were dropped after an empty disk or a pause

**Found by:** an earlier simulation by a model (`promise-checker.md`)

**Symptom:** A lone gateway with an empty disk dropped replies for up to 172 s. Members' packets that waited in a paused gateway's socket were challenged, and
nobody answered.

**Cause:** Handhelds spread their updates over up to 600 s, and an update did not restore the contact. An old packet cannot be told from a replay.

**Fix:** A handheld that wrote to an outsider within 30 minutes updates within 10 s of a restart or path change, and names itself twice to report the contact. A
gateway that resumes tells the coordinators, which resend what is pending. A reply that arrives before the update is still dropped, because the gateway may
neither guess nor queue. Handhelds without an outsider contact keep the long window, and members repeat their replies to those.

**Test:** `tests/radio/routing/test_registration.py`, the last two tests. Simulated only: the contact is restored within 40 s of the boot.

**Cost:** One update of 2 more bytes at each path change of such a handheld. A contact that is restored in this way counts for another 30 minutes.

# A dead relay blocked its gateway's other handhelds

**Found by:** the tester of recorded histories, a model

**Symptom:** After an order to six handhelds behind it, 3 to 11 of another handheld's 16 texts expired.

**Cause:** Packets for the silent child kept 20 attempts, and counted as backlog and toward their sender's class.

**Fix:** Unacknowledged frames count as misses of a child, as they do for a parent. After three, its packets count toward no limit of other members, and their
routine retries go last. The same holds for an unreachable handheld. The test failed on 40 of 40 seeds before, on 11 without the change to the classes, and on
none now.

**Test:** `tests/radio/routing/test_silent_child.py`. The finder's script passes on real processes.

**Cost:** A child that is unheard for 60 s while frames fail is given up sooner, and its queued packets are left to their senders.

# A text to a teammate made its sender unreachable

**Found by:** the tester of gateways, a model

**Symptom:** After a text that turned at a relay, emergencies from command did not reach the handheld, although it showed an uplink.

**Cause:** `HandheldRouter.record_ack` took any relay's acknowledgement for a registration, and postponed the next update by up to two hours.

**Fix:** A packet for a handheld postpones no update unless a root acknowledged it. If it went through another relay, an update follows within 120 s. A first
version also sent that update without any uplink, which delayed messages between valleys in `test_adjacent_valleys_exchange_messages_without_their_uplinks`.

**Test:** `tests/radio/routing/test_registration.py`, the first two tests. Both scripts pass on real processes.

**Cost:** One update for each change of relay that only teammates' packets show, and one every two hours for a handheld that writes only to teammates.

# Announces displaced replies on a slow uplink

**Found by:** the tester of the gateway leads, a model

**Symptom:** At a round trip of 0.4 to 0.7 s, 300 announces a second lost 2 to 8 of 10 replies.

**Cause:** The 32 KiB receive buffer limited the window, and the hub had one write buffer for all packets.

**Fix:** The window holds 2.5 s of the throughput, between 32 and 192 KiB. A fixed 192 KiB was a regression at 64 kbit/s, which the tester of these fixes, a model, found.
 The hub queues rebroadcasts separately and sends them last. A connection also tries a hub's next address after 0.25 s.

**Test:** `tests/daemon/test_announce_backlog.py`. On real processes at 0.7 s, 10 of 10 replies arrived, with 598 of 602 packets a second, and 6 of 6 after the
burst.

**Cost:** The kernel's receive buffer is six times as large. The hub holds up to 256 KiB and one tick of announces more for each slow client.

# 21.66: an overheard message overtakes its link's round-trip packet (open)

**Found by** the tester of the radio, a model, on real processes. It is a remainder of [21.2](21-2-message-overtakes-link-handshake.md), and was worse before that fix.

**How it showed.** A relay had acknowledged a handheld's round-trip packet, but a proxy dropped its copies to the gateway for 12 s. The gateway overheard the handheld's direct emergency and forwarded it first, so the stock client ignored it.
A second link delivered it, with the proof after 155 to 167 s in 3 of 3 runs, against 37 to 64 s without overhearing. Nothing was lost. With random loss, the order was right on all 16 links.

**Cause.** Each node keeps the order only within its own queue. `Forwarder.receive_hops` accepts overheard frames, which bypass the relay's queue.

**Not fixed.** We made no attempt, because no time was left to test a change of forwarding.

**Test.** `test_emergency_follows_a_round_trip_packet_that_waits_at_a_relay` in `tests/messaging/lxmf/test_link_order.py`, simulated, is a strict expected failure. It passes if the gateway cannot hear the handheld.

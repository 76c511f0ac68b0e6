# 21.3: an emergency waited for another link's round-trip packet

**Found by** the tester of the radio fixes, a model, on real processes. It came with the fix of [21.2](21-2-message-overtakes-link-handshake.md).

**How it showed.** While a routine text opened a link to one stock client, an emergency on an open link to another took 72 s at a duty cycle of 3%, instead of 3 s. After a fade it took up to 35 s.

**Cause.** The queue held a link's last fragment behind any round-trip packet of the same handheld, because that fragment does not name its link.

**Fix.** It holds the first fragment, which does, and only for that link's round-trip packet. Reassembly accepts any order.
Letting every emergency pass routine round-trip packets was rejected: one that joins a routine text's new link would be ignored again.

**Test.** `test_emergency_waits_only_for_the_round_trip_packet_of_its_own_link` in `tests/radio/link/test_layer.py` fails without the fix.
With the finder's scripts, the emergency took 2.7 and 7.2 s under the duty cycle, and 2.4 to 4.8 s in 16 rounds after a fade.

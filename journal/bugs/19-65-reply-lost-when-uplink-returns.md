# An outsider's reply was lost when a gateway's uplink returned

- **Found by** the tester of the gateway fixes, a model, in 7 of 7 runs on real processes. 0.4.0 has it too.
- **Symptom.** During an outage, a gateway relayed for its neighbor. For up to 30 s after its uplink returned, the neighbor admitted a reply for a handheld behind it, and never delivered it.
- **Cause.** The neighbor lost its route at once, but served the handheld until a relay had listed it. When it conceded the handheld, it passed on only members' queued packets.
- **Fix in 0.5.0.** A gateway that comes back online claims the handhelds on its routes that await a reply. The neighbor tells it of contacts that were made during the outage.
  A gateway that concedes a handheld also passes on each outsider's packet of which it has every fragment. That alone still lost 21 of 60 simulated replies, against 40 before. With both, none of 120 was lost.
- **Remainder.** The gateway has no entry for a handheld that started during the outage, and does not claim it. Nor can a claim save a reply whose first fragment has left, or which already waits at a relay.
- **Second fix.** The radio route still works, so the former tree keeps using it for outsiders' packets. A node sends them to the gateway that has left if that is a neighbor and a root.
  A node further up remembers the gateway's former parent, and sends them there after one direct attempt. A root keeps its own working route when such a packet names an older one.
  In four simulated chains, with replies sent up to 15 s after the return, 131 of 240 were lost before. With the neighbor's rule alone, 2 of 240 were. With both rules, none of 480 was, sent up to 35 s after the return.
- **Cost.** A few backbone messages for each claimed handheld. The second fix needs no memory and changes no format.
- **Test.** `tests/gateway/forwarding/test_reply_handover.py`. On real processes, with the handheld started during the outage, replies sent 0 and 2 s after the return arrived. 0.5.0 lost the second.

# An outsider's reply was lost when a gateway's uplink returned

- **Found by** the tester of the gateway fixes, a model, in 7 of 7 runs on real processes. 0.4.0 has it too.
- **Symptom.** During an outage, a gateway relayed for its neighbor. For up to 30 s after its uplink returned, the neighbor admitted a reply for a handheld behind it, and never delivered it.
- **Cause.** The neighbor lost its route at once, but served the handheld until a relay had listed it. When it conceded the handheld, it passed on only members' queued packets.
- **Fix.** A gateway that comes back online claims the handhelds on its routes that await a reply. The neighbor tells it of contacts that were made during the outage.
  A gateway that concedes a handheld also passes on each outsider's packet of which it has every fragment. That alone still lost 21 of 60 simulated replies, against 40 before. With both, none of 120 was lost.
- **Cost.** A few backbone messages for each such handheld.
- **Test.** `tests/gateway/test_reply_handover.py`. With the finder's script on real processes, the reply arrived in both runs, sent 0 and 8 s after the return.
- **Open.** The gateway has no entry for a handheld that started during the outage, and does not claim it. A reply in the first seconds can then still be lost, because its first fragment has left or its attempts have ended.
  `test_reply_in_transit_reaches_a_handheld_that_started_during_the_outage` is a strict expected failure.

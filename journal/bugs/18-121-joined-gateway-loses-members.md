# A gateway that joined another tree lost the members on its own hub

- **Found by** the tester of the radio fixes, a model, in 3 of 3 runs on real processes.
- **Symptom.** Two gateways shared a hub without a coordinator, and one joined a command post's tree. An emergency from its handheld did not reach the other gateway's in 600 s. With 0.3.0 it takes 5 s.
- **Cause.** The fix of bug 18.62. `Forwarder._route_upward_packet` gave the gateway's own uplink only outsiders' packets and ATTACH.
- **Fix.** A message or proof for a handheld outside the subtree goes to the gateway's own uplink and to its parent, because that handheld can be on either hub.
- **Cost.** The copy uses the backbone, and no airtime unless a gateway on that hub serves the recipient.
- **Test.** `test_gateway_that_joins_another_tree_still_reaches_handhelds_on_its_own_hub`. With the finder's script on real processes, both emergencies were delivered in 6 s.

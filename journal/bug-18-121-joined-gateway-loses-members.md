# A gateway that joins another tree loses the members on its own hub (open)

- **Found by** the tester of the radio fixes, a model, in 3 of 3 runs on real processes.
- **Symptom.** Two gateways share a hub without a coordinator, and one joins a command post's tree. An emergency from its handheld did not reach the other gateway's in 600 s. With 0.3.0 it takes 5 s.
- **Cause.** The fix of bug 18.62. `Forwarder._route_upward_packet` gives the gateway's own uplink only outsiders' packets and ATTACH.
- **Fix.** None yet: time ran out. That fix stays, because without it an SOS does not reach command. Packets for a handheld outside the subtree could take both routes.
- **Test.** `test_gateway_that_joins_another_tree_still_reaches_handhelds_on_its_own_hub` is a strict expected failure.

# A gateway on a hub without a coordinator blocked an SOS

**Found by:** the tester of clients' records, a model

**Symptom:** A handheld heard only that gateway, which heard a healthy one. No coordinator had the SOS after 420 s.

**Cause:** A gateway with an uplink was always a root. Only nodes that heard both trees moved.

**Fix:** After the same hold-down as other nodes, which an emergency for command ends, the gateway joins the tree that reaches a coordinator. It still passes
outsiders' packets and handhelds' updates to its own uplink. The first version let such a gateway attract handhelds for 132 s after its restart, which an existing
test showed. Its neighbors now remember its isolation.

**Test:** `test_gateway_on_a_hub_without_a_coordinator_relays_through_its_neighbor`. With the finder's script on real processes, the SOS arrived after 108 s.

**Cost:** The gateway needs 132 s to notice. The move also caused bugs 18.121 and 18.122.

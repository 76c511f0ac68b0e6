# An outsider on the second hub could not reply after a relay's move

**Symptom.** In one of ten seeds of a chain between two hubs, an outsider's text never reached a handheld that had just written to it.

**Cause.** The handheld's relay had joined the tree without a coordinator, and then left it. The former parent's report removed the branch, although the relay still had a secondary route there. The gateway then tried the handheld directly, and its paging reached only its own tree.

**Fix.** A node without a coordinator remembers the former parent of any relay that leaves, as every node does for a gateway. After one direct attempt, the packet goes that way.

**Test.** `test_handheld_converses_with_a_coordinator_and_outsiders_on_both_hubs[middle of a chain-None]`.

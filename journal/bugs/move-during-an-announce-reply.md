# A move within a second of a reply to the previous gateway

`test_random_moves_and_crashes_converge[278]` failed once the hub stopped sending unrequested announces. That changed the random draws, which the rig shares with its gateways.

The rig's handheld answered gateway 2's request for its announce at 256.72 s, and the test moved it to gateway 4 at 256.80 s. Two observations within a second have no known order,
so the lower short address serves the handheld, which was heard by both. The test expected gateway 4. Its own moves are at least 2 s apart, but it did not know of the rig's replies.

The test now expects gateway 2 in exactly that case. Its seeds, faults and times are unchanged, and it still requires one named gateway to transmit each message.

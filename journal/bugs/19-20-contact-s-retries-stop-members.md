# One outsider's retries stopped every routine message of a gateway's tree

**Found by.** The tester of clients, a model, on real processes. It saw a handheld's texts to a stock client stay pending for 8 minutes, in a run with restarts.

**Symptom.** While a stock client wrote to a handheld about every 20 s, that handheld's routine texts were not transmitted. The simulator showed the same for other handhelds' texts and for coordinators' orders, for as long as the client wrote.

**Cause.** The restarts only delayed a few proofs. A stock client then sends each message five times, and the gateway must admit every copy from a contact. The copies delay the next proofs, so the backlog sustains itself.
In a traced run it stayed between 1,100 and 3,100 bytes for 7 minutes. From 1,000 bytes a gateway takes no new message from a handheld, and from 1,500 none from a coordinator.

**Fix.** Outsiders' packets no longer count toward the limits on coordinators' packets, which then wait in the queue for their turn. For 45 s in every 120 s they do not count toward the limit on handhelds' messages either.
That limit is not lifted altogether, because new messages to outsiders cause replies, which cannot wait. The windows follow the mesh time, so they are open along a whole route.

In the simulator, with a reply every 10 s and one hop, none of an order and two texts was proven within 660 s before. With windows of 30 s, all took 89 to 241 s, on seeds 1 to 3, and the client had 68 to 72 of 90 replies shown instead of 71 to 75.
Windows of 45 s were chosen because more texts passed a relay.

The finder's script still stalled on seed 2. Each text first waited for a path response behind the whole backlog, and then for its proof. The first transmission of each now goes ahead, as link packets do. A proof then took 10 to 24 s instead of 123 to 137 s, on four simulated seeds.
The script also showed [19.23](19-23-repeated-lookups-dropped.md). On real processes, seed 2 now ends with 1 of 38 texts pending instead of 11, and seed 1 with 2. Those waited for an ordinary retry.

**Still open.** Behind relays, orders now pass in 30 to 146 s, but a handheld's text took about 110 to over 660 s, with a reply every 15 or 20 s on seeds 1 to 3. That load exceeds the route's capacity. [19.25](19-25-stock-retries-crowd-out-replies.md) removes a part of the copies.

**Test.** `tests/promises/test_outsider_retries.py`, simulated. Its four passing cases fail at eb9421f, and the case behind two relays is an expected failure.

**Cost.** Under such a load, outsiders' replies share the channel with members, and so wait longer or reach their limit sooner.

**A regression at a duty cycle of 1%.** A gateway then sends about one frame in 150 s. The room for members and the new order of packets left four admitted replies waiting over 600 s in
`test_gateways_admit_only_the_replies_that_a_duty_cycle_of_one_percent_can_transmit`. Below 10%, neither applies now. That alone did not pass, because path responses cannot be refused and took most frames.
Below 10%, a gateway therefore ignores a routine path request while its replies need over 80 s, and the handheld asks again (`test_low_duty_cycles_backlog_defers_a_lookup`).
Seeds 6001 to 6003 then pass. With 0.4.0, a reply waits over 600 s on seed 6004. No seed shows that now, but only four were run, and nothing bounds that wait.

The checker's false report on seed 6004 is [20.22](20-22-announce-taken-for-a-handover.md), and the wait is [20.23](20-23-wait-at-a-low-duty-cycle.md).

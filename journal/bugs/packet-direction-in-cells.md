# A packet changed its direction on a link between cells

**Found** in a simulated region (seed 5036, 89ff6489): at 1,157 s the planner computed a plan for four frequencies instead of eight, refused it as `too_few_frequencies`, and withdrew all 400 cells. They restarted at 1,300 s, with twice the backlog.

**Cause.** A frame states one direction for all its packets, which decides whether the first address is the source or the destination. A response took every packet whose next hop was the parent, and a poll every packet for that child.
A downward packet for a relay that has become the parent therefore went up as a packet from that relay. A share then reads as a link report: the high byte of its version, 1,112, is a frequency count of 4, and the next field matches the model modem's timing digest, which happens to be 0.
I inferred that path from those values, and the test reproduces it. Other kinds fail their authentication after such a swap, so they were only lost.

**Fix.** `Station.list_link_candidates` selects a link's packets by next hop and direction, for polls, responses, early copies and guests. The test is `does_not_travel_up_as_its_own`.

**What remains.** An upward packet whose next hop is a child, as on a secondary route between two unconnected hubs, was lost by the swap. It now expires in the queue. That is from reading the code, and has no test.
One forged or wrong report can still withdraw a district's cells until that relay reports again.

# What limits a region on eight frequencies

**Problem.** The [region](region.md#a-regression-that-districts-did-not-show) fell from 92.8% on time to 80.9% between 27693eab and e8b68f97, while districts lost nothing.
All runs here are simulated, once each: seed 5036 at 100,000/h, four coordinators, one announce a second, a load from 600 s, and the messages from 1,200 to 1,800 s. One takes 45 CPU minutes.

## The bisection blamed the wrong commit

It pointed at paging by relays. The report's late messages by name, and a log of each node's mode every 20 s, showed two limits that grow with the size. Neither belongs to that commit.

| Limit | Evidence | Change |
| --- | --- | --- |
| A coordinator had one window of at most 96 messages for all gateways. | 1,234 of the 3,213 late messages named one coordinator, which sent 8,000 an hour. A message for a saturated tree holds its slot for 180 s, so a tenth of them fill the window. | The window grows in proportion to the gateways above twelve (db465129). |
| The first plan waited for every relay's report. | The last of 400 relays found a route after ten minutes. So no plan was on standby when the load began, cells started at 740 s, and relays without shares improvised. Any change of random draws moves that last report, which is what the bisection measured. | 2% of the relays may be missing (42bc4a40). Cells then started at 660 s. A relay that ignores requests at a light load still blocks them. |

| Code | On time | Of the coordinators' messages |
| --- | --- | --- |
| e8b68f97 | 80.9% | About 50% |
| With the window | 84.5% | 87.5% |
| Also with the earlier plan | 89.3% | 92.6% |
| Also with the changes for overload and a packet's direction (dd70bbc3) | 91.5% | 93.3% |

On seed 5052, which tuned nothing, 89ff6489 had 93.1%, also with [the changes for overload](cell-overload.md). On seed 5036, that commit met [another bug](bugs/packet-direction-in-cells.md), and its run was stopped.
Districts of up to twelve gateways and 49 relays are unchanged by both.

## The hardware could carry it

A linear program gave each relay the [planner's times](measured-traffic.md) for a message, on the initial links. It has no interference, and it may split traffic over any links of 3 dB.

| Handhelds use | Share of the load that fits, at 90% and at 80% utilization |
| --- | --- |
| Any cell with 5 dB | 100% and 100% |
| Their strongest cell | 98.7% and 97.9% |

The product has one parent for each relay, and handhelds that choose by prices that are minutes old. Its late messages are in a few dozen cells that never drain the backlog of the first minute.
Three of the worst trees, cut out of the region with their traffic and so without interference, had 97 to 100% on time. So the remaining gap is in balancing and in recovery at saturation, not in the radios.

## Tried without a clear gain

**A larger window for one busy handheld.** Nine messages for each round trip of 45 s limit it to about 700 an hour, and some of the region's handhelds send that much.
Five trees were cut out, and a relay of each was paused for 110 s. These are the late messages of three runs each, from seven minutes later:

| Window | Three trees with spare time, of 2,016 | A busy root, of 1,182 | A saturated chain, of 594 |
| --- | --- | --- | --- |
| **9** | 262 | 41 | 242 |
| 15 | 70 | 46 | 335 |
| 15 while proofs take under 60 s | 111 | 66 | 368 |
| 18 while they take under 50 s | 105 | 98 | 296 |

It helps a few senders and costs the saturated trees, which hold most late messages. It stays at 9.

**A first price for a relay without a share.** Its utilization starts at zero and needs minutes to rise, so it draws handhelds. Starting at 0.6 (ec3e4ef7) changed two cold starts from 77.0 and 96.9% to 80.7 and 96.8%, which is noise, and slowed an idle chain.

**A quicker search by a relay that has lost its parent.** Four districts at 10,000/h each lost four gateways, one at a time. The relays that had another route were without an uplink for 38 to 248 s, and 88 s in the median.
Detection takes 36 to 66 s, and as long again for each level below, because a searching relay cannot tell its children. Joining on a poll and searching the neighbors' frequencies first (26cafea4) gave a median of 74 s, but changed the sum over all relays only from 5,490 to 5,702 s.
Also accepting a weak backup at once gave 5,404 s, and no fewer late messages. Most messages that then miss 300 s wait in the tree that has adopted the branch. One earlier run had an outage of 380 s, beside a saturated parent.

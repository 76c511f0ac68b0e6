# Cells by default: the start, the plan and repair

**Problem.** With a learned plan, 3 of 15 [unseen districts](capacity-on-unseen-districts.md) carried 12,000 messages an hour, although given plans had done much better.
All runs here are simulated, with `--field --command --frequencies 8`, two coordinators and almost no backbone load. Single runs of a saturated district differ by several points.

## The gap was the start

I expected a poor survey, but the learned trees were nearly those of the given plan. The late messages were in one or two trees, from the first minute to the last.
In seed 5008, one tree carried 200 messages in five minutes with 1% late. After 250 s of overloaded contention, it carried the same load with 90% late, for 25 minutes.

Percent on time at 12,000/h, in 900 s after the standard warm-up, with the scheduler of cdafe74d:

| Plan | 5004 | 5006 | 5008 | 5012 | 5013 |
| --- | --- | --- | --- | --- | --- |
| Given, from the first message | 97.9 | 98.8 | 97.9 | 99.2 | 99.0 |
| Learned, 250 s after it | 80.9 | 86.2 | 70.9 | 87.0 | 92.0 |
| **On standby, about 50 s after it** (6b43d2e8) | 93.8 | 98.8 | 94.6 | 91.3 | 95.6 |
| And with each relay's own account of its parent, and measured traffic (92841d36) | | | | 91.4 | 98.5 |

| Design | Verdict |
| --- | --- |
| Cells at all times | Not built. An idle cell transmits over 5% of the time, and the median at 1,000/h would be 15 s. |
| A trigger in each tree | Not built. One tree sees a tenth of a surge, and its cells on frequency 0 would collide with its neighbors' contention. |
| Cells without a planner | Only for a relay that lacks its share: random frequencies carry 3,600/h in the model. |
| **Shares on standby, a district-wide trigger, and announcements that every relay repeats** | Chosen. Gateways report every second message, and 15 in about 15 s start the cells 20 s later. |

A burst such as a call-out also starts cells, for 15 minutes. Cells used to end below half of the starting load, which the noise of 1,000/h often exceeds, so they now end below 70%.

## Defects that the measurements found

| Symptom | Cause | Rule now |
| --- | --- | --- |
| Five revisions in 12 minutes (5013) | A gateway's stale route made a relay seem displaced. | The relay reports that itself. |
| 22% late after a coordinator's restart | Its first plan omitted every relay that had not reported yet. | It waits for them. |
| A P4 violation in 2 of 80 fault schedules | An orphan joined its former child and also polled it, so its own report left as a downward packet. | A parent is no child. |
| A relay needed 340 s to join a saturated cell | Its requests collided with the handhelds' slots. | Many now wait, by carrier sense, for the silence after the parent's next frame. |
| A gateway closed its cell for 180 s after its uplink had returned | It waited in contention for a new share. | It becomes a root in place. |
| Four to six relays outside cells for minutes after a cold start | They had no share, and their searches backed off. | They improvise a plan from their parent's announcement. |
| Former children reported as lost | They had moved to other frequencies. | Only linked and planned children are monitored. |
| A branch on a 4 dB link for 30 minutes (5001) | My quicker timeout of three silent visits gave up a working 9 dB link. | That timeout applies only to a strong link to a root, and only a second departure bars a link. |
| Relays joined over 1 dB links (4107) | A join timed out after 30 s, which also ended the selective part of the search. | It lasts 60 s while the parent is audible. |

These changes ran together with those of [the scheduler](cell-scheduler.md), so their separate gains are unknown. With both, `--faults` at 10,000/h rose from 95.3% to 98.9% on seed 5011.

## A sharper cost made plans worse

In seed 5012, a gateway stays at a utilization of 0.97 because the alternative is a 6 dB link. Ten runs gave this share of late messages, by the highest measured utilization on a cell's path:

| Links to the gateway | 0.5-0.65 | 0.7-0.75 | 0.8-0.85 | 0.85-0.9 | 0.9-0.95 |
| --- | --- | --- | --- | --- | --- |
| 0 | 0.2% | 0.5% | 2.4% | 1.3% | 9% |
| 1 | 0.2% | 0.8% | 1.3% | 3.9% | 12% |
| 2 | 0.3% | 3.0% | 6.2% | 14% | 24% |

So c87a0c9b charged for the square of the excess over 0.8, made links under 5 dB dearer, restarted the annealing at three temperatures, and planned for 11% more than the gateways count.
Its predicted utilizations fell from 0.97 to 0.79 in 5012, and from 0.96 to 0.78 in 5008. The simulator disagreed, in 32 paired districts (3001-3016, 3402, 5001-5015) at 12,000/h for 1,080 s:

| Cost | Median | Mean | At 99% | 3012 | 5004 | 5008 | 5012 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Smooth** (49ae14a5) | 99.46 | 97.7 | 18 | 98.8 | 90.6 | 95.9 | 86.0 |
| With the charge (c87a0c9b) | 99.00 | 96.5 | 17 | 88.8 | 86.6 | 85.0 | 87.8 |

It was reverted whole, so the part that did the harm is unknown. The table above suggests one: the new plans relieved a gateway with deeper branches, and lateness multiplies depth by utilization, which the cost only adds.
Measured utilizations still correct the smooth cost, and their own gain was not measured.

## The handhelds that the planner invents

The planner draws each handheld's other cells from its relay's links, so it lets deep cells drain into shallow ones. In 5004 it expected 0.23 and 0.26 at two relays that measured 0.86 and 0.85, also because of busy senders.
I planned from ten recorded surveys, and priced each plan with the true links. The figure is the mean excess over the given plan's cost of about 230.

| Drawn levels | Excess |
| --- | --- |
| As they are | 8.4 |
| 3 dB weaker | 8.0 |
| Without the cells that a handheld would have preferred | 6.7 |
| Both | 3.0 |
| No other cell at all | 6.4 |

This proxy had just misled me, and no simulation has confirmed it, so the product is unchanged.

## Results

Seeds from 4101 tuned nothing, except 4107. Custody was on by default from dfd1668f until shortly after these runs, and *off* means that I disabled it.

| Case | Target | Seed: result | Commit, custody |
| --- | --- | --- | --- |
| A step from 1,000 to 10,000/h, from 5 minutes later | 97% | 4101: 100.0%; 4102: 99.7%; 4103: 99.6% | 9a8785ec, on |
| No traffic, the highest duty cycle | 2% | 4108: 1.4% | The same |
| 1,000/h, the median time to proof | 10 s | 4114: 3.7 s, in contention throughout | 1cc78914, on |
| A cold start at 10,000/h, from 20 minutes later | 97% | 4109: 97.8%; 5010: 97.8%; 4107: **76.2%** | 1cc78914, off |
| The same | | 4106: **96.9%**; 4107: **66.9%** | 9a8785ec, on |
| `--faults` at 10,000/h | 97% | 5011: 98.9% | df3e5fcb, off |
| The same | | 4104: 97.9%; 4105: **81.9%** | 9a8785ec, on |
| The same | | 4105: **84.5%**, with 12% late before the first fault | 1cc78914, off |
| The busiest gateway dies at 10,000/h | 300 s | 5002: **92%** and 89%; 5005: **94%** and 90% | c87a0c9b; df3e5fcb, off |
| The same | | 4111: **11%** and 17% | 1cc78914, off |
| The busiest trunk relay dies | 300 s | 5009: **91%** and 93%; 4113: 100% and 98% | c87a0c9b; 1cc78914, off |

For a death, the first share is of its handhelds' messages in the next five minutes that were proven within 300 s, and the second is of their later ones that were on time. They include handhelds without another route.
In 4111, one relay had no other neighbor, and 60 handhelds ended two and three links of 8 dB deep, where nearly all messages were late. One of those relays also lost its new parent for two minutes. I did not trace why.

**Custody kept a cold start collapsed.** With it, seed 5010 had 66.8% instead of 97.8%, and about 35 handhelds searched for ever. Its broadcasts took up to 495 s of airtime in 120 s, on the cells' frequencies.

**One promise broke,** in the cold start of 4106: a proof between two handhelds went only to a gateway that did not serve its recipient (P5). I suspect the dispatcher's crowded hold queue, and did not confirm that.

## Open

- Saturated trees limit the hard districts. A cost that multiplies depth by utilization, fitted to runs of the present scheduler, is the next thing to try.
- A cold start plans from 130 s of overloaded survey, and relays in cells never hear the links that it missed. They could scan other frequencies when idle.
- The planner does not know whether a handheld's modem can retune.

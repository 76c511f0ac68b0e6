# Planning cells

[Cells](study-scheduled-cells.md) carry 3,600 messages an hour with random frequencies and 15,100 with a plan, so the plan is as important as the protocol. The study's model computed it once, from a survey that cost nothing.
[Cells by default](cells-by-default.md) later replaced the start and the revisions below, and removed `--plan-cells`.
The product must learn the survey over the air, choose a planner, deliver the plan while contention is overloaded, and follow failures. [The manual](../docs/internals/cells.md#planning) has the result.

*Model* figures are from `benchmarks/studies/scheduled_cells` with 8 frequencies, on the tuning seeds 825-848. Its design `realistic` has the audit's slow hosts, longer headers and poorer survey.
A *ratio* compares the geometric mean of the late share in 48 runs at 11,000/h. Its noise is about 0.07, and 0.9 is about 3% of capacity. *Simulator* figures run the product, with the testbed's modem.

```sh
python benchmarks/studies/run.py scheduled_cells --repeats 2 --common "realistic given_plan=1 load=11000" "" survey.counts=1 survey.even=1
python benchmarks/field.py cells-faults cells-step --plan-cells
```

## The planner

`radio/planning/` ports the model's planner, with its constants. It evaluates only the two trees that a move touches, and keeps each relay's cost for each frequency, so plain Python plans 40 relays and 600 handhelds in about half a second.
NumPy would not help annealing, whose steps depend on each other, and a coordinator would have to install it.

With `given_plan=1`, the model runs the product's plans. Capacity from five runs of each district:

| Plan | Median | Worst | Geometric mean | The same with `realistic` |
| --- | --- | --- | --- | --- |
| The model's | 15,000 | 9,500 | 14,400 | 11,700; 6,300; 11,300 |
| The product's | 15,100 | 8,400 | 14,200 | 11,100; 5,300; 11,200 |

The means differ by 1%, which is noise, as is the worst district's 10 to 15%. The audit had 12,400 for its own version of `realistic`, on seeds 849-872.

## What the survey must contain

The study assumed the level at which each relay hears each handheld: 1,900 values, a table on each relay, and no way to refresh them once neighbors are on other frequencies. I expected to need at least a sample of them. That was wrong.

| Survey of handhelds | Option | Ratio | Radio cost |
| --- | --- | --- | --- |
| Every level | | 1.00 | About 150 bytes from each relay |
| The levels of half of them | `survey.sample_share=0.5` | 1.07 | Half of that |
| **Each cell's count,** with levels drawn from its relay's links | `survey.counts=1` | 1.04 | None: gateways have the counts in their routes |
| Counts in proportion to each cell's messages | `survey.traffic=1` | 1.08 | None, but a table at the gateway |
| Counts from the middle of the measured hour, not from 50 minutes earlier | `survey.at_s=3000` | 1.04 | |
| Equal counts | `survey.even=1` | 2.13 | |
| Equal counts, then revised for the true ones | `survey.even=1 survey.revised=1` | 1.43 | |

So a relay reports only its neighbors, in about 20 bytes. Prices move handhelds between cells at run time, which absorbs both uneven senders and an hour of walking; a review every 10 minutes is ample.

The drawn levels assume that a handheld hears its relay's neighbors 9 dB weaker than the relay does, with a spread of 6 dB. That fits the generator's terrain, and no other was tried.

## When to use cells, and for which load

| Option | Result |
| --- | --- |
| Cells at every load | Rejected. At 1,000/h the model's median time to proof is 15 s against contention's 3.6 s, and the busiest relay transmits 16% of the time. |
| A plan for the measured load | Rejected. With `realistic`, a plan for 1,000/h has a ratio of 13 at 11,000/h: its short periods leave no time for payload. |
| A plan for 15,000/h at 11,000/h | A ratio of 1.2, so planning high is cheap. |
| **Contention until the load needs cells, then a plan for at least 20 messages an hour from each handheld** | Chosen. A rise of the load needs no revision. |
| Cells from a fixed 2,400/h, or 1,000/h in one tree | Failed. Gateways count what arrives, and two overloaded gateways delivered too little: cells started 530 s after a load of 2,600/h did, and 75% were on time. |
| **Cells from 200/h for each gateway, or 700/h in one tree** | That district starts cells 280 s after a load of 1,800/h. |

## Refusing frequencies that cannot work

The planner's predicted losses for each handheld separate the cases well (6 districts; late shares from 6 to 12 in the model).

| Frequencies | Interference | Late |
| --- | --- | --- |
| 8 | 0.002-0.009 | |
| 5; 4; 3 | 0.03-0.05; 0.09-0.12; 0.19-0.28 | 0.2%; 0.3%; 0.9% at 4,000/h |
| 16, dense | 0.18-0.22 | 1.1% at 2,000/h |
| 8, dense | 0.9-1.0 | 23% at 2,000/h |

It refuses a plan above 0.4. With 3 frequencies, cells only match contention. The planner has no aligned mode, so a dense district with 16 frequencies carries about 2,000/h, and not the 9,200 of that mode.

## Choosing the planner, and trusting it

| Option | Result |
| --- | --- |
| Gateways name the planner | Rejected: state in each gateway's arena, and gateways that restart disagree. |
| A lease in the incident log | Rejected: a plan is soft state, and must not wait for replication. |
| **The lowest address that gets reports, with a heartbeat** | Chosen. All candidates get all reports, so a successor needs nothing from its predecessor. It keeps the reported parents and frequencies. |
| An end-to-end MAC on each share | Rejected: 10 bytes, and a captured radio could still forge the reports and the routes. |

Shares travel as one fragment, because the 12 packet codes are taken. That costs 4 bytes, where the escape of [formats](formats.md) would cost 1; about 100 packets an hour did not justify building it.

## Revisions

A change of parent costs 4 in the planner's units, and a change of frequency 0.05 for each handheld. In 6 districts:

| New plan | Parents changed | Frequencies changed |
| --- | --- | --- |
| From scratch, for the same survey | 0-7 | 31-38 |
| A revision for the same survey | 0 | 0 |
| A revision for a second survey of the same district | 0-1 | 0 |
| A revision of a plan for equal counts | 0-3 | 0-2 |

Faults showed what these rules lacked. The simulator ran seed 826 with `--faults` at 10,000/h for 1,500 s. The protocol of cells also changed between these runs, so they do not isolate each rule.

| Plan | On time |
| --- | --- |
| Given, and given again at each restart | 98.7% |
| Learned. Each revision had new shares for all 40 relays, and started from the parents in use. | 93.6% |
| Learned, with the three rules below | 97.2% |

- **Only a tree that has changed gets new shares.** An absent relay keeps its share for its return.
- **A revision starts from the planned parents.** A relay that had restarted joined its own former child, and the next revision kept that inverted tree, because changing it had a cost.
  A displaced relay now gets a new share, which sends it back. If no outage explains its move, the link counts as failed instead.
- **A relay among cells, or a root, reports as soon as it has a path.** The first version waited 60 to 180 s after every boot.

## Delivering the first plan

The plan is needed when contention is overloaded, which is when contention delivers worst. At 10,000/h on seed 825, 26 relays held their shares after about 15 s, 39 after 75 s and all 40 after 105 s.
In harder districts, two or three relays miss the start, join any cell on a random frequency, and get their shares there.

A cold start at 10,000/h (seed 828) was the hard case.

| Rule | Result |
| --- | --- |
| Wait for every relay's report, in case one cannot retune | No plan in 25 minutes, and 44% on time: the overload blocked its own cure. |
| A full queue does not refuse reports | 1 relay instead of 4 was unreported at 300 s, but that one still was at 660 s. |
| Reports and shares also go first in contention | A plan at 320 s, but only because the last silent relay was in no tree just then. Not adopted, because a queue entry does not know a fragment's kind. |
| **Plan without the silent relays after 150 s** | Cells from 426 s. Minutes 20 to 25 had 78 to 91% on time. |
| **And reports and shares go first in cells** | Minutes 20 to 30 had 86 to 97% on time. The target of 97% is missed. |

## Results with a learned plan

These are simulator runs with `--field --command --frequencies 8 --plan-cells --coordinators 2`, 1,800 s of warm-up and 1,200 measured seconds. None broke a promise.

| Load | Seeds | On time |
| --- | --- | --- |
| 12,000/h, before shares went first in cells | 3001-3006 | 75.9, 99.5, 99.4, 99.1, 96.3, 99.7% |
| 12,000/h | 3007-3010 | 98.5, 99.5, 98.5, 99.4% |
| 10,000/h with `--faults`, for 1,500 s | 3011 | 96.1%, which misses the target of 97% |
| 1,000/h, after 1,200 s of warm-up | 3007 | 99.2%, in contention throughout, with a median time to proof of 3.6 s |
| A step from 1,000 to 10,000/h (`cells-step`, 900 s of each) | 827 | 99.1% from five minutes later, and 93.3% overall |

On 102 real processes (6 relays, 90 handhelds, 1,800/h, seed 3001), cells started at 679 s, as in the simulator. All 151 measured messages were on time, with a median of 13 s against the simulator's 14.

**What stands in the way** is the first 250 s of load, which contention must carry at three times its capacity. A tree near its limit then drains that backlog slowly or never, as the late minutes of 3005 and 3009 show: they are the first ones.
I studied seed 3001, so it is no longer held out. In its first 600 measured seconds, a given plan that starts with the traffic had 98.0% on time, and the learned one 89.6% with shares first in cells.

The next step is to deliver a standby plan while the district is quiet, and to start it with the announcements that relays already broadcast. That would cut the 250 s to about 100, and no relay would miss its share.

## Ideas for more capacity

None of these beat the noise in the model with `realistic`, so none changed the product. The late messages of a district are nearly all in one tree, whose busiest relay has no slack or whose only link is weak.

| Idea | Options | Ratio |
| --- | --- | --- |
| More priority for exchanges that cross the radio four times | `priority_s=45` | 0.97 |
| Short slots from a lower utilization | `medium_utilization=0.3` | 0.95 |
| Later inquiries | `inquiry_s=65` | 0.93 |
| Steeper prices | `price_gain=4` | 1.02 |
| A wider range of periods | `period_min_s=11 period_max_s=19` | 0.91 |
| One period for all | `period_max_s=13.4` | 1.08 |
| Shorter windows | `window_max_s=2.3` | 0.97 |
| Longer queues | `queue_max=1600` | 0.99 |
| Three times the annealing | `plan_rounds=27` | 0.91 |
| An evolution strategy over 31 options, with 24 pairs of runs in a generation | `search.py` | Stopped after 11 generations, in which its loads fell from 10,200 to 9,000/h. The steps followed the noise. |

If a link's loss applies to each 64 bytes, the ratio is 4.2. At 9,000/h with that loss, in 24 runs, nothing helped:

| Idea | Options | Ratio |
| --- | --- | --- |
| Stronger links between relays; to handhelds | `relay_weak_scale_db=4`; `weak_scale_db=4.5` | 0.97; 0.98 |
| Shorter polls; grants; aggregates | `poll_payload=160`; `request_max=126`; `aggregate_max=5` | 1.15; 1.00; 1.03 |
| A size limit that falls faster | `shrink_factor=0.3` | 1.07 |
| More retries; more rounds | `poll_retries=2`; `poll_rounds=6 continue_s=3` | 1.03; 1.11 |
| A plan that expects the retries | `overhead_factor=2 link_message_s=0.95` | 1.17 |

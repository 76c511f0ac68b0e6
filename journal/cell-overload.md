# Overload in cells

**Problem.** At five times its load, a tree proved 1,200 to 1,400 messages an hour against a peak of about 3,000, and the rate kept falling. A crowded area had 36 to 85% on time.
All figures are simulated, with `--field --command --frequencies 8`, two coordinators and almost no backbone load. Each is one run unless stated, and two runs of one saturated tree differ by up to 30 points of late messages.

[The earlier figure](cell-deadlines.md#unseen-districts) compared different trees: the overload changed the given plan, so the benchmark selected a lone gateway. It now selects the tree at the normal load. The collapse was real there too.

## Where the time went

These are from the frames and queues of the trees of seeds 5008 and 5012 at five times 12,000/h, and of `--crowd area` at 10,000/h.

| Cause | Measurement | Rule now |
| --- | --- | --- |
| A gateway deferred coordinators' proofs from 1,900 queued bytes, but stopped upward messages only at 1,800 bytes of payload, about 3,100 queued. | Proofs of upward messages fell from 90 to 4 in 200 s, while a relay repeated 40 of its 94. | `backpressure.py` orders the limits: coordinators' messages, upward messages, proofs. |
| One starved request preceded the packets in each window. In an overload each request is starved, and a grant can take 2.9 s of a window of 3.6 s. | Proofs for the gateway's own cell were up to 1,900 of its 2,800 queued bytes. | No request precedes a proof that has waited 25 s. |
| Each new message replaced its handheld's overdue request, and requests timed out before their turn. | Random access took 28% of a gateway's time, and 248 decoded slots led to 129 used grants. | From a wait of 60 s, a handheld keeps one request for all its packets, and its outbox [paces the backlog](late-backlog.md). Emergencies are exempt. |
| A handheld that had moved to a busy cell was unknown there until its first grant. | Grants with packets for departed handhelds took 2.5 to 6.6% of busy cells' time. | The relay sends the update when it decodes the request. |
| Handhelds moved on prices that were 100 to 200 s old. | In seed 4201, 398 of 656 moves for a lower price found less than half of the expected gain. | The new cell's first frame confirms the move or reverts it. |

## Options

All seeds here were used for tuning. The overloads lasted 900 s. A crowd is cut to its four busiest trees, with a given plan.

| Version | Five times: proofs an hour, 5008; 5012 | Crowd, late: 1101; 4201; 4202 | Trees at 15,000/h, late: 5006 and 5012, three runs each |
| --- | --- | --- | --- |
| Before | 1,400; 1,170 | 40; 49; 13% | 8.4% |
| Only the order of the limits | 2,520; 2,240. At least three of 30 SOS were not shown. | | The same traces, in one run each |
| Also one request, updates, and a second list of requests | 2,860; 2,510 | 21; 33; 11% | |
| Also confirmed moves | | 24; 24; 4% | |
| Also proofs before starved requests | 3,170; 2,770 | | |
| That with a wait of 60 s instead of 42 s, which is about a83d5d23 | 2,740; 2,900 | -; 24; 6% | 12.5% |
| That without the handhelds' overload rules; without the pacing; without updates and confirmed moves | | | 14.0; 11.7; 11.6% |
| **That without the second list (a3aa8501)** | **2,720; 2,430** | -; **17; 4%** | **8.2%** |

The gains of the single request, the pacing and the updates were not measured apart. With them, random access fell from 16 to 8% of a gateway's time, and grants with packets for departed handhelds to 0.5 to 3%.

The table of requests has 40 entries, and a gateway has under 100 free bytes. The **second list** had 28 entries and 60 of two bytes, so that no request was dropped, and overdue ones got a fifth of the grants instead of competing again after six minutes.
It gained a tenth at five times the load, but made half as many messages late again near the capacity, which is the more common state. The reason was not traced.

| Also rejected | Result |
| --- | --- |
| Stopping upward messages at 1,800 queued bytes instead of 2,600 | 45% late against 16% in one tree at 15,000/h, and no change in five |
| Deferring coordinators' messages from 1,500 bytes, as in contention | Usually under five of them passed in 200 s. |
| The same from 2,400 bytes instead of 2,080 | 24 to 38 passed, but the goodput was a tenth lower. |
| No overdue grants while the relay has a backlog | No effect in two districts, or on the recovery |

Whole districts with a learned plan, at 14,000/h, had these percentages late in 600 s. Two more runs of 5007 gave 4.3 and 5.2.

| Seed | 5001 | 5002 | 5003 | 5004 | 5005 | 5006 | 5007 | 5008 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before, e369ce74 | 2.0 | 2.3 | 2.1 | 14.6 | 0.4 | 1.6 | 3.2 | 15.6 | 5.2 |
| With the changes of a3aa8501 | 1.9 | 3.0 | 1.3 | 8.0 | 0.5 | 1.1 | 7.3 | 12.6 | 4.4 |

## The limit of a crowded area

A linear program gave each handheld's messages to any relays that hear it at 5 dB, or else to its best one, and routed them over any links of 5 dB. A relay spends 1.6 s on a message of its cell and 0.76 s at each end of a link, and may be 90% busy.
It has no interference, so **frequencies are not the limit: two to ten radios are.** The figures are a district's messages an hour, in thousands. The product's relays have one parent, so they carry less.

| Seed | 1101 | 1102 | 4201 | 4202 | 6304 | 7101 | 7102 | 7103 | 7104 | 7105 | 7106 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| At these costs | 9.2 | 6.6 | 14.7 | 15.5 | 7.1 | 12.1 | 14.0 | 7.3 | 16.2 | 10.7 | 14.3 |
| At 0.75 s and 0.5 s, about the packets' own airtime | 17.4 | 12.4 | 26.2 | 28.4 | 12.7 | 23.4 | 27.2 | 13.8 | 30.4 | 20.6 | 24.6 |

On four of eleven seeds, no plan reaches 10,000/h with this protocol's costs. On seed 1101, one relay is the limit.

The product had 73, 76 and 86% on time on seeds 7101, 7102 and 7104 at 89232eea, against 65, 70 and 88% at 63af4ea9. **The target of 99% is missed,** also where this bound allows it.
In the traced crowds, most handhelds started in one gateway's cell, and its backlog of updates and announces took about 15 minutes to drain.

## Unseen seeds

These ran once each at 89232eea. Trees have a given plan, no walking and no other tree to move to. No run but one broke a promise.

```sh
python benchmarks/cell_trees.py --seeds 7101-7104 --alerts --duration 3670 --overload-duration 3670 --overload 5
python benchmarks/cell_trees.py --seeds 7101-7102 --alerts --duration 3670 --overload-duration 3670 --overload 5 --crowd gateway --trees 3 --load 4000
python benchmarks/cell_trees.py --seeds 7101-7104 --load 6000 --overload 10 --overload-duration 600 --duration 2170 --skip 1130
python benchmarks/cell_trees.py --seeds 7101,7102,7104 --trees 0 --crowd area --load 10000 --warmup 1400 --duration 600
python benchmarks/field.py cells-staging --seeds 7101,7102 --coordinators 2 --warmup 1200
```

| Case | 7101 | 7102 | 7103 | 7104 | Target |
| --- | --- | --- | --- | --- | --- |
| The busiest tree at twice 12,000/h for an hour: proofs an hour | 2,660 | 3,010 | 3,100 | 2,860 | The highest measured rate |
| At five times | 2,280 | 2,220 | 1,520, and two reports against P5 | 2,090 | 90% of that: **missed**, with 49 to 86% |
| The same before, at 63af4ea9 | 1,810 | 1,700 | | | |
| SOS shown in 120 s, of 31, at twice; five times | 31; 31 | 31; 31 | 30; 25 | 28; 29 | 99%: **missed**, with 97% and 94% |
| Three trees around a crowd of 300, at twice; five times 4,000/h | 4,220; 5,470 | 4,340; 5,550 | | | Met, but the peak between the two was not measured |
| Their SOS, of 31 | 31; 31 | 30; 31 | | | 99%: 123 of 124 |
| Late from ten minutes after ten minutes of 60,000/h, at 6,000/h | 36% | 14% | 13% | 19% | Two points more than the last row: **missed** |
| The same after 24,000/h | 0.4% | 0.4% | 0% | 0% | Met |
| The same without an overload | 0% | 0% | 0% | 1.2% | |
| 400 boot at three gateways: the last check-in's proof | 744 s | 987 s | | | 1,800 s: met |
| Their check-ins proven in 300 s | 80% | 38.5% | | | 95%: **missed**, and not traced |
| Distant teams on time | 99.7% | 98.6% | | | 99%: missed on one |

## What stands in the way

- **Outsiders' retries.** An overload of 900 s hides them. In seed 7103 their fragments grew to 5,500 queued bytes, which kept the root full, and the tree fell from 3,000 to 700 proofs an hour. A full root grants 60 bytes, and the proof that would end the retries has 82.
  With a grant of 90 bytes, and without outsiders' bytes in the root's limit, 7103 had 2,570 an hour and 30 SOS, and 7104 had 2,210 and 28. The two reports of a dropped bundle's proof remained, so they have another cause, which was not traced. The change came after the final measurements, and was not adopted.
- **A root's own cell gets what its children leave.** With two or three children, that was one or two windows of about 4 s in a period, and 25 to 50 random access slots in 200 s. Late SOS were not traced.
- **The backlog of an overload outlasts ten minutes.** Ten minutes of 60,000/h leave a tree about 1,000 messages, and it has 2,000 an hour to spare. New messages pass them only in a handheld's request: relays and coordinators serve in order, and overdue requests compete again after six minutes.

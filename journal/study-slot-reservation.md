# Study: slots owned by relays

## Problem

Can relays and gateways that own or win transmission time, from knowledge exchanged by radio, carry 4,000
messages an hour on the worst seed and 8,000 at the median, while handhelds contend for the remaining time?

No realizable design here did. The best one carries 2,600-4,250/h on seeds 1-5. An oracle that knows every
relay queue reaches only 3,950-4,770/h while handhelds still contend.

## Method

**Every figure is from a size-level simulation, not from the product.** The simulator, a separate C++ program
that is not in this repository, applies the radio model (airtime, half duplex, 6 dB capture, link loss, carrier
sense, receive latency) to the default generated district, with one measured hour.

- Charged: 6 B per frame, 3 B per next hop, 4 B per packet, 2 B acks that can be lost, beacons, 66 B proofs,
  outsider path requests and fragments, clock offsets within 40 ms, 20 ms of jitter and a 60 ms guard.
- Free: routes (computed centrally from capped margins), registration and clock acquisition. There are no faults or moves.
- Capacity is the highest load with 99% proven within 120 s, found by bisection from 400/h; 400 means 400 or less.
- Noise is large: another random seed moved the best design's mean by 12%. Treat smaller differences as ties.
- Parameters were tuned on seeds 1-10, mostly 1-5. The last design had the most tuning.

The last column is the median time to proof in seconds at 1,000/h and at 4,000/h; a dash means 999 s or more.

## Options

| option | capacity on seeds 1-5, messages/h | time to proof |
| --- | --- | --- |
| CSMA with aggregation and unacknowledged last-hop proofs | 2390 2350 3140 1550 1900 | 4.0 / 32 |
| + each relay ack repeated in 3 more frames | 2350 2490 3470 1760 2100 | 3.9 / 24 |
| CSMA, starts synchronized every 0.87 s | 1870 2220 2350 1320 1400 | 6.3 / 46 |
| 2 global phases (handhelds, relays), 10 s period | 1600 1320 2100 740 620 | 17 / - |
| 4 global phases (handhelds, relay uplink, gateways, relay downlink) | 700 400 1070 530 400 | 14 / - |
| + uplink slots assigned by the parent | 1010 510 1040 780 400 | 14 / - |
| handheld phase + hash election weighted by subtree size (conflicts given) | 400 400 400 400 400 | 39 / - |
| the same, weighted by queue length (oracle) | 1340 990 1640 920 560 | 24 / - |
| one-shot request and grant above 60 B; other nodes defer | 1870 2130 2840 1600 1340 | 5.7 / 65 |
| periodic 2.6 s slots per relay link, advertised in bitmaps, relocated on conflict | 2250 2290 2840 1550 1600 | 4.2 / 40 |
| **periodic bursts at self-selected offsets, knowledge from frames only** | **3470 3580 4250 3190 2600** | **11 / 27** |
| oracle: bursts with free knowledge and no idle frames, less tuning | 3680 3630 4440 3470 2880 | 20 / 24 |
| oracle: central link packing from average demand | 2350 3280 3190 2490 2220 | 14 / 25 |
| oracle: central link packing from live relay queues | 4770 3950 4770 4190 4310 | 9.2 / 14 |
| oracle: central link packing from every queue, 1.56 s slots, untuned | 5840 7240 8010 5590 5750 | 6.2 / 10 |

## Periodic bursts

Each relay sends one variable-length burst every 13 s, with all its acks and packets. It advertises its offset,
its mean burst length and those of its neighbors, and moves its offset away from the relays that would break its
links or whose links it would break. Handhelds draw start times that avoid the advertised bursts. At low
utilization, relays also send new packets between bursts.

| change | capacity on seeds 1-5, messages/h | time to proof |
| --- | --- | --- |
| none | 3470 3580 4250 3190 2600 | 11 / 27 |
| none, another random seed | 3330 3100 3580 2680 2290 | 11 / 27 |
| no neighbor lists | 400 400 530 670 400 | 9.0 / 42 |
| parents by expected transmission count, with no penalty for low margin | 2070 1670 2460 1980 1510 | 8.9 / 33 |
| handhelds ignore the advertised bursts | 2680 2680 3100 1570 1950 | 9.6 / 35 |
| relays retransmit every period, even if the next hop was not heard | 2490 2350 3680 3100 1180 | 11 / 31 |
| last-hop proofs acknowledged | 2960 2800 3730 2760 2160 | 11 / 32 |
| no backpressure | 3190 3580 3470 2800 1950 | 11 / 28 |
| gateways ignore overheard uplink packets | 3380 2960 4130 2760 2160 | 12 / 29 |
| relays forward every end-to-end retry | 3280 3140 4010 2680 2320 | 11 / 28 |
| no frames between bursts | 3230 3190 4130 2800 2350 | 23 / 29 |
| gateway cost of 0.008 hops per handheld | 3790 4010 4250 3330 2680 | 11 / 26 |
| gateway cost of 0.024, relay cost of 0.01 | 3190 3140 4070 2800 2490 | 11 / 26 |
| hypothetical: no outsider traffic | 4250 3630 4700 3380 3230 | 10 / 24 |
| hypothetical: 30 B proofs | 5050 2490 5350 3950 3790 | 8.9 / 20 |

| check | periodic bursts | CSMA with repeated acks |
| --- | --- | --- |
| capacity, seeds 6-10 | 1400 2840 3190 1980 3380 | 990 1840 2680 2100 2960 |
| capacity, seeds 11-15 (not used for tuning) | 3140 2800 2040 3140 2840 | 1950 2720 1920 2640 2350 |
| on time at 4,000/h, seeds 1-5 | 99% 89% 98% 81% 67% | 64% 57% 94% 71% 41% |
| proofs per hour at 3 times capacity, as a share of capacity | 113% 118% 78% 121% 139% | 75% 60% 31% 129% 58% |
| the same without backpressure | 67% 59% 34% 59% 98% | (has no backpressure) |
| on time with `--dense` at 400/h, seeds 1-3 | 24-43% | 56-94% (two route costs) |

## Wrong guesses

- Global phases looked sufficient. The busiest phase differs from one tree to the next, and confining contention
  to a phase multiplies its density. With collisions switched off, four phases still carried only 3,730-7,350/h.
- One-shot grants did not protect frames. On seed 4 at 3,000/h, relays destroyed 32% of granted handheld frames
  and 29% of the others. The likely causes are the 0.25 s receive latency and overlapping grants.
- Periodic link slots lost 22% of their downlink frames to handhelds, and capacity did not rise.
- Fixed offsets can deadlock: two relays that always overlap are never heard, so no neighbor reports the conflict.
  Announcements at random times and a random move after repeated failures are needed.
- Sending proofs from a gateway directly to a relay's handhelds gained nothing (CSMA mean 2,190/h, against 2,110/h).
- Parent selection hardly moves CSMA (means of 1,900-2,170/h for margin penalties from 0 to 0.4 hops per dB),
  but it is worth 75% under periodic bursts.

## Conclusion

Periodic bursts are the best design of this family, about 20% above CSMA on untuned seeds, and they miss the
capacity, latency and dense targets. Higher capacity needs handheld demand in the schedule, or fewer proof and
outsider bytes. Four rules are worth testing with any scheduled design: prefer strong links, retransmit only after
hearing the next hop, leave last-hop proofs unacknowledged, and throttle handhelds by the relay queue length.

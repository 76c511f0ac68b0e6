# Announce pacing across gateways

**Problem.** Each connection paced its own announces at 0.7 s, which satisfies the first hub. That hub rebroadcasts
all of them as one stream, in 1 s ticks. One gateway and one coordinator that started together tripped a second,
chained stock hub, which then hid the handheld for six minutes. The cluster test avoided this by making the stock
client announce first.

| Option | Result |
| --- | --- |
| A fixed share for each gateway | Calculated: 120 handhelds on one of 12 gateways take 31 minutes. |
| Random delays, repeated after a collision | Not built. A trip is invisible to the sender, and a hub rebroadcasts only a newer announce, which costs a signature on the radio. |
| Listen to the hub's rebroadcasts | Not built. The filter must drop them unread, and they come a tick too late. |
| Path response at once, public announce later | Used for gateways and coordinators, which can sign twice for free. |
| **Slots from one arbiter, over the backbone** | Chosen. It is work-conserving and needs no clock or table. |

The interval must be under 1.42 s for 632 announces in 15 minutes, and a default client hears each announce twice.
1.3 s was run first. With 12 gateways, a radio stub, two real stock hubs and a default stock client, the client knew
72 of 72 destinations after 138 s, and 612 of 612 after 867 s (one run each).

A second run at 1.3 s failed: the client knew 588 of 612. The two hubs' ticks were in phase, so scheduling jitter
put three announces into two ticks, twice, 6 s apart. The second hub's repeats of the first three then made six,
which tripped the client. A model of that worst case (a rebroadcast delay of 0-0.5 s, and each tick late by one with
probability 0.5; 300 cold starts for each interval) gave:

| Interval, s | 1.25 | 1.3 | 1.33 | 1.36 | 1.39 | 1.42 | 1.5 | 1.6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold starts with a trip | 100% | 83% | 26% | 23% | 42% | 52% | 46% | 0% |

Slower is not always safer: the best interval puts the repeats midway between slots. It is now 1.34 s. Only 1.6 s
removes the risk, but takes 17 minutes, and neither hub tripped in either run. At 1.34 s, the client knew 612 of 612
after 835 s in each of three simultaneous runs, which is too few to confirm the model.

**Cost.** Pacing was expected to delay a cold start, but the radio delivers announces no faster. Handhelds with a hub
path in the default district at 1,000 messages/h, with CSMA, one simulated run each:

| Seed | Pacing | 300 s | 600 s | 900 s | 1,800 s | On time |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | no | 127 | 342 | 492 | 523 | 80% |
| 6 | yes | 131 | 343 | 495 | 527 | 79% |
| 7 | no | 153 | 377 | 542 | 582 | 88% |
| 7 | yes | 146 | 370 | 546 | 587 | 83% |

Seed 5 had 83% on time in both versions. The paced runs also had the compact outsider packets, and their control
airtime was higher on all three seeds, by 4% to 58%. The cause was not isolated.

Replays of a published announce take no slot, because 120 handhelds of a dead gateway would need 156 s. Downstream
hubs know those destinations and do not hold them, but the burst can block other new destinations for a minute.

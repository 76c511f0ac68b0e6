# Routing in the field

The first draft of the new routing (commit 08177f2) was tuned for capacity alone. It lost routes in idle chains, took
200 s to notice any failure, and collapsed in a crowded cell, in a dense district and without uplinks.

All figures are simulated, one run for each seed, and on seeds that the tuning used. "Stub" marks runs of the real radio
under stub messaging, with a 900 s warm-up. Other runs used the whole product with a light backbone load. Several changes
were measured only in groups, as the rows say. A district after a death is chaotic: two runs of the reference, a few
commits apart, gave 75% and 91% for the same 110 messages.

## Faults that small tests found

| fault | change |
| --- | --- |
| A parent's older report removed a child whose own report had just passed. Under the schedule, that child was never polled again. | A parent reports each change of its children, and a report adds children too. |
| A relay's list of handhelds took back those that had moved away unheard. | A list never replaces a working route through another relay, on the radio or between gateways. |
| Each retry of a sender restarted the attempts on the last hop, so a handheld was never reported as lost. | The location table counts failures across packets. |
| A lone gateway's handhelds ignored its new timebase for 80 s after a restart. | They challenge it with a nonce. |
| A nonce was echoed once and lived 30 s. Under load, relays stayed without an uplink for up to 32 minutes. | Every neighbor echoes it in three beacons, for 200 s. On seeds 302-309 (stub), all relays have an uplink at 60 s. |
| The health monitor expected a frame every 60 s. Among 24 relays, the idle channel was 16% busy. | It uses the measured interval. |

## Silence

The draft counted silence in intervals of at least 40 s, because frames come in bursts and their mean gap is too short.
The mean is now weighted by each gap's length, with a floor of 15 s, and a relay lengthens its own silences only
gradually. A randomized factorial of 42 stub runs at 3,500/h on seeds 301-314 gave these changes in the late share. None is
clearly beyond the noise, so the quicker rules cost no capacity that this test can show.

| variant | late messages |
| --- | --- |
| floor of 40 s | +6% |
| no page after the fourth failure | +12% |
| updates after a failure not spread | +11% |
| page only handhelds that the tree has heard | -12% |

A later factorial of 384 runs at 3,200/h (standard error 3.4%) gave -6% for the floor of 40 s, +9% without the early page,
and -10% without the steep cost of a relay's fifth failure. That cost now starts at the eighth failure under the schedule,
and the page follows the third. Those two values were not measured.

Paging everywhere stays, because it is the only quick way to a handheld of a dead relay at the edge of a tree.

## Deaths

Messages on time from and to the busiest gateway's handhelds, at 1,000/h (stub, seeds 1-8):

| state | sent 60-300 s after the death | later |
| --- | --- | --- |
| weighted intervals, with the schedule engaged by the mean load | 56% | 65% |
| updates spread over 120 s and forwarded in batches; hysteresis that grows with each move; reports of children; paging everywhere | 66% | 82% |
| the gateway never existed | 91% | 81% |

Detection was not the bottleneck: the relays had moved within 50 s. Eighty handhelds then sent updates at once, each crossed
four hops in its own frames, and one relay changed its parent eight times under the resulting loss.

With failed gateways also paged by their peers, seeds 1-12 give the figures below. That change shows no gain beyond the
noise here.

| 1,000/h, stub | early | reference | later | reference |
| --- | --- | --- | --- | --- |
| gateway | 68% of 165 | 77% | 74% of 221 | 67% |
| relay | 76% of 50 | 82% | 79% of 67 | 87% |

At 4,000/h (seeds 1-4, before that change) both runs are at about 40%, because the neighboring trees cannot take the load.

## Crowded cell

Of 120 messages, the draft proved 36 to 55. The schedule engaged, and its five random-access slots in 13 s admit
fewer handhelds than arrive.

| state | proven | last proof |
| --- | --- | --- |
| no schedule, nothing else | 57-67 | |
| schedule; persistence and pauses follow the failures | 117-118 | |
| no schedule in a lone cell; every node limits its share of time by its loss | 119-120 | 609 s to never |
| instead, only handhelds pause, by the frames that they hear and their failures; announces wait | 120 | 535-682 s |

The share limit (9055dfb) failed because it held back the gateway's proofs, and the waiting handhelds then sent inquiries.
A crowded cell behind a relay still engages the schedule. It was not measured.

## Lost uplinks

Messages between adjacent valleys that were proven in 300 s, with two uplinks left and with none:

| state | 250/h | 500/h |
| --- | --- | --- |
| draft (whole product, seeds 1-2) | | 20%, 16% |
| gateways preferred as roots, hold-down for reports, turning at any relay (stub from here on) | | 33%, 19% |
| with a share limit of 20 or 50 frame times, and retries after 90 s | | 37%, 20% or 32%, 16% |
| with the first limit and frames of 170 bytes | | 36%, 28% |
| without a share limit | 77%, 43% | |
| duplicates of reports dropped; reports end at the second gateway; none after a mere loss of the uplink; overheard forwarding counts as an acknowledgement | 92%, 83% | 38%, 25% |

The whole product does worse than the stub. At 250/h on seeds 1-2 it proves 47% and 55%, because the remaining gateways also
ask each taken-over handheld for an announce, over up to 15 hops. Pacing those requests by the hop count is untried.

My first estimate, a channel that is 16% busy, was wrong. The busiest gateway hears three hidden relays and its own cell,
which fill about a third of its time before any retransmission. That is past the limit of unslotted access, so **500/h is
not met**. It needs a schedule that works without the backbone. Fixed slots by depth would fit this one topology, and were
not built.

## Boot loop

A relay that restarts every 30 s raised the other nodes' control airtime by 22-25% (seeds 1-2, 900 s), so the limit of 10%
**is not met**. Its handhelds move to weaker relays, and its neighbors answer its solicitations and forward its reports.
A relay now sends no report in its first 40 s. That change was not measured by itself.

## Dense districts

| state | attached at 1,200 s | at 1,800 s |
| --- | --- | --- |
| no rule for density | 366 | 440 |
| control budget and intervals scaled by the relays in range; gateways' timebase preferred | 390 | |
| [turns](dense-turns.md) under contention, no schedule, first updates spread over 22 minutes | 513 | 598 |

Without turns, nine in ten of the handhelds' frames were lost. The summed airtime of all nodes in the second half hour then
fell from about 14% to 4% when nodes there stopped measuring intervals and expected only regular beacons.

## Faults that the random schedules found

| schedule | fault | change |
| --- | --- | --- |
| 840 | A relay turned proofs toward a handheld that had left. They get no acknowledgement, so the route never failed. | A downward packet from a handheld ends the turning toward it. |
| 696 | A wiped gateway drew its former boot id, so its handheld never registered again. | A handheld also registers after its relay was long silent. A short restart with the same id, one in 255, still goes unnoticed. |
| 622 | Two health reports at one instant divided by zero. | The interval has a minimum. |
| 779 | A relay on lossy links alternates between two trees, and an outsider's message expires. | None; the test expects this failure. |

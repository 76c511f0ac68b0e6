# A schedule for fading links

## Problem

The schedule of 8c54041 planned from surveys of every link. With fading, each change of a margin caused a survey, and 45% of
500 messages/h were on time. It was replaced together with the [routing](field-routing.md).
[Contention](contention.md) has since replaced the result.

## Method

All figures are simulated with `--field`. Except in the first row, the real radio package ran under a stand-in for the gateway and
messaging layers, with packets of the real sizes and no backbone load. That is three times as fast, and within a point of the full
simulator. Tuning used seeds 1-29, 301-324 and, at the very end, 401-415. Fresh seeds do worse at 4,000/h: 87% on time in the full simulator, against
93% on seeds 301-324 before preemption.

*Late* is the geometric mean, over seeds, of the share of messages without a proof in 120 s. Two runs of 24 seeds differ by about 10%
in it. Small effects were therefore measured by drawing many options at random in each of 384 or more runs, and fitting their
effects; the standard error is then 3-4%. Late messages double with about 900 more messages/h. Each gain is relative to
the code of its time, so gains do not multiply exactly.

## Designs

| Commit | Design | On time | Kept |
| --- | --- | --- | --- |
| | Contention alone | 99.9% at 1,000/h, 99.7% at 1,500/h, 90% at 2,200/h | for light load |
| 8001705 | A gateway books a whole round of its tree as one block | 57% at 4,000/h | no |
| 3d2391c | Each frame takes the first gap in a shared calendar | 72% at 4,000/h | yes |
| 858b448 | Relays reserve a slot for the packets that it was booked for; random-access slots carry data | 90% at 3,500/h; 85% with slots for requests only | yes |
| 5b5c7e5 | Aggregate proofs | At 4,000/h: 83.4% with Ed25519, 88.1% with single BLS signatures, 89.7% merged | yes |
| da7933c | A handheld asks for a proof only after a missed frame | 94.3% at 4,000/h; 89.9% with Ed25519 | yes |
| 41e22cc | A phase of each cycle in which only gateways transmit | twice as many late | no |

| Commit | Change | Late | Kept |
| --- | --- | --- | --- |
| 5b5c7e5 | A random-access slot for retries alone | +25% | no |
| 5b5c7e5 | A child relay forwards what its parent may have missed | +6% | no |
| 58496a4 | Polls follow the window | 0 | yes |
| 53b6b55 | Any relay forwards a handheld's first, second or third attempt | +48%, -2%, -7% | third |
| 169c346 | A limit on how far ahead a gateway books | -2% | no |
| 169c346 | One gateway frame for each branch | +19% | no |
| da7933c | A handheld's link cost includes the measured reception | -14% | yes |
| b42351b | Frames are placed where they overlap most | 0 to -5% | no |
| b42351b | A guard of 4 dB between relays, instead of none | -36% | yes, 6 dB |
| 0bdba27 | Several pending rounds | -15% | yes |
| 42f4db9 | Unused slots are granted again | -3% | yes |
| 42f4db9 | A long slot of 62 bytes instead of 50 | -26% | yes, 66 |
| | Frames of 400 bytes instead of 200 | -19% | yes |
| | A second round with upward frames before a branch has reported | +14% | no |
| | A poll after every downward proof | -2% | no |
| 0998f6c | A lost downward frame is repeated once the child's slot has passed | -14% | yes |
| 0998f6c | From the third attempt, a handheld tries in every window | -8% | yes |
| | Several attempts in one window, from the third or second | +2%, +15% | no |
| d16c591 | Emergencies preempt the schedule | +25% | yes |

Preemption was kept because it raised the emergencies proven within 60 s from 87% to 97% at 4,000/h. Without carrier sense it did worse
on both counts. About 30 constants were also varied, among them the cycle, the slot counts, the poll interval and the
load's weight in route costs. None gained over 10%.

Jobs with upward frames at first waited until their branch had no booking at all, so a stream of proofs starved messages for minutes. The P5
checker found that (9e52d63).

Gateways first decided alone when to schedule. Between 1,500 and 3,000/h they flapped, and contending trees broke their neighbors'
slots. They now switch together.

## Bottleneck

At 4,000/h, two changes to the medium show where the late messages come from (da7933c, 24 seeds):

| Medium | On time |
| --- | --- |
| Unchanged | 94.3% |
| No collisions in the window | 96.2% |
| Booked frames conflict only at a shared node | 98.8% |
| Both | 99.5% |

Most of a district is idle. The late messages are in one or two areas where a gateway's frames conflict with nearly
everything among 7 to 10 relays, or where 100 handhelds are behind a chain of weak links. The calendar there is about 90% full, so each
frame waits 6-10 s. A message takes four to eight frames, each is lost 5-10% of the time, and each loss costs another round of 15-45 s.

Of about 370 booked bytes a message, counting preambles, 137 are payload or proof. A quarter of relays' and handhelds' slot time is unused,
because the gateway must guess the size of a poll's answer. The window takes another 21% of all time, and a fifth of its frames collide.

On static links the new schedule is worse than the old one: 92% on time at 4,500/h, where the old one typically had 99%. It gains nothing from
the absence of fading, because its guards are fixed and its conflict sets are coarser than surveys.

## Not tried

- Guards that follow each link's measured variance.
- Standing grants for periodic positions.
- Request slots that a gateway books for a crowded cell.
- Keeping an outsider's key at the handheld's gateway for the first exchange. A message to an outsider takes two exchanges, and is
  five times as often late.

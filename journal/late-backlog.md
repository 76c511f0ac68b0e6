# New messages pass a backlog that is already late

**Problem.** An overloaded channel served its senders in order, so every message was late for as long as the backlog lasted. Ten minutes after an overload, 41% and 73% of the new messages in two districts' busiest trees were on time.

**Decision.** A handheld's outbox makes overdue messages wait in proportion to their age while a relay in range is overloaded. No message is discarded, and the waits end before the first expiry. No frame changes.

**Method.** Everything is simulated, on one frequency, with `--field --command`, the default modem, three coordinators and almost no backbone load. Each figure is one run, and two runs of one design differ by 3 to 8 points.
A district is cut down to its busiest trees, which are where messages are late, so these shares are lower than a whole district's. The cut also removes other trees' interference.

| Case | Trees | Figure |
| --- | --- | --- |
| Recovery: `overload-recovery` | 2 | On time, 10 to 25 minutes after ten minutes of ten times 2,000/h |
| Return: `gateway-return` | 3 | The gateway's handhelds on time, 10 to 25 minutes after its return, at 4,000/h |
| Steady: seed 5004 at 4,000/h | 4 | On time |
| Crowd: `overload-crowd` at twice its load, for 30 minutes | 1 | On time; proofs an hour |

## Options

A wait is given as a multiple of the message's age: for a text or the newest position, and for an overtaken position.

| Option | Recovery, seeds 1101 and 1102 | Return, 1101 | Steady | Crowd, 1101 |
| --- | --- | --- | --- | --- |
| None (cdafe74d) | 41%, 73% | 45% | 82% | 67%; 1,720 |
| Waits of 0.5 and 1, and a queued attempt is withdrawn after 120 s | 60%, 81% | 62% | 86% | |
| 1.5 and 3 | 71%, 88% | 75% | 87% | |
| That, and a turn lasts until its attempt starts | 75%, 92% | | 86% | |
| That, with windows of five | 66%, 86% | | 88% | |
| Windows of three again, with 3 and 8 | 81%, 92% | | | |
| **2 and 6, with one time constant for the decay** | 73% | | 92% | 60%; 1,410 |
| The decay is 16 times as fast after 15 s without traffic, and an idle relay lowers its admission level | 69%, 85% | | 89% | 54%; 1,420 |
| **Also, under an admission level, the backlog shares a new message's frame** | 62%, 88% | | 89% | 72%; 1,750 |
| That, without the faster decay | 76%, 90% | | | |
| The overload builds up over 40 s to 3 minutes, instead of at once | 68%, 85% | | | |

From the faster decay on, recovery has an expiry of two days, and not the generator's hour. The adopted version decays faster only after 40 s without traffic.

**Wrong guesses.**

- I took any wait for harmless while the channel is full. In a crowd it lowered the goodput by a fifth, because frames had 1.4 packets instead of 1.9. Frames are what is scarce there, so the backlog now rides along.
- With no new messages to protect, waiting only idles the channel. The test of 48 handhelds that send at once showed that, and the faster decay is its fix.
- I bounded each wait by the next message's lifetime. A test then let three positions expire on a working channel. The bound now covers all of a flow's windows.
- I withdrew messages for outsiders too. Each new attempt needs a lookup, and lookups were 12% of the time in a crowd at five times its load.

These changed nothing beyond the noise, or lost:

| Change | Result |
| --- | --- |
| No admission level | Steady: 75% against 82%. Seed 5012: 97.3% against 97.5%. Neither shows a cost of admission. |
| The admission level weighs the handhelds' share by its square; by its 0.3rd power | Steady: 81% against 86%; 85% against 92% |
| The congestion level decays five times as slowly | Steady: 89% against 92%. Seed 5015: 87% against 98%. |
| Frames of 240 bytes; a relay's gap of 2 s | Return: 48% and 48% against 62% |
| In `outsider-overload`, seeds 1101-1104: mean proofs in 19 minutes | 183, against 201 without waits and 162 at d6b62f8c. One seed's standard deviation is about 30. |
| There, frames of 100 bytes; of 260; a gateway's gap of 6 s; a relay's gap of 11 s | 175; 96; 225; 203 |

## Result

These seeds tuned nothing. *Before* is cdafe74d, and *after* is the adopted version. No run broke a promise.

| Recovery | 4001 | 4002 | 4003 | 4004 | Pooled, of 657 |
| --- | --- | --- | --- | --- | --- |
| Before | 81.5% | 72.9% | 89.0% | 62.7% | 76.4% |
| After | 97.8% | 81.9% | 97.7% | 94.4% | 92.4% |
| After, with an expiry of two days | 98.5% | 83.0% | 96.0% | 99.4% | 93.6% |
| No overload | 98.5% | 98.9% | 97.7% | 99.4% | 98.6% |
| Still unproven at the end: before; after | 18; 58 | 222; 238 | 11; 47 | 134; 90 | 385; 433 |

| Return | 4001 | 4002 | 4003 | Pooled, of 510 |
| --- | --- | --- | --- | --- |
| Before | 55.9% | 99.3% | 76.5% | 74.5% |
| After | 79.9% | 98.6% | 94.0% | 89.6% |
| No fault | 92.2% | 98.6% | 96.4% | 95.3% |

The target of 2 points is met on two of four seeds, and on one of three. The price is a backlog that drains about 4% more slowly.

| Crowd of 300, after | Result | Target |
| --- | --- | --- |
| On time at 2,000/h, seeds 4001-4003, three trees | 87.1%, 98.4%, 99.4% | 97%: met on two |
| Proofs an hour at one, two and five times that load, for an hour, seed 4001 | 1,050; 1,570; 1,070 | 90% of the peak: 68% |
| Its SOS shown within 120 s | 77 of 81 | 99%: missed; see [windows for emergencies](emergency-windows.md) |

On the tuning seed 1101, `staging` proved all 400 check-ins within 28 minutes of the last boot, 58% of them within 120 s, and distant teams stayed 100% on time. In `positions`, cut to two trees, 48% of the texts were on time, against a target of 99%.

## One frequency at 4,000/h

These are whole districts with named coordinators, as in [the comparison of 15 districts](capacity-on-unseen-districts.md), at 877008f4. Seeds 5004, 5012 and 5015 were used for tuning.
The light backbone load changes nothing: with it, d6b62f8c gave exactly its earlier figures on six seeds.

| Seed | 5001 | 5002 | 5003 | 5004 | 5005 | 5006 | 5007 | 5008 | 5009 | 5010 | 5011 | 5012 | 5013 | 5014 | 5015 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Percent on time | 96.8 | 99.1 | 99.8 | 84.4 | 99.5 | 82.2 | 98.6 | 87.3 | 99.6 | 99.4 | 99.1 | 93.1 | 99.3 | 97.9 | 93.4 |

The paired difference is -1.0 points (standard error 0.5) against d6b62f8c, and -0.3 points (standard error 0.8) against b1bab1a. So the waits did not win back the difference, and its cause is not found.
Runs without sequence numbers, and repetitions of d6b62f8c with other random draws, are still missing.

In the trees of seed 5004, the coordinator's remedy named one relay. With an uplink there, 98.3% were on time, against 87.3%.

## What stands in the way

- **Coordinators' messages can starve all upward ones.** A gateway is full from 1,000 queued bytes, and defers coordinators only from 1,500. At five times a crowd's load, their 1,000 messages an hour kept it full for the whole hour, and no routine message to a coordinator was proven in the 43 minutes that were counted.
  That is promise 5 as it is read today, and it is why the goodput falls. Coordinators' own backlogs are not paced either.
  Deferring them from 600 bytes, on seed 1101, let 131 messages to coordinators pass in 20 minutes instead of 23, emergencies included, and gave 1,220 proofs an hour against 1,120 without the waits. That was one run, and was not adopted.
- **A new position never waits,** so positions that exceed the channel still delay texts.
- **A relay serves its queue in order,** and cannot tell a new message from an old one.

## Three slow tests that fail

At fcf54737, both dense tests of `test_full_district.py` and `test_field_district_carries_its_load[303-4000-0.99-30]` fail. They are unchanged. [A later entry](needless-control.md) has the causes.

| Code | Dense idle share, at most 5% | Seed 303 on time, at least 99% |
| --- | --- | --- |
| cdafe74d | 4.2% | 99.50% |
| d38ca3bc | 4.7% | 99.16% |
| ec984ae0, which holds sequence numbers back | 6.0% | |
| 6ea87769 | 4.5% | 99.11% |
| 0273e3f5, the backlog, after 5ca4096b | | 98.81% |
| 3c95e85b | 3.8% | 98.81% |
| fcf54737 | 6.7%, and 599 of 600 handhelds reachable | 98.86% |
| That without ec984ae0 | 4.4%, and 600 | 98.96% |

In the last row, removing the backlog's waits, its withdrawals, its larger window, its order of retries or either faster decay left the 98.96% unchanged, so none of those acts in that district.
The same held for 877008f4 and 35db2579. Whatever changed the share between 6ea87769 and 0273e3f5 seemed to be in 5ca4096b, but a comparison of the frames later ruled that out.

Reverting ec984ae0 and the admission level's idle decay made fault schedule 506 fail, so the revert was not kept. That failure shows a further bug, which the present random draws hide.
Almost any change of a frame's size gives these tests other draws and might pass them, but would fix nothing. The next step is the breakdown of seed 303's 23 late messages, and of the dense district's idle airtime.

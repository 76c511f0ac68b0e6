# The handheld owns its SOS

## Problem

A proof ended an SOS. If the only online coordinator saved it and died, the next one never saw it, although its sender was in range.
With no uplink, an SOS for `command` reached none of the 11 handhelds around its sender. Both were reproduced on real processes at 8669a8f.

The requirement is that a new coordinator shows each open SOS within 3 minutes, and that 30 alerts two relays out do not overload the channel.

## What is repeated

These costs are estimates for three hops at 1 kbit/s. Only the last option was built.

| Option | Cost | Why not |
| --- | --- | --- |
| Resend it as a message | About 5.6 s with the proof, so 30 alerts need more than the whole channel. | It also adds an outbox row each time. |
| A 15-byte query, which a coordinator answers only if it lacks the SOS | 30% less than the chosen one | Recovery takes three crossings, and fails for a handheld that cannot receive. |
| A roll call by each new coordinator | A district-wide broadcast at every start | It depends on the broadcast reaching the one handheld that matters. |
| The SOS itself, at routine priority and with no proof | About 2.4 s | Chosen. A coordinator that has it ignores it, but notes that the sender was heard. |

## Backing off

All runs below are `benchmarks/sos.py`, simulated: 30 alerts in 60 s from one cell of teams of five. They used two development
versions of the contention radio, so compare figures only within a table. The radio of 8669a8f collapses in this case: in two runs, not all
alerts had a proof after 30 minutes.

The first rule doubled the interval whenever a repetition was still queued after 15 s. A lost acknowledgement is enough for that, and 2 of
30 simulated shift changes then missed the 3 minutes with at most three alerts open. Now the first slow repetition is free, and the limit is 20 s.

The radio's congestion level looked like the better signal, but 30 open alerts raise it by themselves. Two seeds each:

| Backoff | Airtime of all radios, per second | All 30 shown to an empty log |
| --- | --- | --- |
| time in the queue (chosen; seeds 1 and 2) | 0.47, 0.51 | 145, 147 s |
| doubling for each level above 2 (seeds 2 and 3) | 0.46, 0.44 | 524, 383 s |
| above 3 | 0.48, 0.54 | 384, 237 s |
| above 4 | 0.57, 0.64 | 257, 362 s |

## A burst

A late proof can mean that nobody is on duty, or that the channel is full. The first version alerted the neighbors and the team in both
cases, and so made a burst worse. The figures are the mean time until the last alert is shown.

| Version | Seeds 1 to 6 | Seeds 1 to 12 |
| --- | --- | --- |
| no repetitions and no nearby alerts | 687 s | 727 s |
| repetitions, broadcasts and the team's copies | 1,299 s | |
| the same without the team's copies | 855 s | |
| each other SOS that was heard delays the broadcast and holds back the team's copies | 1,001 s | 1,121 s |
| that, and no repetition after three other alerts in 10 minutes (chosen) | 852 s | 966 s |

Single runs range from 380 to 1,800 s, so only the large differences mean much. The broadcast is the signal of a burst, because it says that
a neighbor's SOS has no proof. The chosen version still costs a third more time than sending nothing further. The threshold of three keeps
the 3 minutes for one or two casualties in the same place.

On the radio that was then merged, seeds 21 to 26 gave a mean of 615 s for the chosen version, and 632 s with no repetitions and no nearby alerts.
Those runs skip the benchmark's idle phase, so they differ from the figures in docs/performance.md. The time of a burst is therefore the radio's.

The team's copies are routine messages. As emergencies, 120 of them would compete with the alerts themselves, and each copy to a radio that is
off would be retried every 35 s.

## Ending an SOS

A closure is a notice from `command` to the sender, not a new kind of log entry. It replicates like an order, and a sender that is alive stops
repeating. An acknowledgement that expired undelivered does not reopen the SOS by itself, because every dead radio would then sound the alarm
after six hours. It reopens when the sender is heard again.

## A lost repetition

One of nine open alerts missed the 3 minutes on real processes under overload. With an interval of 105 to 140 s, one loss is enough.
The experiment simulated three relays in a chain, 20 mutually hidden handhelds and fading, with one open SOS at each relay. The figure is the
share of start times that a repetition followed within 180 s. The burst is `benchmarks/sos.py`. Seeds 3001 to 3003, in that order.

| Rule | 500 texts an hour, % | 2,000 an hour, % | Burst: all 30 shown, s | 30 open: median text proof, s | 30 open: shown to an empty log, s |
| --- | --- | --- | --- | --- | --- |
| 140 s, routine (before) | 96.5, 93.5, 98.6 | 34, 37, 31 | 224, 178, 165 | 17, 14, 15 | 134, 126, 122 |
| 75 s, routine | | | 304, 304 | 30, 38 | 413, 310 |
| 75 s below congestion level 1 | 94.8, 100, 100 | 34, 34, 38 | 224, 178 | 29, 21 | 383, 857 |
| 75 s unless another SOS was received | 94.8, 97.6, 100 | 45, 39, 36 | 224, 178 | 13, 13 | 141, 135 |
| 140 s, emergency | 99.0, 81.6, 97.6 | | | | |
| 75 s, emergency | 100, 99.9, 99.0 | | 368 | 387 | 295 |
| 75 s and emergency unless another SOS was received | 100, 99.9, 99.0 | 70, 93, 82 | 336, 233, 304 | 17, 17, 15 | 122, 139, 219 |
| The same from the second repetition on (chosen) | 99.9, 98.3, 98.7 | 81, 72, 67 | 261, 178, 165 | 13, 20, 14 | 145, 169, 115 |

The guess was that the interval mattered. Under overload it is the priority. The sixth row is the chosen rule's worst case, roughly: 30
unacknowledged senders in one tree that have not heard each other. A sustained overload still costs the deadline a quarter of the time.

## Copies at the gateways

Emergency repetitions still lost a quarter of the deadlines under overload, and 30 senders that had not heard each other delayed texts to 387 s.
Any design that must cross the radio after the coordinator starts has that limit. Only the last option was built.

| Option | Why not |
| --- | --- |
| Repeat until proven, or on a roll call in beacons | It still needs a crossing of the overloaded channel, and a live sender. |
| A gateway keeps each handheld's newest emergency packet for `command` | It cannot tell an SOS from an emergency text, and learns of no closure. A replay would also count as a sign of life. |
| Copies on flash | They would survive a gateway's restart, but the design limits flash to the whitelist, its replicas and announces. |
| Coordinators store the encrypted log entry in the gateways' unused whitelist rows | Chosen. It has the original time of reception, and ends with the SOS. |

`benchmarks/sos_shift_change.py`, simulated on seeds 6001 and 6002. The cells have the alerts, of 60, that were shown within 180 s.

| Version | 500 texts an hour | 2,000 | 500, and the only gateway restarts | 2,000, and it restarts |
| --- | --- | --- | --- | --- |
| 75 s as an emergency, no copies (before) | 60, 57 | 50, 39 | 55, 58 | 40, 44 |
| 140 s routine, with copies (chosen) | 60, 60 | 60, 60 | 58, 57 | 17, 13 |

With a copy, every alert took at most 3 s, nearly all of it the wait for peers. One run with copies and the 75 s rule gave the same (seed 6001, 2,000).
The last column is the price of the routine repetitions. It needs an empty log, no peer, an overload and the restart of all of an alert's gateways
together, while the delay of texts needed only many casualties. Emergency repetitions after a gateway's restart serve both, as the next section shows.
The three limits in `test_sos_repeats.py` that were raised for the 75 s rule are back at their first values.

The default district has no SOS, but each coordinator's five requests change the simulator's random draws. On time at 4,000 an hour, for 15 minutes
with a light backbone load, on seeds 6001 to 6006: 96.3, 83.4, 97.6, 99.4, 77.0 and 98.0% before, and 98.5, 84.5, 98.3, 99.5, 78.5 and 96.9% after. That is noise.

## Repetitions after a gateway's restart

A handheld does have a signal of that restart: the path version in its relay's beacons changes. It also changes with a relay's parent, so the reaction
has a hold-down time of 300 s. All runs are simulated, with `--restart-gateway`.

| Version | Of 60 at 2,000 texts an hour, seed 6001 | The same, seeds 4001-4003 | At 500 | `sos.py`: all 30 shown after, s |
| --- | --- | --- | --- | --- |
| Periodic repetitions only (the first three cells are earlier measurements) | 17 | 16, 19, 13 | 56, 51, 57 | 117, 135, 144 |
| A route change replaces the next two by emergencies, 50 s apart | 48 | | | |
| A packet's digest includes its priority | 53 | 52, 50, 50 | 57, 60, 60 | 195, 172, 239 |
| They are additional, and are omitted among four or more other emergencies (chosen) | | 46, 52, 50 | 57, 60, 60 | 219, 134, 172 |
| The same at a131f47, with later changes to channel access | | 51, 49, 51 | 60, 60, 60 | |

The emergency has the same bytes as the routine repetition, so a relay that still held the routine copy merged the two and kept the lower priority.
Thirty simultaneous emergencies are slower than thirty repetitions spread over 140 s. On the seeds 4001-4010, the chosen version shows all 30 after a median of 141 s,
against 132 s before, and misses the 3 minutes twice (188 and 219 s), against once (365 s). Airtime is unchanged without a route change.

**This does not meet the requirement under overload.** In the traces of the misses, either the new path version took one to three minutes to pass the relays,
or an emergency needed many attempts among hidden handhelds. The repetitions also help only if a coordinator is online within a minute of the restart.
Copies on flash would need no airtime and have neither limit, but the design reserves flash for the whitelist, its replicas and announces.

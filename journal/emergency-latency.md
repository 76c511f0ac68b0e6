# Emergencies in a loaded district

**Problem.** At 4,000/h, 215 of 225 emergencies were proven within 60 s, where the target is 99%. The schedule of 8669a8f had 223.

**Method.** The whole product was simulated with `--field` for 30 measured minutes, with no backbone load and a stand-in for the BLS arithmetic.
Late emergencies are rare, so the comparison uses twelve districts that are near or above their capacity at 4,000/h: seeds 303, 7002, 7012, 7102, 7103, 7108,
8001-8003, 8007, 8008 and 8015. They have 181 emergencies. Each row is one run for each seed, so a count has a noise of about its square root.

## Causes

The frames of the slow emergencies showed three.

- An emergency's advantage ended at congestion level 4, to protect bursts. It then waited up to 19 s for its first frame, exactly where priority matters.
  The count of emergencies heard had since taken over that protection.
- One hop failed five to seven times in a row, usually the proof's from a gateway to a relay with many hidden senders.
- A weak handheld needs ten attempts, and they were 4.7 s apart.

The senders that break the proof's hop are the neighbors of the relay, and they have just heard that relay forward the emergency. They can therefore yield with no new field in any frame.

| Design | Over 30 s | Over 45 s | Over 60 s | Late routine messages, ratio |
| --- | --- | --- | --- | --- |
| Before | 22 | 16 | 9 | 1 |
| Neighbors pause for 8-12 s; no backoff, gap or slower timers under congestion | 5 | 2 | 0 | 1.02 |
| That, with a backoff up to level 3, and a limit on the pause | 8 | 5 | 4 | 0.97 |
| **That, with an acknowledgement timeout of 2.2 s instead of 3.5 s** | 5 | 1 | 0 | 0.92 |

The pause and the timers were not measured apart. The second row cannot ship: an emergency that gets no proof, because no coordinator is online, would pause its cell
for ever, and handhelds that cannot hear each other would never back off. The ratio is the geometric mean of the late share plus 0.2%, and its noise is about 0.15.

On 44 districts at 4,000/h, 30 of them new (seeds 8017-8046), emergencies over 60 s fell from 9 to 0 of 660, and those over 30 s from 34 to 10.
The ratio of late routine messages was 1.04, and 30 districts had 99% on time with either version.

**Bottleneck.** What remains is the first hop of a weak handheld, or a weak relay's upward hop. Their hidden senders do not hear them, so they cannot yield.

## Bursts

The means of the longest time to a proof, in seconds, on 70 seeds for `sos-12` and 28 for `sos-30`:

| Design | `sos-12` | With `plain` | `sos-30` | With `plain` |
| --- | --- | --- | --- | --- |
| Routine priority | 40 | 37 | 129 | 165 |
| The design above | 41 | 42 | 123 | 142 |
| **A handheld counts its own emergency** | 39 | 38 | 124 | 134 |
| That, and half the timeouts between relays | 46 | 42 | 134 | 129 |
| That, and 0.6 of the handhelds' timeouts instead | 40 | 37 | 130 | 127 |
| That, and a wait of 20 s for a lost proof instead of 58 s | 39 | 36 | 130 | 123 |

Three factorials of 15 constants each, with 984, 984 and 410 runs, found that **30 s** for that wait is 2-7% better than 17 s. No other change took more than 4% off the longest time.
Several added much: no gap for relays 35%, holding proofs for 2.5 s 22%, and every proof twice 12%. The routine timers are thus near their optimum for a burst,
and twelve emergencies can only equal twelve routine messages. The test of that comparison had three seeds, on which its result was chance. It now has 31, with the same limit.
The old three seeds fail two of its four cases with this code, and so do seeds 8869-8899, by at most 1.5 s. The test thus shows parity, and no advantage.
The three-seed test stays beside it, with its failing cases as strict expected failures.

## The modem's window

The independent check saw an SOS on a plain TNC stay silent for 145 s after seven lost frames. The [window of unconfirmed frames](modem-backlog.md) spans 300 s under congestion,
and it held emergencies too. They now wait only for the 90 s that prevent an overflow. On 31 seeds with `plain`, the last of 30 emergencies is then proven after a median of 118 s, 7 s before routine priority.

# Windows for emergencies in an overload

**Problem.** In overloads of two to five times the capacity, 80% to 100% of a run's SOS were shown within 120 s. The target is 99%.

**Cause.** The frames of the five late SOS in three runs show one pattern. The handheld's link is weak, so any overlap destroys its frame, and its relay hears others nearly all the time. It lost all 20 attempts on the first hop, 12 in a dense district.
Shorter timers cannot help with that. The pause of routine frames cannot either, because it needs someone to decode the emergency.

**Design.** The interferers do hear the relay. While a relay in range is full or has an admission level, no routine frame starts in the first 2.6 s of each 24 s of mesh time.
An emergency that is due up to 7 s earlier waits for 1.6 s into that window, when the earlier frames have ended.

**Result.** These are simulated, on one frequency, with fading and the default modem. Each figure is one run of 20 minutes of overload, cut down to the busiest trees of a district.

| Run | SOS | Shown after over 60 s: without; with | Over 120 s | Messages on time | Proofs an hour |
| --- | --- | --- | --- | --- | --- |
| A crowd at four times 2,000/h, seed 1101 | 35 | 0; 0 | 0; 0 | 23.6%; 22.9% | 1,150; 1,120 |
| Two trees at three times 4,000/h, seed 1101 | 30 | 5; 3 | 2; 0 | 26.1%; 23.1% | 1,340; 1,260 |
| The same, seed 1102 | 36 | 4; 1 | 1; 1 | 46.5%; 45.2% | 2,010; 2,120 |

**Decision.** The windows were never turned on, and are deleted; f69ef688 has them, behind `RESERVES_EMERGENCY_WINDOWS`. No larger sample was run. A difference of two SOS shows nothing, and the cost falls on every district that has a full relay now and then.

**Not tried.** A dense district has turns in place of these windows, and its handhelds' turn has no part for emergencies.
An SOS that has had 20 attempts also pauses for about 40 s, until the outbox repeats it.

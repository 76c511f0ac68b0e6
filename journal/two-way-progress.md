# Coordinators' messages leave room for upward ones

**Problem.** In contention, a gateway takes no routine message while 1,000 bytes are queued, but deferred coordinators only from 1,500.
When they sent more than the channel carried, each transmission was replaced at once, and no routine message to a coordinator was proven at all.

**Decision.** Once coordinators' messages have met a full queue for 60 s, all of them share 250 bytes of it, until none has been deferred for 60 s.
Upward messages are then limited by their own proofs, and downward ones by their own backlog. A deferral still needs 400 queued bytes, as promise 5 is checked.
A cell is full only from 1,800 bytes, so the rule is off there.

## Method

Everything is simulated, on one frequency, once each. The scenario is `overload-crowd` at five times its load of 2,000/h, with 20 coordinators and almost no backbone load.
It is cut down to the crowd's 300 handhelds, their gateway and the relays in their range. The figures are proofs in the last 20 of 30 minutes of overload. No run broke a promise.

| Seed | Limit for coordinators' messages | To coordinators | From coordinators | All |
| --- | --- | --- | --- | --- |
| 1101 | None | 0 | 225 | 375 |
| 1101 | 500 bytes | 72 | 129 | 358 |
| 1101 | 250 bytes | 154 | 103 | 421 |
| 1101 | **250 bytes, behind at least 400 in all** | 161 | 110 | 429 |
| 6201, which tuned nothing | None | 0 | 211 | 341 |
| 6201 | **250 bytes, behind at least 400 in all** | 125 | 91 | 365 |

Both directions now progress, and coordinators' messages lose half of their rate. The total rose by 7 to 14%, which single runs cannot tell from noise.
Most of the 1,800 to 1,900 messages to coordinators were still unproven at the end. The number of emergencies proven in those 20 minutes did not change.

## Rejected without a run

- **One threshold for both directions.** A deferred coordinator refills the queue within a round trip, but handhelds learn of room only from a frame.
- **A lower threshold on the whole queue.** Upward messages' proofs would then starve the coordinators instead.
- **The shared class at all times.** One sender's burst would delay every other's order, although the channel has room.

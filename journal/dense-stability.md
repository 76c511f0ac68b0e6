# Dense districts under contention

**Problem.** Where all 40 relays hear each other, 97.6% of 500 messages/h were on time, and 93.3% on plain TNCs. An hour after power-on,
169 of 600 handhelds had a backbone path.

**Method.** The `dense` case, simulated once for each cell, with a light backbone load. Seeds 3004 and 3005 were the worst of six.

## Causes in the traces

- Relays transmitted half of the time. Requested announces took 7% of the channel, and beacons, nearly all with paging requests, 6-12%.
- A quarter to a third of the frames between relays collided. Each retry waited about 30 s, and a handheld's 24 s.
- The congestion level stayed near 0, because each of 40 relays has few attempts of its own.
- On plain TNCs, handhelds kept trying weak links to gateways.
- A handheld's emergency ignored the turns, and so mostly collided.
- A message that shared a lost frame with an announce took that one's backoff, of up to 300 s.

## Steps

Late messages of 278 and 275, on seeds 3004 and 3005. The changes within a row were not measured separately.

| | Change | Default modem | Plain TNC | Handhelds with a path |
| --- | --- | --- | --- | --- |
| | None | 12, 13 | 23, 23 | 150-193 |
| A | Persistence 0.11, quiet hop timeouts plus 4 s, and the announce with the first update, within 1,500 s | 228, 215 | 21, 12 | 455-595 |
| B | A, with a level from the missed frames, longer relay backoff, rarer paging beacons, and the last three causes fixed | 8, 7 | 10, 5 | 592-600 |
| | B, with announces only on request | 6, 2 | 10, 5 | 148-188 |
| | B, with announces deferred by up to 1,500 s under congestion, and a relay guard of 2.4 s | 5, 4 | 13, 10 | 559-596 |
| **C** | **B, with first updates within 1,080 s, and announces up to level 2 instead of 0.7** | 0, 2 | 5, 2 | 595-600 |
| | C, with persistence 0.07 and a guard of 2 s | 19, 6 | 7, 7 | 589-597 |

On seeds 2101-2103, which no step used, C had 2 of 749 late, and 7 on plain TNCs.

My first guess was that shorter timeouts would do. Without a congestion signal they collapsed the channel for good (A). The second was that
gentler announces would protect the messages. A deferred announce needs its own frames and acknowledgements, so it is cheaper to finish early.

## Hidden children

A gateway with 21 children counts as dense even if they are mutually hidden. They then took turns, which only made them collide more.
A relay now needs two dense neighbors before it takes turns.

## Open

The first three were [solved later](bursts-and-large-trees.md#dense-districts).

- Plain TNCs miss 99%. With the full backbone load and later radio changes, seeds 2101-2103 had 98.4%, while the default modem passed.
- With those changes, not every handheld has a parent 1,800 s after power-on. That was not traced.
- An idle district uses 6.5% of the channel, against a limit of 5%: health reports, their acknowledgements and beacons, about a third each.
- In one power-on, 2 of 600 handhelds took another frame's 2-byte acknowledgement for their own, during a long backoff. They stay
  unregistered until their next message or refresh. A gateway there acknowledges about ten frames at once. Expiring old frame ids was not tried.

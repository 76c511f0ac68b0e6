# Turns in dense districts

With `--dense`, contention announced 138 of 600 handhelds by 1,925 s (seed 1, 1,000 messages/h), and
[slower joins](radio-routing.md#dense-districts) were not stable. All figures here are simulated, one run each.

Two options were rejected on paper. A slot for each join needs up to 2.9 s of airtime, or 1,700 s in all, before any
loss. The schedule's report slots for 28 relays would take 12 s of its 18 s cycle.

Handhelds reach few relays, so their frames can overlap if all relays are silent. Relays can sense each other.
The choice is a 20 s cycle with 5 s for handhelds, and one frame per node and cycle.

| version | power-on without traffic | on time, with traffic during the joins |
| --- | --- | --- |
| Two windows, batched joins, no surveys | 4.4 frames per hop and 3.7% idle on seed 1; 19% idle on seed 7 | 500/h: 33%, 18% (seeds 1, 2) |
| Backoff for solicitations too, jitter in slots, gateways first, later parent loss | 4.1% idle on seed 7 | 500/h: 98%, 28% (seeds 1, 2) |
| A third window for frames to handhelds, in a 24 s cycle (rejected) | | 500/h: 99%, 22%, 32% (seeds 1-3) |
| Persistence 5/64 (rejected) | | 600/h: 14%, 10% (seeds 2, 3) |
| Relay backoff of 4 cycles instead of 1 | | 600/h: 43%, 57% |
| **Handhelds also obey congestion items** | 600 reachable by 3,000 s on seeds 1-12 | 600/h: 51%, 97% |
| The same with persistence 1/4 (rejected) | | 600/h: 69%, 64% |

In the chosen row, control traffic from 1,800 to 3,000 s was under 5% on ten seeds, and 5.7% and 7.8% on seeds 8 and 12,
which were still joining.

The wrong guess was that spatial reuse of frames to handhelds would double the capacity. Collisions between relays
are the bottleneck, and the third window shortened theirs. The goal of 1,500/h probably needs booked slots there.

## Unsent replies

Gateways sometimes hold a reply for more than 120 s. The cause is not isolated.

| version | runs with a P5 violation |
| --- | --- |
| Stop and wait for each neighbor | 3 of 15, one at 500/h |
| Gateway backoff of 1 cycle | 2 of 18, but 51% instead of 82% on time at 500/h on seed 2 |
| **Unsent downward packets first** | 3 of 18: two at 1,500/h, one with faults at 300/h |
| Also no stop and wait for downward retransmissions | 4 of 18 |

The two reports that remained in the documented runs were [errors of the checker](independent-check.md#the-dense-reports).
The counts above may include more of those, so they are weak evidence for the chosen row.

## Join window

The rows above spread joins over 200-1,440 s. With the last change, seed 1 then had a handheld without a parent at
1,800 s. Windows from 160 s to 1,320, **1,360** and 1,400 s had none. The tail remains: seed 2 has two with the chosen one.

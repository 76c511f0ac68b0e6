# A group message to 6,000 members

## Problem

Saving one stalled a coordinator's event loop for about 2 s (region.md). Reading the outbox showed a second stall, which
no benchmark had timed: the copies expire together, and each failure was a synchronous commit of its own.

## Measurements

`measure_group_message` in `benchmarks/large_store.py`, on a real process with no hub, 6,000 members and 960,000 stored
messages. A stall is the slowest `GET /status` of a client that polls meanwhile. Each cell has the medians of three
alternating runs of five messages, in ms. The machine was busy with other work.

| Version | Request | Stall while saving | Stall at the expiry |
| --- | --- | --- | --- |
| Before (22837c2) | 2,347, 2,265, 2,278 | 2,323, 2,306, 2,274 | 4,057, 4,346, 2,714 |
| Encode once, copy rows in SQL, two indexes fewer to update, one commit for all failures | 1,467, 1,387, 1,410 | 1,496, 1,404, 1,389 | 563, 581, 598 |
| **The same in batches of 500, with the remaining recipients in each commit** | 1,761, 1,809, 1,977 | 287, 284, 360 | 530, 524, 542 |

The changes in the second row were not measured apart. Batches make the request about 0.4 s slower than that row, but the
broadcast leaves after the first batch, and an incoming SOS does not wait for the rest.

region.md rejected committing in parts because a crash could omit members. A `fanouts` row in the first commit removes
that objection: it holds the plaintext and the recipients without an entry, and a restart continues from it.

The simulator runs all batches at once, in the old order of random draws. A simulated call-out to 600 handhelds (seed
411) gave a byte-identical trace before and after.

## Rejected

One run each, unless stated.

| Option | Result |
| --- | --- |
| Batches of 200 | A stall of 195 ms and a request of 1,902 ms, against 244 and 1,473 ms with 500. |
| A 64 MB SQLite cache; temporary files in memory; no `outbox_texts` index | Saving took 0.7 to 1.1 s with each, as against 0.8 to 1.0 s without. The wrong guess was that random index pages dominate: SQLite had under half of the profile. |
| Roster lookup by a native scan around the interpolated index | 6,000 lookups took 18, 30 and 30 ms against 28, 36 and 50 ms. Too little for a second search algorithm. |
| A writer thread | Not built. SQLite has one writer, so the event loop's next commit would wait for it. |

## Left

The expiry is one commit, which takes half a second only if nearly no member answered.

A resend has one commit for each 500 members, and stores no remainder: after a crash, the rest are still listed as failed. Each batch reads the
states again, so that two concurrent resends give nobody two copies.

# Replies at an overloaded gateway

## Problem

P5 has no exception for overload, but a gateway whose 3,000-byte queue was full refused whatever came next, and discarded a packet
after 150 s even if it had never been transmitted. A coordinator repeated a refused message for 22 s and then left it to its outbox.
Ten texts of 4,096 bytes lost 257 to 300 replies in each run of `benchmarks/field.py long-texts`. With 420 messages in 7 minutes
(`outsider-overload`), 93 to 133 were lost. All figures are simulated, on three seeds.

## Design

Whoever can keep a packet waits first. A coordinator is told a retry delay, and its outbox treats the packet as still queued. The
delay is the airtime of the backlog, because the queue cannot be empty any sooner. An outsider cannot be told, so its replies get
the rest of the queue, which borrows unused whitelist pages.

| Step | `outsider-overload`: outsiders' packets refused | Replies shown, of 18 | Proven in 19 minutes, of 420 |
| --- | --- | --- | --- |
| The schedule of 8669a8f | Not counted apart | 18 | 413-419 |
| The same on plain TNCs, which contend (one seed) | Not counted apart | 4 | 42 |
| The schedule; defer messages from 1,500 bytes, and discard nothing before its first transmission | 49-56 | 5-10 | 269-333 |
| Also defer proofs from 1,900 bytes | 38-49 | 9-15 | 225-301 |
| Contention; the gateway silently refuses upward messages from 1,200 bytes | 8-15 | 17-18 | 38-50 |
| The queue borrows 12,000 bytes (one seed) | 0 | Not measured | At most 60 |
| A full node says so, and its children hold new messages | Not measured | 18 | 111-152 |
| A relay is full from 700 bytes, and not 2,000 | Not measured | 18 | 272-355 |

The rows differ in their seeds and in unrelated changes, so only large differences count. `long-texts` lost no reply from the first
deferral on, and its routine messages were 91-95% on time, against 86-94% before.

## Wrong guesses

- Deferring only messages seemed enough. Proofs then filled the queue instead, because nothing stopped the upward messages that cause them.
- Refusing upward messages by not acknowledging them seemed to put replies first. The three hidden relays retried instead: collisions and
  retries took 680 s at the gateway, and its queue drained at a few bytes a second. A refusal has to be advertised.
- A larger queue ends refusals but adds no throughput. It grew to 7,700 bytes while the channel was jammed.
- One threshold for all messages would let a long text hold the queue above the point at which upward messages are refused. Long
  messages therefore share 400 waiting bytes, as do each sender's short ones.

## Giving pages back

Evicting packets when the whitelist grows would break P5 for replies that were already accepted. The queue's limit instead falls
about 630 rows before the table needs them; those rows hold only caches. If the queue has still not drained, the new mention is refused for 30 s.

## A burst of emergencies

Thirty emergencies in a minute (`sos-30`) were proven later than the same texts at routine priority. The table has the median of five
seeds, of each run's median and slowest time to proof.

| Variant | Median, s | Slowest, s |
| --- | --- | --- |
| Routine priority | 69 | 159 |
| Emergencies | 111 | 268 |
| With the radio's routine backoff and acknowledgement times | 104 | 274 |
| Held like routine messages while the parent is full | 108 | 228 |
| The sender retries after half of the radio's repair time, read again at the timeout | 141 | 261 |
| **The same after the whole repair time** | 79 | 147 |

The radio's priority was not the cause. The sender's early retry was, because it starts a new attempt that passes every duplicate
filter. With the whole repair time at coordinators too, 2 of 30 seeds of the emergency failover test were late, so only
handhelds wait that long. On three other seeds the slowest proof then took 173 to 251 s, which is still 19 to 120 s more than at routine priority.

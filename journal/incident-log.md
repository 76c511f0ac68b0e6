# The incident log

This entry is about the digest log, which [the stream log](command-log.md) has replaced.

## Problem

An SOS and positions go to `command` by default, and a gateway copies them only to the coordinators that are online. The next
shift saw an empty map and no open SOS, although the sender held a proof.

This is not the usual replicated log. Twenty coordinators receive nearly the same items independently and in slightly different
orders, packets have 500 bytes, and a disk can go back in time.

## Options

Only the last was built. The other figures are counted from the formats.

| Option | Why not |
| --- | --- |
| One sequence for each coordinator, with version vectors | Each position is logged by 20 origins. An old disk reuses sequence numbers. |
| A row cursor for each peer | After 12 hours, 43,200 ids are compared with each of 19 peers. An old disk invalidates the cursor silently. |
| A hash tree over time ranges | It sends only the difference, but one missing item takes a round trip for each level. |
| A sum of keys for every prefix of the local order | Chosen. Any digest that two logs share is a common subset, found in one round trip. It is also a cursor that an old disk cannot misread. |

The price is that entries after the common prefix are sent even if the requester has them. Requests name the last 12 prefixes and
then powers of two. Announcements name theirs too: otherwise one stray entry on a returning node would make 19 peers fetch thousands.

If every coordinator announced every change, one position a second would cost 380 packets a second. With a random delay, and
suppression by an equal announcement as in Trickle, the best case is 19.

## Details that changed the design

- Entries that fit ride in the announcement, which replaces 57 packets by 19. An outcome can then precede its message, so a new
  message looks up its three possible outcome keys.
- A message that is labelled prompt counts as its sender's newest. Replayed after a live position, 12-hour-old history would have
  started a new order epoch and moved the marker back. An entry keeps the label only if nothing later has arrived from its sender.
- Copying the readable rows of a damaged database would keep digests that claim the lost rows. Recovery replays the log instead.
- The first version answered each request at once. With 20 processes on three cores, 43 uplink writes were dropped and the slowest
  2,000-byte text took 3.0 s. Pacing fragments at 500 a second gave no drop and 1.0 s. A call-out's 619 rows went from 3.3 to 5.2 s,
  and catch-up stayed at 28 to 30 s. Each figure is from one run of the benchmark.
- Sharing every message to a handheld would have published the answers to private ones. Sharing only on request would have hidden
  most assignments from the next shift. The default follows the handheld's newest message.
- Equal feed URLs do not mean one server: `127.0.0.1:8087` is a different map on each laptop. Such addresses are scoped by the boot id.

## Slow uplinks, conflicts and order

With 0.7 s of latency on each connection, a round trip between coordinators takes 2.8 s. The fixed 2 s timeout discarded the
response to every first attempt, and at 2 s of latency every response. The state was `current` meanwhile, because any datagram
counted as confirmation and only a transfer at its largest batch size counted as a backlog.

| Option | Result |
| --- | --- |
| A longer fixed timeout | Not built. A dead source would delay every catch-up, and 43,200 entries would still take 200 round trips. |
| Accepting the response to an abandoned request | Not built. It saves one timeout, but needs a table of requests. |
| The clock as the request id | Chosen. A late response measures the round trip with no state, and extends the current request. |
| A window that grows until a loss | Not built. The loss would be a full socket buffer, which drops proofs too. |
| A window that grows while it takes less than a round trip | Chosen. It is at most twice what the path holds, and stays at one batch on loopback. |

Catching up on 43,200 entries took 26 to 28 s on loopback (28 to 34 s before), and 48 to 49 s with 0.3 s of latency, where 200 round trips would
take 240 s. Concurrent responses share a burst, so that 19 requesters each get a small first batch: a call-out was listed at all 20 after 0.85 s.

One entry that violated a constraint rolled back its whole batch, and so did every retry. Dropping such an entry would leave the
digests different for good. It is now kept, and its effects are rolled back to a savepoint.

Sent messages were listed by row id, which is their order of arrival. The first fix sorted by the steady clock, and was wrong:
that clock stops overnight, so an entry that a peer wrote at 03:00 came before one of the evening. The wall clock fails when
it is set back. The record's order key has neither fault, and the recipient sorts by it too.

## Cost in the simulator

Districts of 150 handhelds and 20 coordinators, 1,000 messages an hour, 35 minutes, run alternately on a busy machine.
No run had a violation.

| Seed | CPU before | CPU after | On time before | On time after |
| --- | --- | --- | --- | --- |
| 77 | 44.3 s | 42.5 s | 97.2% | 92.3% |
| 78 | 40.0 s | 53.0 s | 94.8% | 94.8% |
| 79 | 47.0 s | 42.0 s | 93.4% | 93.4% |
| 80 | 33.7 s | 47.6 s | 99.4% | 99.4% |
| 81 | 43.4 s | 47.6 s | 96.6% | 96.6% |

The noise exceeds the effect: seed 78 took 42.1 s when it was repeated. In that run the replica's handlers took 1.1 s, for 4,256
datagrams, without the hub's share. Generated scenarios send nothing to `command`, so these are heartbeats and coordinators' texts.

Seed 77's on-time share is not explained. The replica shares the node's random generator, which shifts retry times, but with a
generator of its own the share was 90.6%. The other four seeds have the same share and total airtime before and after.

## A call-out's rows

619 rows are about 95 fragments for each of 19 peers, so the pacing of 500 fragments a second took 3.6 s of the 5.3 s. That rate was also
too high for an uplink below 2 Mbit/s. The server now sends up to 4,000 a second, and pauses while the socket's buffer is full. Three call-outs
in one run took 0.97 to 1.15 s, with about 0.3 s of CPU at each coordinator and no dropped write. Short addresses in the entries would have
saved only a quarter of the bytes, and forwarding by peers needs a second announcement delay; neither was built.

## Two hundred coordinators

Suppression needs equal logs. A region logs five entries a second, and a datagram takes 0.16 s, so logs were seldom equal. Each merge
was then announced again to everybody. An entry that rode in a concurrent announcement was also fetched, because the announced digest
was no prefix of the receiver's log.

| Datagrams for each entry and peer, simulated, one run each | Before | After |
| --- | --- | --- |
| 20 coordinators, 100 entries at 1/s | 2.5 | 1.6 |
| 60 coordinators, 100 entries at 5/s | 5.4 | 1.06 |
| 200 coordinators, 50 entries at 5/s | 13.8 | 1.00 |

All logs were equal 3 s after the last entry. There were two changes. An announcement names the prefix that its entries extend, so a
receiver that has this prefix fetches nothing; that alone explains the first row. Above 20 peers, an announcement that only repeats merged
entries waits longer with the square of their number, so at 200 a lost announcement is repaired by the next one or by a heartbeat.

Delaying a coordinator's own entries too was not built: after 10 s they would no longer fit in one announcement with the merged ones.
A message to `command` is an own entry at every coordinator, so by calculation about 30 of 200 announce it before the first
announcement arrives. Generated scenarios have no such messages, and this was not measured.

## Long items behind satellites

With 0.3 s on each connection, a long item waited up to 1 s for its announcement, 0.6 s for that to arrive and 1.2 s for each window: 2.8 s for a
text of 2,000 bytes, and up to 4.4 s for a call-out.

| Option | Result |
| --- | --- |
| No random delay, and a larger first window | Not built. The announcement and one round trip still take 1.8 s. |
| Several announcements in a row | Not built. They would bypass the pacing, and one entry can exceed a packet. |
| Send every long change without a request | Not built. All coordinators log a message to `command` by themselves, so most copies would be redundant. |
| **An author sends its own long submissions as the response to an implied request** | Chosen. Pacing, loss recovery and windows are those of a request. The slowest of ten texts took 0.8 s, and three call-outs 1.0 s each, in one run on real processes. |

The first version gave all offers one request id. After a lost last fragment, the next offer's fragments would have completed the batch, so the id now comes from the digest.

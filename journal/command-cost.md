# What a message to `command` costs, and how a region's hub recovers

This continues [the log of `command`](command-log.md). Unless stated, figures are from `benchmarks/backbone_load/run.py` on real processes, with Python 3.11, a stub radio and the gateways' flash in memory.
The 32 cores were shared with other work, at a load of 20 to 100. A run whose processes waited for a core for over half of the time is invalid. Each audit found every proven message on every running coordinator, apart from the overloaded runs that are named below.

## A follower

`--coordinators 20 --phase mixed:28:30` has the rate of a region, and a quarter of its messages are orders. Of a coordinator's busy time, SQLite took 27% and the pairing of each order's proof 26%. Each push was a commit of its own.

| Change | Gain |
| --- | --- |
| Pushes wait up to 0.8 s for one merge | Measured only together with the next three: 2.8, 2.8 and 3.1 ms of CPU for a message became 2.0, 1.9 and 2.1 (seeds 6731 to 6733, alternating) |
| One pairing check for a merge, with weights of 128 bits | 0.9 ms for a proof and 1.1 ms for the merge, against 2.2 ms for each proof, from timings of the primitives |
| An outcome omits the key and the signed bytes, and only four peers get the probe after a push | An order costs 19.4 kB instead of 22.1 with 20 coordinators (`command_log_bytes.py`, simulated) |
| A cache of 16 MiB, and checksums encoded by `msgspec` | Within the noise of a merge, which takes 0.27 to 0.39 ms for an entry |
| No index on the digest | 42 kB written for an entry became 36, in one process with 6,000 senders |
| A WAL of 4,000 pages | 29 kB |
| The owner logs the record as it arrived | The second compression was 4% of an owner's samples |

The hub's CPU time for a message rose by a sixth at this load, from 2.1 to 2.5 ms. The likely cause is the extra turn of its event loop for each batched write. That pays only under overload, in which writes were 63% of its samples.
The wait for a merge first added to the author's 1.5 s, which broke the promise that a current log lacks only 2 s. A push now states its age.

| Not built | Why |
| --- | --- |
| Trust the author's outcome | One stolen coordinator could fake a delivery. |
| Verify a proof when someone reads it | Every reader of the outbox would need that step. |
| Ed25519 proofs under load, which would save 0.75 of an owner's 2.5 ms | They cost airtime, which is scarcer. |
| Pages of 1 KiB, which wrote 11 kB | A recovery without the file's header assumes 4 KiB, and a disk still writes 4 KiB at a checkpoint. |

A follower still writes one random leaf of each index for an entry, twice. Less would need keys that are not hashes.

## The collapse

A region of 6,700 processes lost its active hub and a twelfth of its nodes, and never recovered. The spare hub had 15 s of input queued, so no challenge could succeed, and every timeout made more packets.
The invariant is now that a slow hub raises no sender's rate by the size of the roster. Rosters with up to 20 coordinators and 20 gateways keep their searches.

| Amplifier | Bound |
| --- | --- |
| A proof or order that timed out went to every gateway, up to eight times | One such search in 20 s for each node |
| A gateway with no responsive owner asked every coordinator, and each logged and pushed its own version | After 20 s of silence, and one coordinator in 2 s on average |
| Each recipient of an SOS's copy published it after one timeout | Four for each timeout |
| Every author claimed its lease at every peer each 10 s, and every peer claimed a lapsed one | Four successors get each claim. The others get a longer one, five a second at most, and take over in turns. |
| A joining coordinator greeted every peer, and each repeated every author's clock | Ten greetings after a reconnection, and four repeaters |
| Every coordinator polled every store at each reconnection, timeout and change of state | Only the first 20 by rank do. |
| Autotuned receive buffers at the hub, and 4,096 packets at each coordinator | 32 KiB, and 3 s |
| Members' datagrams filled the hub's reverse table, whose eviction took 24% of its time | They have a ring of their own. |

These were not measured one by one. The test had 60 coordinators, 36 gateways, 10 messages a second, and two hubs with `--hub-rate 3000`. The active hub and five coordinators were killed. Each row is one run, on seed 6742.

| Commit | Most packets a second that nodes offered | Proofs a second from 0, 30 and 60 s after the fault | p99 in those phases |
| --- | --- | --- | --- |
| 27693eab | 41,000 | 0.6, 0.1, 5.7 | Over half had no proof, and the logs did not converge. |
| f39e155b | 2,900 | 5.8, 11.5, 10.6 | 25.5, 0.4 and 0.2 s |

With 1,500 packets a second, about 1.5 times the steady traffic, the start alone saturated the hub for a minute. Nodes offered at most 1,900, and the median fell from 37 to 9 s in a minute. That run's logs had not converged when it ended.
Two runs with 200 coordinators and 120 gateways on one machine were invalid, because the hub got a tenth to a fifth of a core. The first of them exposed the searches.

The price: if an author and its four successors stop together, its orders wait for 320 s or more. If only one coordinator of a region survives, a routine message can wait about a minute until that one offers itself.
A first version had no such offer, and a test showed that a search of four coordinators at a time did not find the survivor in two minutes.

## A frozen hub

A session waited for 18 s of silence, and the slowest proofs took 53 s at 33 a second. Faster probes would load a stock hub, and a shorter timeout would end a connection in every brief outage of the uplink.
A federated hub now sends a keepalive, and a node that has had one leaves after 3.5 s, but only for a hub that answers. That can be an unfederated hub later in its list.

## Targets

| Case | Result | Target |
| --- | --- | --- |
| Bytes that the hub sends for a message, with 20 coordinators | 5.5, 5.6 and 5.8 kB | 6 kB |
| The same with 200 | Not run again. It was 43 kB. | 50 kB |
| `--uplink 64:0.6` at 12,000 an hour, with 20 coordinators | p99 of 2.2, 2.4 and 2.4 s | 3 s |
| Two coordinators, with 500 and 1,000 offered a second | 500, 506 and 521; 904, 870 and 704. 1.1 ms of CPU for a proof at each. | 500 |
| The same with 30 ms for a sync, and 200 and 400 offered | 203, 207 and 210; 398, 393 and 307 | 200 |
| Eight, with 1,500 and 3,000 offered | 1,462 and 1,537, in one run each. 0.5 ms at each. | 1,500 |
| An owner is killed or frozen, at 33 a second | p99 of 1.5 s in all six runs | 10 s |
| One of three hubs is killed or frozen, at 12,000 an hour | p99 of 0.5 to 2.0 s, and of 4.9 to 8.3 s | 10 s |
| A hub is frozen at 33 a second | p99 of 53 s, in one run: a gateway keeps five envelopes, and the others wait for their senders. | |
| A newcomer after a day, at 2 Mbit/s (`newcomer.py`, one run) | The picture in 6.9 s, and the history in 298 s | 15 and 300 s |
| The only running coordinator is killed and wiped under load | Both coordinators get every proven message, in three runs. | None lost |

Two further runs with eight coordinators proved 482 and 97 a second, and are invalid: they waited for a core for 64 and 76% of the time. In an overload, a refused message waits for its sender's retry, which can come after the run's end.

The history is limited by the link: a record has about 240 bytes, of which 80 are its signature and tag. It first took 314 s, with 261 s of CPU, because a merge in newest-first order scanned each sender's later positions and texts. Bounding those two queries left 208 s of CPU.

## Wrong answers

**A forged end of an SOS** returned because its source was known only from the stream tables, which a recovery omits and a checkpoint lacks. A record now keeps each source of an unsigned end, and the verdict is an entry of the log.
Requiring a signature on every end would have been simpler, but a newcomer would then show every SOS from before the upgrade as open.

**Concurrent orders** are found by the author of the higher key, as [the analysis](order-and-clocks.md#order-by-sequence-alone) proposed. It marks only the text that directly precedes its own, so a newcomer that writes early marks few old orders.
Nothing goes to the handheld, because an automatic message would add airtime exactly when a partition ends.

**An order that fails and is later delivered** stays. A coordinator without an uplink cannot know of a peer's proof, and promise 2 requires an outcome at the expiry.

## The size of `incident/`

It has about 6,500 lines without the search's features, and the aim was 5,020. A search for unused code found none there. The entry types and the replay that look redundant are what upgrades from earlier releases need.
The streams and stores are about 2,000 lines. The rest is mostly the life cycle of an SOS, teams and markers, where a deletion would remove behavior.

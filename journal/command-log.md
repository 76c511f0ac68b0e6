# The log of `command`

The stream log has replaced the digest log. [The manual](../docs/internals/incident-log.md) has its formats. This entry has the decisions, the measurements, [the switch-over](#the-switch-over), and [what remains](#remaining-work).

## Problem

In the digest log, every coordinator saves, signs and answers each message to `command`, logs its own reception time, and tells every peer. With 20 coordinators the hub sends about 250 kB for one message.
Each message is also a commit of its own, and a proof waits for a peer with fixed timeouts, so overload ends in collapse. A shift that does not overlap the last one gets nothing but copies of the open SOS alerts.

## Decisions

**Few owners, the same at every gateway.** A rendezvous hash over all online coordinators needs a gateway to remember 200 of them, and gives each author one entry a minute, so that no batch forms.
A hash of the gateway and the coordinator would change a handheld's owner when it moves, and with it the fragments and the reference position of its abbreviations.
A gateway therefore keeps the eight that rank first by a hash of their address, in 272 bytes, and hashes the handheld among those. The first version took those bytes from the whitelist, whose capacity then fell to 1,980. They now come from the unused part of the radio's share.

**The record travels inside the delivery.** With a write, an acknowledgement and then the proof, each message would take a further round trip. Inside the delivery, the record follows the proof through forwarding and searches, and one place enforces the order: the gateway that accepts the proof stores the record first.
Only a record that does not fit beside its proof, or that the gateway refuses, takes the longer way.

**An incarnation is one boot.** A stored incarnation would be reused by a disk that is copied back, and two different entries would then share a number without anyone noticing. The price is a stream for each boot that logs anything. Peers compare 64 bucket digests, and exchange ranges only for the buckets that differ.

**Rows are numbered after they are logged.** The log's own code has no hook. Any row that no stream has gets the next number, and a restart numbers anew whatever no gateway and no other stream has. A crash, a recovery and the upgrade from the digest log are then the same case.
A recovery omits the two tables.

**Peers exchange plain entries, and only stores get sealed ones.** The member channel already authenticates a peer. The header, signature and tag add about 115 bytes to an entry of about 100, which would have put 20 coordinators above the target.

**A push with credit, and a fetch for the rest.** A request for each batch would add a datagram to each push. An unlimited push would fill the hub's queue to a slow coordinator, ahead of its envelopes.

**The store has no index.** A summary scans 256 KiB and names the range of each stream in it, and the coordinator asks for what it lacks. Cursors are not saved, because a gateway's disk can be rolled back. A restart of either end therefore repeats about one request for each 256 KiB.
The gateway knows only the coordinator that holds most, and the position that two have reached. That position is saved in each page header, or a restart would stop a full store until two coordinators had checked it again.

**A checkpoint is a subset of the entries.** Views do not depend on the order of entries, so it needs no format and no merge of its own.

The alternatives in this section were rejected by arithmetic, and not built.

## Measurements

All runs on real processes used `benchmarks/backbone_load/run.py` at 87701366, with 12 gateways and 600 handhelds on loopback. The radio is a stub, the gateways' flash is in memory, and a sleep replaces each sync of a coordinator.
The machine had 32 virtual AMD EPYC cores and a load of 32 to 81 from other work, so coordinators waited for a core for up to 39% of the time in the runs for throughput. Old and new alternated on the seeds 3001 to 3003. Every proven message was on the disk of every running coordinator, with the right text.

### Bytes

Bytes that the hub sends for one message at 12,000 an hour, for 60 s. They include all traffic that flows without a message.

| Coordinators | Digest log | Stream log | The hub receives | Target |
| --- | --- | --- | --- | --- |
| 2 | 2.3 kB | 1.4 kB | 2.0 to 2.1 kB | |
| 20 | 243, 249 and 273 kB | 5.8, 5.9 and 5.8 kB | 6.8 to 7.0 kB | 6 kB |
| 200 | 4.4 MB, simulated for 15 s | 42.6 kB, in one run | 46.7 kB | 50 kB |

The targets are met for what the hub sends. With 20 coordinators, what it receives exceeds 6 kB: it has longer headers, and packets for members that are off. The idle traffic of 20 coordinators rose from 4.8 to 7.4 kB/s, which is 2.2 kB of each message above.
A run of 200 coordinators at 33 messages a second is invalid, because the hub waited for a core for 81% of the time. It lost nothing.

An order is no cheaper than before. In a simulation of 20 coordinators with an order every 3 s, both logs sent 34 kB for each, with the idle traffic. Its entry, its outcome, the lease claim and two probes each go to every peer.

A gateway writes about 215 bytes and one sync for a message, and about 270 bytes with the checkpoints: 78 MB a day for a district at 12,000 an hour.

### Proofs a second

| Two coordinators | Offered | Digest log | Stream log |
| --- | --- | --- | --- |
| 1 ms for a sync | 100 | 106, 96, 97 | |
| | 500 | 8, 35, 13 | 484, 482, **256** |
| | 1,000 | | 527, 650, 453 |
| 30 ms for a sync | 35 | 8, 14, 7 | |
| | 200 | 8, 9, 2 | 198, 194, 203 |
| | 400 | | 353, 341, 330 |

At 500 offered, the first two runs proved every message, with a p99 of 1.7 and 0.5 s. **The third is unexplained.** A quarter of its messages had no proof at its end, and in its second phase they caused no traffic at the hub, as if some gateways had been offline. The benchmark did not count reconnections then, and does now.
A repetition with that seed gave 498 and 629. Stopping a coordinator, the hub or half of the gateways for 5 s at 300 a second lost nothing, and the next phase had a p99 of 0.15 s.
Eight coordinators proved 1,101 a second of 1,500 offered, in one run at 2cbec335, and all 22,607 messages within 17 s. That misses the target of 1,500. They waited for a core for 31% of the time.

Where an owner's time goes, from a profile of 240 messages in groups of 30:

| Step | ms for one message |
| --- | --- |
| BLS signature, which is the limit | 0.6 |
| Decryption and expansion | 0.4 |
| Id, log entry and inbox row, with the text's compression | 1.1 |
| Numbering, sealing and the result | 0.3 |
| Merge at each other coordinator | 0.6 |

The profiler inflates all but the first. Two coordinators each used 0.63 of a core at 498 a second, which is 2.5 ms for a message in all. Signatures alone would allow them 3,200 a second.
Every coordinator merges every entry, so more coordinators cannot exceed the rate of one merge.

### Faults and slow uplinks

| Case | Result | Method |
| --- | --- | --- |
| One of three owners is killed, or frozen, at 33 a second | p99 1.5 s and 1.5 s; slowest 1.6 s and 4.6 s; all 1,328 proven | Real processes, one run each |
| One of three hubs is killed, at 33 a second | p99 1.6 s; all 1,665 proven | The same |
| Every uplink has 64 kbit/s and 0.6 s, at 12,000 an hour, with 20 coordinators | The backbone adds 2.1 s at p99. | Simulated: `command_log_uplinks.py 20 0 3001` |
| The same with 2, of which one is catching up | 2.1 s, and 22 s with the digest log. It fetches about 9 entries a second meanwhile, and the digest log 10. | `command_log_uplinks.py 2 10000 3001` |
| A new coordinator with no peer, at 2 Mbit/s, after a day at 12,000 an hour | The picture in 5.5 s, and all 288,001 entries in 271 s | Simulated: `command_log_catch_up.py`. The nodes used 306 s of CPU, so real processes may be slower. |
| Crashes, pauses, outages and 5% lost datagrams; then one disk and all senders are lost, and sometimes its coordinator is revoked | No proven message is lost, and the logs converge, on the seeds 3000 to 3099 | `test_proven_message_survives_any_one_disk_and_logs_converge_under_faults`. With a store that discards its parts, 4 of 8 seeds fail. |
| The fault schedules 3000 to 3039, with three coordinators and messages to and from `command` | 1,588 of 1,588 delivered, and no violation, with either log | Simulated |
| A district with `--field --command` at 4,000 an hour, seed 3001, for 15 minutes | 83.7% on time and 31 kB on the backbone for a message, against 80.9% and 535 kB; no violation | Simulated, one frequency, the model's modem |

With the benchmark's 300 announces a second on those slow uplinks, both logs collapsed to 7% on time, with violations of P5. Without the announces, the stream log had 85% and no violation.

## What failed

- **Overload still collapsed at first:** 294 proofs a second at 1,000 offered, and 3 kB for each. The owner read 16 kB between two commits, and the read coalescer then paused it. The gateways' results waited in its socket, so each proof timed out and went to all gateways.
  Now it drains the socket before a commit, defers what exceeds two groups, and the coalescer does not pause after a full read. The next run had 744. These three changes were not measured one by one.
- **A silent gateway released a proof without a record.** The silence can be an outage of the owner, after which the proof would have arrived with one copy. Only a refusal releases it now.
- **Two torn headers made a valid one.** After two power losses, the end of one checkpoint's header and the start of the next described the wrong data. A write now erases the header first.
- **One copy of an SOS hid it from the next shift** when that gateway was wiped, which an existing test showed. Notices and emergencies now go to two more gateways, and a store that has shrunk causes a checkpoint.
- **A sticky owner can starve a handheld,** if it lacks the key or the handheld does not accept its signature. The digest log's random winner had covered that. Such an owner now passes the envelope on.
- **A damaged checkpoint hid its other copy,** since both have the same label.

## The switch-over

[changed-tests.md](changed-tests.md#tests-that-changed-with-the-stream-log) lists the tests that were ported or deleted.

### The sender's retention

| Option | Why not |
| --- | --- |
| A flag byte in the proof | It is unauthenticated, and proofs are told apart by their length. |
| A later message from `command` that a second copy exists | It needs state at the coordinator, whose disk is the one that may be lost. |
| Keep the handover's scans | They ran only after a revocation, and their cursors were lost in a restore. |
| **A proof that signs another domain** | Chosen. It has the 65 bytes of any Ed25519 proof, and the usual proof is unchanged. |

The stored proof is the only state, so a restore or a recovery cannot lose it. The sender offers the whole message again, because a query and its answer cost as much.
It walks through all retained messages in turn. Probing only the newest would miss a coordinator that has lost its disk and already has that one again. The price is that an SOS can return before its cancellation.

### Ends of an SOS that a thief wrote

The first version accepted every record of a revoked author, and only ignored its proven closures in the state. A review found that it could then forge a cancellation under the sender's name, which the digest log had refused.

- A sender signs its cancellation, which grows from 21 to about 110 bytes and still fits one packet. Without the signature, the only coordinator that knew of an end could not be told from a thief.
- The log rejects any other end in another member's name from a revoked source. That covers a coordinator that reads the store later.
- For a peer that was online, the monitor merges the record anew without those ends, and without the revoked author's own closures. It applies to the last 72 hours, or one revocation would reopen a season's alerts.

An SOS of a silent sender that was closed by a since revoked coordinator used to stay closed, and now opens. A false alarm costs less than a hidden casualty.

A coordinator with an empty log and no store closes in a round of at least the SOS's age divided by its expiry, since each lapsed round has lasted that long. A round that a revocation started can still be higher.

A lone newcomer showed an ended SOS as open until it had read that far. Holding back every SOS until the history is read would delay an open one by minutes on a slow uplink. A checkpoint now follows each end, and the newest 4 kB of up to 12 stores are merged in one step before it.

### An SOS and an order

`command_log_bytes.py` simulates these. The figures are the bytes that members send, above those of an idle district.

| Case | Before | After |
| --- | --- | --- |
| An SOS, 20 coordinators | 148 kB | 16 kB |
| An SOS, 40 coordinators | 523 kB | 27 kB |

Delaying the copies of an SOS until the owner's push has had its time would have been shorter. A wrong clock at the owner would then have silenced the alarm everywhere, so the others save it at once, and only defer its number.
If its owner has just died, the proof of an SOS comes 1.5 s later than before.

An order is no cheaper: with 20 coordinators, it cost 19 and 18 kB at intervals of 3 and 30 s before, and 22 kB at 10 s afterward. Most of that is its entry and its outcome to each of 19 peers (10.7 kB), a probe and a claim to each (3.6 kB), and the stores (1.9 kB). The 34 kB above included the idle traffic. Claims now go only to online peers.
The outcome could omit the signer's key of 96 bytes, which the roster has. That would save 1.8 kB, and was not built.

### Syncs and overload

Groups and merges commit with `synchronous=NORMAL`, and a thread syncs the write-ahead log when a proof, a heartbeat or a poll waits for that. Running the commit itself in a thread would have blocked every other use of the connection.
After a failed sync, the kernel can report the next one as successful, so only a checkpoint releases anything. A message can be shown up to one sync before it is durable.

With 30 ms for a sync and 200 messages a second, two coordinators proved them in 0.17 s at the median, against 0.35 s before. That is one pair of runs on a loaded machine.

**A slow computer collapsed.** The owner refused envelopes only when 256 waited. If those took longer than the gateways' timeout, every owner got them, and repeated the work.
With `--sign-ms 12`, two owners can prove about 135 a second:

| Offered | Groups of 128, and a limit of 256 | Groups of 32, and a limit of 0.3 s |
| --- | --- | --- |
| 100 | 77 a second, p99 6.0 s | 101, p99 0.8 s |
| 280 | 38 | 121 |

Each is one run on real processes, and the first had less CPU. An owner that is starved of CPU is such a computer, which may explain the run of 256 above.

A follower's CPU time for a message of a district's mix, a quarter of it orders, is 1.6 ms in the simulator, and 0.6 ms without orders. Under the profiler it is the same with 10 and with 100 coordinators.
A third of it is the pairing that verifies each order's proof. Trusting the author's stream instead would save that, but would let one coordinator fake a delivery.

### What failed in the switch-over

- **A request waited for 30 s** for a gateway that was off. Its timeout was seven times the registration, and a first registration includes a probe's timeout of 3 s.
- **The second owner of an SOS wrote it to one gateway,** because it already had the copy and so saw no new message.
- **A copy used up the sender's rejection.** A coordinator that could not decrypt it dropped that reply, and the rate limit then withheld the next.
- **An upgrade numbered the history once for each coordinator,** because all started together. They now take turns.
- **A refilled author kept a recipient's version** of its own message, with no expiry. The reception entries had hidden that.
- **One timeout of about 1 s ended a request's wait** for a gateway that had only stalled. A gateway that has answered now gets four timeouts.
- **An SOS took over 15 s if all its owners were off.** Its third attempt now goes to every coordinator.

## Remaining work

[A later entry](command-cost.md) has the costs, overload and measurements since. These points remain:

1. Writes to a store do not wait behind proofs, so up to 7 kB of them can precede one.
2. Gateways that sync a real file under load, and a stock hub, have not been measured.

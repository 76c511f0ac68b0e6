# The log of `command`

The stream log works end to end behind `RIDGEMESH_STREAM_LOG=1`, and is off by default. [The manual](../docs/internals/incident-log.md) has its formats. This entry has the decisions, the measurements, and [what remains](#remaining-work) before it can replace the digest log.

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
The two tables are created only when the switch is on, and a recovery omits them.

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

## Remaining work

### Behavior

1. **The sender's retention.** If no gateway can store a message and no peer is online, the status counts it, but the handheld is not told, and the handover is off. The same gap opens if the only gateway with a record is wiped and its lone owner is then revoked, which the handover covers today. It needs a flag in the proof, and a later word that a second copy exists.
2. **A closure by a revoked coordinator** now reaches its successor from the store, and shows the SOS as closed. The handover delivered it as open, in case a thief had closed it. The record's merge should ignore that author's closure until its sender has confirmed it.
3. An SOS that ended after the last checkpoint can show as open while a lone coordinator reads the stores.
4. A setting for the store's size. A different size moves every page, so it needs a migration or a new file.
5. Commits are in groups, but still on the event loop. A group signs its proofs before its commit, and releases them after it.
6. Replication waits while the uplink is congested, but up to a socket buffer of it can precede a proof.
7. An SOS is logged by every coordinator, so its cost still grows with the square of their number.
8. Gateways that sync a real file under load, the region, and a stock hub have not been measured.

### Deletions

`incident/commits.py`, `handover.py`, `alert_backup.py`, `replica.py` and `transfer.py`; `gateway/alert_cache.py`; `messaging/store/handover.py`; all but the lease messages in `incident/messages.py`; the held and recalled replies of `MemberTransport`; the writing of `ReceptionEntry`; the prefix digests in `IncidentLog`; and each branch on `has_stream_log`.
The two tables then join the schema. Those seven files have 1,620 lines, and `incident/streams/` has 2,030, so `incident/` will not shrink.

### Tests that fail with the switch on

In `tests/incident` and `tests/messaging`, 909 quick tests pass and 37 fail. Of the slow ones, 391 passed and 12 failed at a6ca6ce6, before the versioned records, and one more failed on the changelog.

| Tests | Why | To do |
| --- | --- | --- |
| `test_handover.py`: `sender_that_stays_off`, `late_revocation`, `stays_out_of_a_later_timeline`, `slow_clock_before_a_handover`, `peer_that_never_caught_up`; `test_shared_views.py`: `position_in_a_partition`; `test_sos_ends.py`: `only_witness`; `tests/provisioning/test_outdated_handheld.py`: both `separate_revocations[4]` | Expected failures that now pass | Remove the marks and their known issues. |
| `test_second_copy.py`: 16 cases | They expect the second copy at a peer, or patch `CommitTracker`. In them, a wait ended without a copy only while there was no uplink. | Delete. `tests/incident/streams/` has their invariant. |
| `test_alert_backup.py`: `ended_sos_is_not_shown` (2), `missed_the_removals`, `many_alerts_of_one_sender`; `test_sos_ends.py`: `keeps_its_copy_behind_many_newer_ones`, `end_has_a_copy_after_many`, `copy_at_a_gateway_that_was_off` (2) | The next shift now also lists the ended alerts. | Compare the active ones. |
| `test_alert_backup.py`: `cannot_read_a_copy`; `test_sos_ends.py`: `another_entry_than_an_sos`, `under_an_earlier_command_key`, `ends_do_not_evict`; `test_takeover.py`: `long_submission_is_not_uploaded`; `test_replication.py`: `no_batch_is_sent` | They use deleted objects. | Port `long_submission_is_not_uploaded`, and delete the others. |
| `test_replication.py`: `entry_that_cannot_be_applied` (5) | They count a reception entry. | Expect 2 entries. |
| `test_handover.py`: `earlier_search_sounds_no_alarm`, `restarts_of_the_sender`, `costs_few_packets[True]`, `overlap_without_a_fetch[brief]`, `full_disks_only_delay` | They backdate the sender's row, or expect its packets. | Port the first and the last. |
| `test_handover.py`: `ended_sos_arrives_as_ended` (2) | Items 1 and 2 above | Fix. |

Elsewhere in the quick suite, the uplink of `tests/node/test_backbone_endpoint.py` needs a callable `is_congested`. The other slow tests have not run with the switch on.

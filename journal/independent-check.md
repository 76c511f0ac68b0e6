# Independent check

A model that wrote none of the code read it against the promises below. The fixes are its own, so they have had no
second review. That check predates the last changes to the radio layer; another model made the [second check](#second-check).

| Promise | Evidence |
| --- | --- |
| P1: delivered means signed, saved and shown once | Reading; power loss |
| P2: retried until proven or reported as failed | Reading; power loss |
| P3: bounded state | Heap walk in simulated schedules. On real machines, only the gateways' own figure. |
| P4: nothing unmentioned reaches the radio | The checker, simulated and during power loss |
| P5: replies are admitted for 30 minutes | Reading; the checker, simulated and during power loss |
| Junk takes at most 5% of airtime | Simulated floods |
| By default, the backbone learns no name and no LXMF sender | Bytes on the simulated uplinks |
| The console needs its token, and text stays text | Reading; the existing API and browser tests |

## Defects fixed, each with a test

| Defect | Fix |
| --- | --- |
| Opportunistic packets carried the handheld's identity key, and a recognizable IV | Ephemeral key and random IV: 46 more bytes. The address prefix and truncated MAC stay. |
| Call signs were announced | Opt-in, at no radio cost: the gateway tries the signature both ways |
| Retry suppression dropped a contacted peer's different message | Off after a contact, and for moved handhelds |
| Its periods of dropping could be 9 s apart, less than the 12 s between stock attempts | They are 25 s apart; one attempt passes in each of 7,080 tested phases |
| A contact by link counted as none, and replies over a peer's link used the junk pool | Both use the reserved pool |
| Link requests filled the link table and used the target's quota | Accepted links get 24 of 32 entries, 8 for a handheld, and expire sooner if unused |
| A forged close ended a link's entry | The handheld confirms a close |
| A commit that a killed process left unsynced could be proven as a duplicate | The log is synced before it is opened |
| A restored sender with a clock years off repeated location ids | Random sequence wherever it costs no bytes |
| After a sender's clock reset, its new positions never reached the map | An impossible time is replaced by the reception time |
| With a wrong system clock, an SOS could prefer an old position to the GPS fix | The fix is converted to system time |
| LXMF attempts continued to an address that was later known as revoked | They stop |

Wrong guess: a burst of 16 s instead of 12 s would offset the retries that now cross the radio. Junk for a
powered-off handheld then took 5.2% of 900 s instead of 4.6-4.7% (simulated, three seeds), so it stays at 12 s.

No defect was found in numbered parts, group broadcast, key replacement or the console. The text coder and the
location records passed 6,906 round trips each, with boundary values.

Failover replays stay unpaced. After a simulated hub restart, the downstream limiter admitted all 60 within 60 s,
because it knew the destinations. Slots would keep some of 600 handhelds unreachable for 13 minutes.

## The checker's exemptions

| Exemption | What it hid | Now |
| --- | --- | --- |
| `congested` | Any drop at a gateway that sent 1,000 bytes in 120 s, beacons included | Needs an earlier backlog, or a busy channel on which nothing later was sent |
| `targeted_flood` | Outsiders' replies to every handheld, for 10 minutes | Removed; a flood uses only its target's `outsider_share` |
| `outsider_share` | Ten minutes after a few retries, with no refill | A token bucket. Link requests are checked too. |
| `no_replica` | Drops after the handheld had attached again, or after a peer's much earlier pause | Ends at that attachment; the peer must be down near the disk loss |
| `link_backoff` | A drop behind a lossy next hop looks like a delay | Narrowed in the second check |

Four broken gateways that the old checker accepted are now reported. The decoding of prefixes and broadcasts hid
nothing. With scheduled access, 209 fault schedules showed no violation: 7,832 of 8,034 replies were forwarded, and
61 exempt as `link_backoff`. The first 129 ran with the 16 s burst. Three loaded districts of 150-200 handhelds
showed none either.

## Power loss on six virtual machines

`benchmarks/power_loss.py`: one machine for the radio model, hub and clients, one for each of two gateways, and three
for six handhelds, a coordinator and an outsider. A power loss discards unsynced writes. The backbone carried 300
announces/s, and the radio was modelled at 100 kbit/s. Clients offered about 13,000 messages/h, a quarter with an
expiry of 3 s and the rest with 90 s.

| Run | Power losses | Accepted | Proven in time | Reported as failed | Shown | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| One machine about every 9 s | 31 | 1,198 | 324 | 874 | 418 | 0 |
| All gateways, all endpoints, then both | 10 | 798 | 382 | 416 | 426 | 0 |
| Control with `synchronous=NORMAL` | 3 | 125 | | | 55 | 117 accepted messages lost |

The P5 check saw 876 of 1,099 replies forwarded. Of the rest, 205 were exempt because their gateway lost power within
120 s. The low proven share was not investigated; these runs show safety only.

## Second check

### P5 reports in overloaded districts

Two kinds appeared at `cd9e16b`. Each was compared with the gateway's own verdict on the packet. All are simulated.

| Case | Verdict | Cause |
| --- | --- | --- |
| Seed 4, 5,000/h | Admitted | The checker was wrong. The reply was still queued for one branch after 120 s. |
| Seed 6, 1,000/h | `rate_limited`, with both admission limits unused | The gateway was wrong: admission also consulted the retransmission limit, which link losses had exhausted. Fixed by `6f597c2`; the new test fails without it. `link_backoff` hid a second such drop. |

| Rule for the checker | Result |
| --- | --- |
| Judge congestion for each next hop | Not built: it would exempt real drops on a slow branch |
| Content that leaves within 300 s, and has not arrived again, was admitted | Cleared 1 of 3 false reports. One reply had been retried, and one had not left after 220 s. |
| **The status lists the queued payloads. `congested` and `link_backoff` need a counted radio refusal.** | Cleared all 3, and reports both real drops |

The rule trusts the gateway's status, as the P3 check does. A gateway that discarded a packet cannot list its bytes,
and one that counts no refusal loses both exemptions. Every deliberately broken gateway is still reported, and so is
a new one that drops behind an unresponsive hop.

In 1,000 fault schedules, 35,172 of 35,484 replies were forwarded, 152 queued and 160 exempt, with no violation. All 152
had been admitted, and the radio had refused all 6 that were exempt as `congested` or `link_backoff`. Six full districts at
1,000-8,000/h had no violation either.

### Tests that were edited after a failure

| Edit | Finding |
| --- | --- |
| Hub failover waits up to 10 s for a ready uplink | Kept. The assertion is unchanged, and a failback attempt is documented to take 7 s. |
| Outbox drain: 180 s instead of 30 s | Weaker: no case bounded a short outage or an emergency. Both have 30 s again. |
| Announce requests are no evidence of `link_backoff` | Kept; it is stricter |
| A three-part text to a stock client: 240 s instead of 120 s | Kept, though looser. The timeout guards against a hang, and the AES-256 attempt alone takes up to 80 s. |
| Replication packets are counted after the cold start | Kept. The counts must still be equal. |
| A frame confirms a route only after a restarted gateway's nonce exchange | Kept. The gateway must reject earlier frames. |
| The gateway rig allows a detach after a late announce | Kept. Any other detach of a handheld in range still fails. |

### Power loss

The same six machines' roles as above, with a restart 3 s after each loss. The last two runs are at `93542ce`, and
include simultaneous losses of both gateways and of all endpoints. The first is a few commits older.

| Radio, nominal load, duration | Machine power losses | Accepted | Proven, of those with a 90 s expiry | Replies forwarded | Violations |
| --- | --- | --- | --- | --- | --- |
| Default, 600/h, 260 s | 6 | 31 | 23 of 24 | 29 of 29 | 0 |
| Default, 900/h, 630 s | 18 | 143 | 61 of 106 | 132 of 135 | 0 |
| `--fast-radio`, 3,600/h, 630 s | 18 | 589 | 434 of 437 | 712 of 715 | 0 |

Every unproven message was reported as failed. The six other replies were exempt because their gateway or handheld
lost power. The default radio did not carry 900/h under these faults; with no fault-free control, load and recovery
time cannot be separated. Its gateways used contention in all 24 samples of their status, so these runs do not show the
schedule under power loss. They have no relays and do not check P3.

## Third check

A third model reviewed the checker's late-acknowledgement rule and the paths between admission and the air. Its own
changes have had no second review. All figures are simulated, except those for power loss.

### The dense reports

Both P5 reports of the documented dense runs reproduce at `c254c41`: seed 1, `--duration 900 --drain 300`, 0.1
announces/s and no burst. In each, a retry was merged into a copy that had been transmitted, and the next hop then
acknowledged that copy. Nothing was lost: the checker was wrong.

| Run | Last transmission | Retry arrives | Acknowledgement |
| --- | --- | --- | --- |
| 1,500/h from 1,800 s, `--warmup 2100` | 2,369 s | 2,409 s | 2,418 s |
| 300/h with `--faults` | 2,349 s | 2,382 s | 2,384 s |

### The late-acknowledgement rule

The rule is sound in principle, as the next hop then holds the reply's bytes. As written, it was looser than that.
`tests/testbed/checker/test_replies.py` has a case for each row, which fails with the earlier checker.

| Finding | Now |
| --- | --- |
| An acknowledgement also cleared retries that arrived up to 30 s after it | It clears only earlier arrivals |
| Two matching bytes counted as an acknowledgement at any later time | Within the longest time that a node holds one, plus two frames: 55 s, and 150 s since `08ba652` |
| One status that listed a reply cleared it for good | It must still be listed. It is `expired` after 75 s, and `dropped` sooner. |
| A reply that came through the owner of a moved handheld's path was never checked | The serving gateway is checked |
| A false report (seed 4, 4,000/h, `--faults`, `--duration 1200`): a full queue refused a reply, but its backlog was stalled and so invisible | **Looser:** earlier arrivals that a later status lists count toward the same 700 bytes. A counted refusal is still required. |

In 2,000 fault schedules (seeds 1-1,000 with 12 and 40 sends), this checker found no violation. Of 48,569 replies,
48,230 were forwarded, 108 queued, 1 expired and 230 otherwise exempt.

After `08ba652`, schedule 81 had a false P4 report. A handheld moved between its path request and the response, which
its former gateway forwarded. The checker now accepts that (**looser**), if any gateway heard that handheld request that address.

Schedules 325 and 687 then had P5 reports at a lone gateway with an empty disk. It had heard the handheld only while it had
no uplink, or in a timebase that it could not verify. The promise starts with the new attachment, so such frames no longer end
`no_replica` (**looser**).

### Admitted and never transmitted

| Path | Finding |
| --- | --- |
| No route uses up ten attempts in 20 s | Wrong guess: a downward packet always has a next hop, if only its destination |
| The queue's lifetime of 150 s ends | Real, and kept as the bound in overload: 10 messages in four dense runs at 1,500/h with faults, and 5 messages or proofs of about 10,000 packets in four default runs at 4,000/h with faults |
| Packets for a detached handheld are removed | By design; none was removed untransmitted in those runs |
| The limit on retransmissions, a false acknowledgement, eviction of retained proofs | They affect only packets that have been transmitted |
| A retry is merged into a retained proof that has had ten attempts, or into a packet that has stopped contending for an unsurveyed destination | Real, and fixed: the link layer gave it no attempt. Found by reading and shown on the link layer alone. |

### Power loss with relays

The benchmark now has three relays and 24 handhelds, enough for the schedule. Nine in ten messages have an expiry of
1,800 s and must be proven. Each router's status and private resident size are checked every 5 s. Each run used eight
virtual machines and the nodes of `6dcc2f2`. Random losses of one machine for 560 s were followed by losses of all
gateways, all relays and all endpoints. [The earlier runs](earlier-runs.md#real-power-loss) have the message counts.

| Run | Losses of gateway, relay, endpoint machines | Gateway statuses under the schedule | Replies forwarded | Resident growth | Longest time to proof |
| --- | --- | --- | --- | --- | --- |
| Control | 0, 0, 0 | 266 of 364 | 74 of 77 | 651 KB | 759 s |
| Default radio | 5, 5, 7 | 518 of 968 | 172 of 187 | 676 KB | 1,785 s; 8 expired |
| `--fast-radio` | 10, 9, 7 | 0 of 563 | 491 of 494 | 590 KB | 458 s |

The other replies were queued (10), `congested` (10) or `route_down` (1). The arena stayed at 65,536 bytes.

The workload is heavy: a sixth of the messages have 400 hexadecimal digits, and a tenth are emergencies. Six minutes after
the last loss, gateway0 held 1,771 bytes, had made 273 retransmissions, and nothing had been proven for 220 s. The simulator
shows the same with this district, mix and sequence of faults, so it is no effect of real processes: on six seeds, the
median was 400-1,650 s, against 80-230 s without faults. In the two seeds examined, most frames to relay0 collided with
frames that nodes hidden from their senders sent by contention, including frames in booked slots. Without emergencies,
the medians were 240-1,410 s, so those are not the only cause.

## Fourth check

A fourth model, which wrote none of the code, repeated the check at `0de20b2`, after the schedule was rewritten. It
changed no code, and found no violation of P1-P5 as [documented](../docs/reference/promises.md).

### Method

Each of two districts ran for 1,290 s as real processes, from `provision`, `hub` and `run`: 2 gateways, 3 relays,
42 handhelds up to three hops out, 2 coordinators and 2 outsiders. One more handheld was in the roster but never in range.
A separate observer used the HTTP API, a TCP proxy on each uplink and a log of every frame. It shares the radio model,
frame parser and key file format with the project, and nothing with the promise checker.

- **Traffic**, from 40 s to 800 s: locations, texts, some long or urgent, and a call-out 70-80 s after a gateway was killed.
- **Faults:** SIGKILL, so unsynced writes survive. Senders were killed just after `send` returned, and recipients at their
  `shown` event. Every killed relay and gateway was scheduled. The second run also killed the call-out's sender, all
  relays at once, and both gateways at once.
- **Backbone**, at each gateway: about 300 announces/s, two bursts of over 5,000, 220 s of about 3,000 junk packets/s, and
  200 s of 1 packet/s for one attached handheld. Junk included addresses one bit from a handheld's, and the absent member's.

### Results on real processes

| | 700 messages/h | 1,100 messages/h |
| --- | --- | --- |
| Kills of endpoints, relays, gateways (with an empty disk) | 16, 2 (1), 2 (1) | 17, 3 (3), 4 (1) |
| Gateway statuses under the schedule | 557 of 635 | 548 of 627 |
| P2: accepted, call-out copies included; all still in their outboxes | 222 | 300 |
| P2: proven; failed at an expiry of 5 or 60 s; pending for the absent member | 205; 16; 1 | 279; 20; 1 |
| P1: proofs, late ones included; all valid under the recipient's key, with one equal inbox row | 207 | 283 |
| P1: repeated `shown` or outcome events | 0 | 0 |
| P3: largest growth of a router's anonymous resident memory; arenas constant | 392 KiB | 352 KiB |
| P4: frames with any of about 2 million unsolicited packets | 0 of 2,191 | 0 of 3,113 |
| Airtime of the junk for the attached handheld | 6.5 s | 7.0 s |
| P5: hub packets for handhelds that were seen on the radio; on the uplink again (challenge or handover) | 230; 17 | 375; 34 |
| P5: queued when the gateway was killed; refused by a full queue | 0; 3 | 2; 61 |
| P5: of those within 60 s of a restart, refused | 0 of 15 | 0 of 66 |
| Time to proof: median, maximum | 73 s, 826 s | 209 s, 990 s |
| Call-out to 43 reachable members: last shown, last proven | 538 s, 598 s | 781 s, 863 s |

The ids of all 262 texts between members were recomputed from the addresses and content. `/admission` listed every earlier
entry at the first query after a restart with the disk kept, and at the second, 5 s later, with an empty one. Each refusal
coincided with a counted `radio_unavailable` and a queue of over 1,000 bytes. Links, stale disks, power loss and the end
of the 30 minutes were not tested.

### Defects

**Recovery is slow.** The second run needed over four minutes after its last send to clear the backlog. Most
examined losses between the restarted gateway and its relay were collisions; the relay's surveys were lost in five
consecutive frames. The simulator, given the same links, sends and kills, shows the same order of delay:

| Simulated replay of the second run | Seeds | On time |
| --- | --- | --- |
| Unchanged | 24 | 49% |
| Without the kills | 8 | 77% |
| Without emergency priority | 8 | 50% |
| With the clock change below | 24 | 48% |

**A restarted gateway's mesh clock can lag for minutes.** It adopts the time of a beacon that waited for the channel.
Slot timestamps wrap at 0.64 s and correct only a lag under 0.21 s. A larger one can look like a lead to the
neighbors. In the real runs the gateway lagged by 0.35 s for at least 47 s and by 0.39 s for at least 128 s, and neighbors
jumped ahead by about 0.25 s. The guard time is 0.045 s; five consecutive reports of one relay overlapped requests and were lost.

Wrong guess: that this causes the slow recovery. Accepting leads of up to 0.48 s for 120 s after an adoption reduced the
replays with a sampled lag of 0.2-1 s from 3 of 24 to none, but did not raise the on-time share.

### Changes to tests and the checker from `6dcc2f2` to `f2a80b1`

`testbed/medium.py` is identical to that of the baseline, 9cc69d4. No test was removed or skipped. Changes that are not
listed add checks, tighten them or follow a changed interface.

| Looser check | Verdict |
| --- | --- |
| `58b2308`: after a false report on a saturated district, P5 counts transmitted, unacknowledged packets as backlog | Justified: they occupy the queue, and the 700 bytes and the counted refusal are still required. It has the two gaps below. |
| `ed8c5ab`: listed packets count as backlog | Justified, with the same conditions; the rest of that commit is stricter |
| `54094a1`: an acknowledgement may take 150 s instead of 55 s | Justified by the wait for a slot. At `6dcc2f2` it had no bound. |
| `f16df45`: P4 accepts a path response from a peer gateway | Justified: the same handheld must have requested that address. The request never expires in the checker. |
| `eb7704f`, `791fde8`: `no_replica` ends only at a frame that the gateway can use | Justified; it applies only if every copy was lost |
| `4fdefa9`: the dense test takes each gateway's better count of two samples | Acceptable: the sum must still be 600. A handheld that moves between the samples could count twice. |
| `f0ca9cf`: a handheld ignores a load of 2 instead of 0 | Justified: 0 now means unknown |
| `08ba652`: the schedule message's property test fixes the new index count at 0 | Needless: that list is never exercised. With random counts, 10,000 examples pass. |

In scripted cases, the P5 check calls a dropped reply `congested` after a gateway restart, for two reasons. Packets
transmitted before the restart count as backlog, although the queue was emptied. And the refusal counter's reset to 0 counts
as a refusal, which is older than `58b2308`. With both closed, the quick checker and promise tests still pass.

## Fifth check

A fifth model, which wrote none of the code, checked `007f350` and found no violation of P1-P5. Two districts of 2 gateways,
2 relays, 42 handhelds, 2 coordinators and an outsider ran as real processes, at 600 messages/h plus a burst to a coordinator
and a text to a teammate every 20 s. Faults were kills of each member role, pauses, uplink outages, moves and floods.
A separate script checked the traces for P1, P2 and P4; P3 and P5 rest on the promise checker.

| Real processes | Kills | Frames in slots | Accepted | Proven | Failed at an expiry of 10-60 s | Pending |
| --- | --- | --- | --- | --- | --- | --- |
| 390 s | 13 | 0 of 836 | 80 | 56 | 15 | 9 |
| 1,170 s | 28 | 807 of 2,325 | 243 | 189 | 52 | 2 |

In the longer run, the median time to proof was 314 s and the maximum 1,042 s. Its two pending messages came from one handheld
and had not expired. Only that run had shared proofs: all 31 messages with one passed, as did 45 in its simulation.
A SIGKILL before each SQL
statement of the migration (13) and of a batched group message (51) left no partial result. In 12 simulations with 15% of the
received frames mutated but still authenticated, no node raised an exception or was reset as stalled.

| Finding | Evidence |
| --- | --- |
| Reordered answers to challenges lower the answer counter, so replays pass | On the replay window alone, 17 packets were admitted 137 times |
| Direct slots delay teammates' messages in overload with faults | Simulated, six seeds, on time of 198: 153 at `22837c2`, 82 at `007f350`, 164 without direct slots and with four attempts to a peer. Capacity was not measured. |
| A delayed peer message sets a restarted gateway's clock behind, which extends the 28 s of radio replay | On the clock and authenticator alone, a delay of 29 s made a frame of 54 s current |

| Changed check | Verdict, from reading |
| --- | --- |
| Forwarded packets count as backlog without a contact | Looser, justified: they occupy the queue, and the other conditions stay |
| A packet returned to the uplink clears no later copy | Stricter |
| Packets dropped at a full socket are not observed | Justified: the node never got them, and the report counts them |
| The power-loss check finds the id within the signed bytes | Looser, as shared proofs require; no condition was removed |
| The test of moves for load | It follows the documented intervals, but not up to their limit of two hours |

### Repeat after the last fixes

A sixth model, which wrote none of the code, checked `f57619f`. There the replay counter patch is applied, and a direct message
contends after 50 s without a slot: 145 of 198 are on time in the simulated comparison above.

Two districts of the same size ran with new seeds, and were checked as above. Neither violated P1-P5, and nothing stayed pending.

| Real processes | Seed 9772, 1,320 s | Seed 9773, 1,290 s |
| --- | --- | --- |
| Messages/h, and interval of the added sends, until 720 s | 600, 20 s | 400, 35 s |
| Kills | 27 | 7, and no pause or outage |
| Frames: all, in slots, in direct slots | 2,292, 926, 30 | 1,241, 471, 23 |
| Accepted | 228 | 138 |
| Proven, and of those by a shared proof | 183, 33 | 133, 25 |
| Failed at an expiry of 10-60 s | 45 | 5 |
| Time to proof of those proven: median, maximum | 68 s, 1,027 s | 31 s, 271 s |

600 new simulated fault schedules (seeds 9001-9600) had no violation either, under the checker's earlier, stricter attachment rule.
The changes since `007f350` were read, and suspicions were tested in simulation:

| Change | Finding |
| --- | --- |
| Early bodies in the hold queue | **A regression of P5.** A reconnecting gateway holds forwarded replies even if its replay window could admit them. It dropped 4 of 8 replies of 64 bytes, one of 560 bytes, and one of 5 bytes that other peer messages overtook. `007f350` admitted all. Holding only packets that need a challenge corrects all three cases. |
| RETURN_INBOUND | Catch-up bounds the loop, but nothing paces it. With silent replicas, one packet was returned 8 times at a link latency of 80 ms, and 625 times in 2.5 s at 1 ms. |
| Mutual concession | No defect found. A move back that overtook a forwarded packet left one serving gateway. |
| Route reports | No defect found, from reading. |
| The checker counts a handheld's frame as an attachment only if its tag verifies | Justified: in schedule 423 the restarted gateway had a new timebase and rejected that frame. It accepted the handheld's next attachment 172 s after the boot. |
| The strictness of that rule | Slightly too loose: the checker learns a gateway's timebase only from its next beacon. In the 600 schedules it ignored 17 of 26,774 frames that a gateway accepted, which hid no violation. Counting the gateway's acknowledgements too covers all 17 within 1.3 s, and schedule 423 still passes. |

Both corrections are part of `c1b5077`. The code's author then reran the two scenarios and the script on real processes at that
commit: no violation, 318 of 366 messages proven, and the others reported as failed at an expiry of 10-60 s.

## Open

- That congestion after restarts makes the power-loss benchmark fail its liveness check on the default radio.
- Above its handheld's airtime share, a contacted outsider's reply is dropped. Stock retries now use that share.
- The checker does not require the owner of a moved handheld's path to forward its replies.
- While a gateway's queue overflows, the checker cannot tell another drop from that one.
- A link flood at three handhelds blocks other incoming links at their gateway.
- A restored sender that repeats a position in the same second, from 2026 to 2061, gets the first report's proof.
- A clock that jumps ahead across a restart makes pending messages fail early. They are reported.

# Independent check

A model that wrote none of the code read it against the promises below. The fixes are its own, so they have had no
second review. The check predates the last changes to the radio layer.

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
| `link_backoff` | A drop behind a lossy next hop looks like a delay | Unchanged |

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

## Open

- Above its handheld's airtime share, a contacted outsider's reply is dropped. Stock retries now use that share.
- A link flood at three handhelds blocks other incoming links at their gateway.
- A restored sender that repeats a position in the same second, from 2026 to 2061, gets the first report's proof.
- A clock that jumps ahead across a restart makes pending messages fail early. They are reported.

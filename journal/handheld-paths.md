# Hub paths of handhelds that move

**Problem.** Only a newer announce moves a hub's path, and each costs a request and a 69-byte reply on every
radio hop. A restored tunnel takes moved paths back. Telling all gateways of each move does not scale.

**Choice.** Send a probe to the handheld's own address, and let the hub find the path's owner, which then forwards
packets. Two home gateways keep a copy of each announce. With a lossless radio stub, 120 handhelds got their paths
in 482 s through requests, and in 92 s with no airtime from the copies after their gateway died. Pre-signed spare
announces were not built, because each costs a second signature on the radio.

## Which gateway wins

Failures of `test_random_moves_and_crashes_converge` (simulated):

| A gateway may take a handheld from the owner | Failing seeds |
| --- | --- |
| Until its claim is confirmed; the claim is on flash | 32 of 290: a restart revived an old claim |
| For up to 4 s; the claim is volatile | 3 of 440: the handheld moved again within that time |
| **Only with the probe sent at the moment of attachment; otherwise it asks the handheld** | 1 of 640 |

The remaining failure (seed 616) is open. A packet still in flight reaches the old gateway after the handheld has
attached to the new one, and looks like a move back. Gateways cannot order the two events; that needs a sequence
number from the handheld in its ATTACH.

## Wrong guesses

- Announces were first sent as path responses, to avoid rebroadcasts. With two chained stock hubs, handhelds were
  then unreachable from the second one.
- Announce requests looked like the cause of the radio's congestion after a mass power-on. They were not. Default
  district, seed 1, 1,000 messages/h, 249 measured messages, radio of commit 50e4366, one simulated run each:

| Base gap between requests to idle handhelds | Requests in 2,200 s | On time |
| --- | --- | --- |
| 4 s | 1,369 | 51% |
| 9.6 s | 991 | 58% |
| 20 s | 807 | 53% |
| No requests to idle handhelds | 438 | 51% |

The gap stays at 4 s, so that 120 handhelds take under 10 minutes, and grows up to sevenfold with unanswered
requests. In the first 600 s, that growth cut requests from 790 to 514 while announces sent went from 370 to 380
(measured together with the change to volatile claims).

## Members stop using hub paths

**Problem.** A proof went to the handheld's address, so it waited for an announce after a cold start, and for a replay
after the path's owner died. Disputes between gateways were settled by announce requests. A radio on which consecutive
packets surface at different gateways would have paid airtime for each change. The rules of the sections above, for
claims and for the gap between requests, are replaced by this one.

| Option | Result |
| --- | --- |
| Tell every gateway and coordinator of every change | Not built: 319 packets for each change in a region of 120 gateways and 200 coordinators. |
| A directory at two home gateways | Not built: a table of up to 600 rows in the arena, and it still needs a search when both homes are down. |
| Query all gateways, collect ages, then send | Not built: one more round trip, and the packet must be stored before it can be sent at all. |
| **Tell adjacent gateways; the sender keeps a copy; the packet itself is the query** | 96 new arena bytes, paid for by two bits of each local entry. |

Sighting times and locations would have taken about 1 KB of the radio's share. They live in unused rows of the remote
table instead, and every reader has a default for a fact that a whitelist entry has overwritten.

Default district on the radio with one parent for each handheld, one simulated run each, commit c2f6ed5 against 767f033:

| `ridgemesh scenario` options, all with `--drain 200` | On time | 99th percentile of the time to proof |
| --- | --- | --- |
| `--seed 503 --load 1000 --warmup 240 --duration 600` | 59.9% to 72.3% | Infinite in both |
| `--seed 502 --load 2000 --moves --faults --duration 1200` | 96.0% to 97.2% | 240 s to 185 s |
| `--seed 501 --duration 1200` | 99.8% to 99.7% | 93 s to 85 s |

With a radio stub, a coordinator's message sent at 24 moments of a reconnection, a restart and a restart with an empty
disk reached the radio within 1.7, 2.0 and 3.5 s.

**Cost.** Those simulations took 7-17% more CPU time. Searches and reports go to every gateway, so a gateway's backbone
traffic now grows with the region. The table has the channel's bytes a second at a gateway, in both directions, with a radio
stub, 20 handhelds for each gateway and 20 coordinators. The traffic is 330 messages an hour for each gateway, each through one of two
gateways, and half of them go to a random handheld anywhere, which nearly always needs a search in the region. Each of the 120 and
1,200 expected packets was transmitted once, by the right gateway. The announce flood alone brings 58,000 bytes a second.

| Gateways | Handhelds joining, one in 6 s at each | Traffic |
| --- | --- | --- |
| 12 | 1,313 | 637 |
| 120 | 9,117 | 4,891 |

**What failed.**

- A coordinator first dropped its copies on a report and left the repetition to its outbox. It now repeats the copies, so
  that the packet which reached a restarting gateway is itself transmitted, and asks the outbox only if it has none.
- A gateway that regained its uplink removed the routes of the handhelds that it conceded. It had been the relay through
  which its peer heard them, so one handheld was unreachable for 226 s. It now keeps its routes until it is online.
- With requests held back, copies of announces at the two homes were too few: 6 of 40 seeds of
  `test_random_moves_and_crashes_converge` failed. Adjacent gateways are now asked too. If every copy is lost, an idle handheld
  stays unreachable for outsiders until the holdoff ends. With the holdoff set to 0, all 300 seeds pass.
- Not restoring the tunnel in a boot loop lost contacted outsiders' replies. It is now restored if any is awaited.

## Lost announces and the holdoff

With the shipped holdoff of 900 s and a limit of 1.5 s, 27 of the 300 seeds of `test_random_moves_and_crashes_converge` failed. In
each, an outsider could not reach a handheld that had no hub path. Members always got through in 1.5 s, so the 3 s limit had
not been needed.

| Attempt | Failing seeds |
| --- | --- |
| Send a restarted gateway the announces again for which it is a home | 18. In most of them no running gateway had a copy left. Dropped. |
| **Ask after 45 s while at most four handhelds of the gateway lack a path** | 0 |

The holdoff protects a mass power-on, in which many handhelds lack a path at once, so a small count is no such case.

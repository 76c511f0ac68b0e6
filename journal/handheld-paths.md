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

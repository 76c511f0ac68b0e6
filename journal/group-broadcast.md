# Group broadcast

All figures are simulated, one run each: the default district at 1,000 messages an hour, and a call-out from a
coordinator to 600 handhelds. The channel scheduler changed between rows, so compare only within a row.

## Problem

With one unicast per member, seed 1 showed the call-out on 203 handhelds after 180 s, and on 597 after 540 s. A
broadcast shows it on 99% in 46 s. It does not speed up the proofs: unicast had 593 after 540 s, and the broadcast had
594 after 533 s. Each proof still crosses the tree with its 64-byte signature.

## Choice

The plan was a new unacknowledged frame type with its own booked slots. It was not built. A copy is instead an ordinary
packet to one neighbor, which others overhear. That needs no scheduler code, keeps acknowledgements between relays, and
obeys the duty-cycle limit. Its cost is retransmission: copies took 325 to 460 s of airtime on five seeds.

Group membership comes from the signed roster and the routes, so a subscription costs no airtime and no table.

| Option | Result |
| --- | --- |
| Proof window proportional to the group, with no base | 12 mutually hidden handhelds answered within 7 s and collided: 11 repair attempts, last proof at 191 s. The window now starts at 120 s. |
| Contention only, seed 1, shortly after a cold start | 529 proven after 820 s |
| Repairs in the routine window, seed 1 | About 15 attempts a minute. They now have their own window. |
| Repair 90 s after the proof time with a 360 s window, against no repair with a 420 s window, seed 2 | 492 against 560 proven at 600 s; other traffic 72% against 83% on time. The guess that missing proofs were lost was wrong: they were queued, and repair added to the queue. Repair now waits three quarters of a window. |
| Scheduler engaged before the call-out, seed 2 | 562 against 560 proven at 600 s. Not adopted. |
| Window of 270 s against 420 s, seeds 1 and 2 | 582 and 557 against 582 and 579 proven at 600 s. The longer one stays. |

## Polling

After the scheduler was rewritten, seeds 4, 6 and 7 of the first seven missed the proof target. With the schedule on,
more than half of their requests collided. A parent knows that each member owes a proof, so it can demand the slot.

The figures are the time to 99% proven, or the number unproven at 600 s, with the backbone at one announce a second.

| Option | Seed 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Requests | 539 s | 488 s | 451 s | 8 late | 569 s | 27 late | 18 late |
| Schedule engaged by the broadcast | 535 s | 478 s | 487 s | 13 late | 570 s | 47 late | 19 late |
| + polling; unpolled members request from 420 s | 490 s | 465 s | 486 s | 528 s | 508 s | 42 late | 510 s |
| **+ those requests from 357 s, queued proofs renewed (chosen)** | 447 s | 411 s | 428 s | 488 s | 469 s | 43 late | 430 s |

- Polling cut the airtime of requests from 290-420 s to about 40 s (94 s on seed 6).
- The parent polls, not the gateway: it already keeps a child's demand until it is served, and needs only a cursor.
- A member's own request can replace the waiting poll. That member then requests a slot after the polls.
- With polls disabled in a test, 40 hidden handhelds requested within 28 s, and 17 proofs never arrived. Spreading
  them over 120 s did not suffice. Renewing the queued proofs did.
- Seed 6 is worse than with requests. Its 5 dB relay link waits 12 to 44 s for a gap in the calendar.

## Second copy between relays

The first run on seeds 201 to 207 failed on 207: 99% shown after 689 s. The frame with the copy for a relay of 31
handhelds was lost, and the gateway did not retransmit it, apparently because a repeated acknowledgement of another
packet cleared the whole frame. A second copy after 50 s gives 108 s. It raises the airtime of copies from 168-230 s to
193-262 s on those seeds.

## Absent members, and polling in rounds

The sections above were measured with the previous scheduler. These runs use rounds, field conditions and a backbone at
0.2 announces a second. Routing changed after each of the first two rows. With half the handhelds off,
the figure is the share of other messages on time in the next 30 minutes, on seed 301.

| Option | 4,000 messages/h | Plain TNCs, 1,000 messages/h |
| --- | --- | --- |
| Unicast repair in the ordinary windows (94.5% without the call-out) | 65.4% | |
| One allowance for repairs, and repeated broadcasts (96.3% without the call-out) | | 72.0% |
| + polling; under contention, 3 s per handheld instead of 0.5 s | 90.2% | 90.9% |
| + two attempts for a cell's copy instead of five, poll window by tree, doubling repetition interval | 90.9% | 97.9% |
| + one attempt for a cell's copy | | 98.8% |
| + instead, poll windows 1.8 times as long in loaded trees and four waiting demands | 93.4% | |
| No call-out | 99.1% | 100% |

- A copy for a member that is off was retransmitted and then paged, although its cell had heard it. Copies took 1,400 s
  of airtime on plain TNCs, more than twice as much as the proofs.
- With all 600 on, at 1,000 messages/h, proofs took 2,236 requests on seed 301, and 55 were missing after 600 s. Polling
  alone gave 426 requests and 40 missing, with 79% of other messages on time in both. The fourth row gave 273, 24 and
  95.5% (over 15 minutes instead of 10).
- Copies 50 s apart, and one slot for each poll instead of two, gained little and delayed proofs.
- Giving proofs the load that a tree has left below 0.33 still cost others 6.4 points at 4,000 messages/h on seed 305.
  Slowing every tree once the mean load passed the schedule's threshold cost 3.8 and 9.3 points on seeds 301 and 303.
- The chosen design gives proofs a load of 0.045 wherever the schedule was already in use, and the spare load elsewhere.
  It polls each member once and sends a cell's copy once. Seed 305 then loses 2.0 points and seed 306 loses 4.0. The
  price is that a tenth of the proofs are missing after 32 minutes.

## Open

Each poll of a handheld that is off wastes a slot and the room that was booked for its proof on every hop. A poll
for a request alone, or proofs that relays merge, would cost less.

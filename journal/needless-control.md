# Needless control traffic, and the late messages at 4,000 an hour

**Problem.** Three slow tests [failed](late-backlog.md#three-slow-tests-that-fail): a dense district's idle share was 6.7% against 5%, it counted 599 of 600 handhelds as reachable, and seed 303 had 98.86% on time against 99%.

**Decision.** Seven causes of needless frames are fixed, and the relays near a moved handheld page it. The tested dense district has 3.4% and 600, seed 303 has 99.46%, and seed 307 has 99.95%.
The aim of under 3% is missed, a gain at 4,000/h is not established, and every way of retrying sooner lost again.

**Method.** Everything is simulated on one frequency with the default modem, one run for each figure. Field districts have a light backbone load. Each frame was parsed and classed, with its outcome at its next hop. *Before* is 1be90428, and *after* is f69ef688.

## The dense district

Seed 1 sent 139 s of frames in its second half hour, of which its busiest relay heard 121 s.

| Cause | Before | Change |
| --- | --- | --- |
| First announces, their requests and their forwarding | About 55 s. A handheld kept the congestion level of its relay's last frame, so all resumed at the same frame: 250 announces in two minutes, then backoffs of up to 300 s. | The level decays, congestion starts a random pause, and a dense district's announces take 24 minutes instead of 18. |
| False restart alerts | 370 to 520 frames in the first half hour, and 80 to 280 in a field district. A copy of a first announce counted as another boot, and all 40 relays repeated that twice. | A gateway remembers the instance id, and ignores an announce without one. |
| Acknowledgements | 28 s. Each gateway also acknowledged every overheard frame, with up to 28 bytes. | Not those of relays, in a dense district |
| Paging requests | Four handhelds were still paged 30 minutes later, and answered again and again. | An unsent request ends after 375 s. |
| Beacons just before a health report | 7 s | The earliest beacon follows the report. |
| Updates of idle handhelds | About 10 s. One lost frame meant 900 s of silence, and so a fade of 36 dB. | The fade starts after two intervals. |
| Health reports and their acknowledgements | About 40 s | None. With the gateways' beacons, this is a floor of about 2.7%. |

| Idle share | Seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 6.7% | 5.3% | 5.8% | |
| No announce until a gateway asks, with 135 to 168 handhelds reachable | 9.4% | 8.9% | 12.7% | |
| All changes but the fade, with announces over 18 minutes | 3.3% | 3.3% | 3.9% | 3.5% |
| Over 21 minutes | 3.6% | 3.2% | 3.5% | 3.8% |
| **Over 24 minutes** | 3.0% | 3.4% | 3.3% | 3.6% |

On the unseen seeds 6100, 6101 and 6102, at af92fe7c, the share is **5.5%**, 3.8% and 3.0%, with 600 reachable. On 6100, the last announces still took 17 frames and their forwarding after the first half hour.

The changes were not measured apart, and the three windows do not differ beyond the noise. The second row relied on presigned announces, which the simulator's gateways lack.

**No handheld was unreachable.** A gateway probes each path at a peer every 32 s, and counted it as unconfirmed for the 0.3 s of that probe. One gateway had probes in flight at both of the test's samples. Such a path now stays confirmed.
The test takes each gateway's greater sample, so a handheld that changes its gateway between the two counts twice. One of the twelve runs of the last three rows counted 601 for that reason.

## Late messages at 4,000/h

In four districts, 248 packets took over 40 s on one hop: 111 from a handheld, 103 between relays, 28 proofs on their last hop and 6 other last hops. Nearly all of the first two groups lost to hidden senders.
A first attempt arrives in 82% of cases, and a fourth or later one in 37% to 53%. A message with an outsider has four times as many hops to lose.

Messages to a handheld that had walked out of range were about an eighth of the late ones. The root's paging request went to nearly all 40 relays, in 70 beacons over five minutes, and 90% of all beacons carried one.

| Late messages, of about 2,000 | 5002 | 5007 | 5011 | 5014 | 5022 | 5032 | Airtime |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 40 | 44 | 14 | 27 | 20 | 24 | |
| Timeouts of 4.5 to 6 s and no growing backoff from the second attempt, a proof timeout of 36 s, and paging after two failures in the next frame | 43 | 23 | 25 | 41 | 29 | 103 | +10% |
| A silence for retries after each unanswered frame of a relay under interference, and one copy of an overheard frame's acknowledgement | 19 | 32 | 25 | 23 | 38 | 35 | +3% |
| Paging by the relays that overhear the failure, no late second copy of a request, that one acknowledgement, and queues that are full at 1.5 times the bytes | 26 | 32 | 14 | 29 | 38 | 14 | +2% |

Each row after the first also has the changes for the dense district, except for the fade. Only the two paging changes of the last row were adopted: after three failed frames, a handheld was reached in a median of 68 s instead of 124 s.
Both rows with one acknowledgement had more duplicates than the bytes that it saved.

| Percent on time, on unseen seeds | 6100 | 6101 | 6102 | 6103 | 6104 | 6105 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 95.66 | 94.99 | 99.85 | 98.43 | 93.27 | 99.75 |
| After, at af92fe7c | 98.44 | 95.96 | 99.65 | 99.27 | 93.27 | 99.70 |

The paired difference is +0.7 points, with a standard error of 0.5. Seed 303 has 11 late messages where 20 are allowed. Its earlier runs had 10 to 24, so any change of the random draws can still fail it.
Why one frequency was a point worse than d6b62f8c on seeds 5001-5015 remains unknown.

**Commit 5ca4096b changed nothing.** On seed 303, it sends the same frames at the same times as 6ea87769 and e00e70a8. The first difference is in 0273e3f5, the backlog, at 2,854 s, in the time of one handheld's message.
Which of its lines causes that was not isolated. The remaining 15 minutes then have other draws, and six more late messages are within their noise.

**Wrong guess.** A packet needs the same number of attempts at any spacing, so I expected sooner retries to be free. They raised both lost and duplicate frames, as [the model](contention-model.md#what-lost) had found.

## Positions that exceed the channel

This run has 120 handhelds under two gateways and four relays, each with a position every 120 s, on seed 1101. In the trial, a flow with two or more positions and no text waited a mean of 900 s, which decayed in 600 s after an overload.

| | Texts on time, of 137 | Positions on time; proven, of 2,400 | SOS on time, of 20 |
| --- | --- | --- | --- |
| After | 74 | 812; 1,394 | 18 |
| The trial | 92 | 879; 1,190 | 20 |

That is far from 99%, because the flows that drain are not paced and keep the channel at its limit. It would also delay new positions after every overload, so it was not adopted.
Texts need a limit on each handheld's rate of positions that holds the channel well below overload, and old positions would then expire.

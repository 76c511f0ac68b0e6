# Links that hidden senders starve

**Problem.** In a district that fails, one link between relays loses 50-87% of its frames, although its margin is 4-16 dB. The method and the twelve seeds
are those of [emergency-latency.md](emergency-latency.md). None of the designs below was adopted. Commit 8e4761e has the first two.

## Where the airtime goes

In twelve districts at 4,000/h, these are the shares of the airtime in range of the two busiest relays:

| By attempt | Share | By content | Share |
| --- | --- | --- | --- |
| First transmissions | 74% | Members' proofs | 30% |
| Retries of a lost packet | 15% | Preambles | 25% |
| Retries of a packet that had arrived | 7% | Members' messages | 11% |
| Frames without packets | 4% | Outsiders' packets and lookups | 10% |
| | | Acknowledgements and indications | 7% |

Frames with downward proofs are 41%. A relay's frames to its own cell arrive 91-94% of the time, because a handheld hears few relays.
Other relays' frames are the largest cause of loss on a starved link, and their senders see no sign of it.
An answer succeeds no more often than a frame at a random time (39% against 37%): a frame that is already in a hidden modem cannot keep the silence.

## Reserved intervals

A sender with a backlog and several failed attempts requests a reservation in its frames, and the receiver repeats it in its own. All who hear the receiver then
keep out of about 3 s in every 12 s of mesh time, in which the sender transmits one long frame. I expected 90% of those frames to arrive, which would double the link's goodput.

| Design | Median late | Ratio |
| --- | --- | --- |
| None | 2.1% | 1 |
| From 200 bytes of backlog; neighbors keep out for 30 s | 2.3% | 0.95 |
| From 260 bytes; a period of 10 s; neighbors keep out for 75 s | 6.0% | 1.30 |

Only 36-53% of the frames with a request arrived, counting those before the grant. I did not isolate why neighbors still transmitted. Where a link did improve, the handhelds' own first hop got worse, and
that is the second bottleneck: at seed 7002's busiest gateway, 108 of 780 handheld frames arrive, and the frames in range add up to 147% of the time.

## Other designs

| Design | Districts | Median late, before and after | Ratio |
| --- | --- | --- | --- |
| A gateway holds a proof for up to 25 s to merge more, only where a relay in range misses over 25% of its frames | 14 at 5,000/h | 1.7%, 1.4% | 1.00 |
| A handheld that hears its relay advertise a low level limits its backoff to about 4 s, not 30 s | 14 at 4,000/h | 0.57%, 0.42% | 0.95 |

In districts that pass, the late messages have no common cause. Of 430, 118 were outsiders', 162 were members' with a late proof, and at most 25 waited for the sender's timeout.

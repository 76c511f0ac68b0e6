# Judging P3, P4 and P5 from the outside

## Problem

The checker may not read a gateway's tables, yet P3 is about memory and P5 about admission, and neither is
visible on a wire. P4 concerns 22 million packets a run, too many to parse a second time.

## P4

Load packets carry an 8-byte marker derived from their target, so the check is a substring search in each
gateway frame. Only hub traffic is parsed and matched by content against what the gateway transmits.

Wrong guess: that a 16-bit transfer id identifies a fragmented packet for a whole run. One of 160 random fault
schedules reported a leak of a long packet, most likely from joining the fragments of two packets. The checker
now accepts a reassembly only if fragmenting it again gives the observed fragment. No leak was reported in the
520 schedules run since.

## P5

| Definition | Result on random fault schedules (simulated) |
| --- | --- |
| Every reply must reappear on the radio or the uplink | Would flag 181 of 11,283 replies (250 schedules), including those that died in a crashing gateway's queue |
| Exempt `gateway_down`, `moved`, `route_down`, `congested`, `targeted_flood` | 5 of 160 schedules flagged |
| Also exempt `no_replica` and `outsider_share`; extend the flood window from 2 to 10 minutes | 0 of 520 flagged |

Three of the five were a district's only gateway losing its disk, so that no copy of the whitelist existed. Two
were outsiders' packets that the gateway refused under its airtime limit for one handheld. The design states
both limits, but the exemptions were added after these failures and have had no independent review. The 12 s
threshold of `outsider_share` is the gateway's own burst allowance. A test shows that disk loss is still a
violation when a peer gateway exists.

The report counts exempt replies by cause, so that an exemption cannot hide a trend: of those 11,283 replies,
98.4% were forwarded. The gateway's drop counters were rejected as evidence because a broken gateway writes them.

Per-neighbor backoff (aa26f57) then came in, and 48 of 480 new schedules were flagged. In the five examined, the
gateway had a backlog and, in four, counted no drop: the reply was admitted but not transmitted within 120 s,
while the gateway sent too little to count as congested. Exempting any retransmission to the same next hop hid one of the
deliberately broken gateways, so `link_backoff` requires one in the second half of the 120 s. With it, none of
the 480 is flagged, but only 93.7% of their 23,046 replies were forwarded. That fall is a cost in the radio layer
that remains to be fixed.

## P3

The arena's size is the node's own claim, so the simulator also walks the node's object graph. In about 60
schedules, relays and gateways grew by at most 902 bytes after boot. The limit of 8 KiB is about 40 queued
announces.

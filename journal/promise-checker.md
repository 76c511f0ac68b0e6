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

## Two planted faults passed

A review planted two faults, and the checker above passed both: gateways that dropped 442 packets for moved handhelds, and
gateways that took an extra megabyte at boot. `moved` excused every reply once the handheld had spoken elsewhere,
`route_down` every reply after any link change, and the heap was compared only with its size after the boot.
`expired`, `outsider_share`, `link_backoff` and `congested` copied the gateway's own limits, so they could not show that a limit
was wrong: 5 of 14 replies refused on an idle channel counted as `outsider_share`. The checker also parsed
acknowledgements, beacons and queue listings, which tied it to one radio protocol.

A reply is now one obligation of the whole district, and only a transmission ends it. Causes come from the scenario (faults, floods,
radio paths over time) and from the medium. All runs below are simulated.

| Attempt | Result |
| --- | --- |
| Excuse a reply whenever the channel is busy | Not built, because it would excuse every drop under load. The gateway must also have counted a loss for each such reply, so its counters can only narrow the excuse. |
| Accept any discard counted after the arrival | The planted drop for a moved handheld passed again, because the old gateway discarded an unrelated packet a minute later. A discard now counts only once the reply is 120 s old. |
| Require a busy channel for any wait | 1 of 60 schedules flagged a reply that waited behind a link with 20% loss. Repeated transmissions now count as congestion too. |
| Judge only the copy at the gateway that last forwarded the handheld's packet | 2 false violations in several hundred schedules, where the handheld appears to have attached elsewhere without sending. |
| End the flood excuse 120 s after the flood | One reply of 384 bytes was refused 141 s after a flood. A gateway sees valid junk only every 19 s at one packet a second, so it needs a long silence to know. The excuse lasts 240 s; it was 600 s. |

In a district of 600 handhelds with `--moves` at 1,000 messages/h (seed 13), gateways that silently dropped 43 distinct
packets for walking handhelds, with all their retries, caused 302 violations. The same run without the fault had none.

The stricter check found one real loss (fault schedule 216): packets that a gateway has accepted are discarded, and not handed on,
when it concedes their handheld to a peer.

For P3, both drivers now walk the node's objects and check absolute sizes. A gateway has 66 KB of buffers and 56 KB of other Python
objects. To find the bytes in use, asking every table would have trusted the node again. The last nonzero byte of each buffer failed:
a gateway with 11 handhelds showed 33 KB, because not every buffer fills from the front. Leaving out runs of zeros gives 15-19 KB for
the busiest gateway in three districts at 2,000 to 4,000 messages/h.

## The excuses covered almost everything

At 4,000 messages/h, `congested` held for 99% of arrivals although no queue was half full, and 108 planted drops gave 3
violations. A busy channel is normal at that load, and any counted loss could explain any reply. A gateway that connected 90 s after
a restart, or forgot remote entries after 10 minutes, gave no violation, because the check saw only replies that arrived.

| Idea | Result |
| --- | --- |
| Infer the queue from the wires: a packet was queued from its arrival to its last transmission | Not built. It needs no hook, but merged proofs, hand-overs and headers make it only a loose lower bound. |
| The radio reports each discard | Not needed. A gateway now never discards a packet before its first transmission, so no discard is excused. |
| The status lists the handhelds with a waiting packet, and the checksums of refused packets | Chosen. It is still the gateway's word, but it now names the packet, and a silent drop contradicts it. |
| Read that list with each status, every 60 s | 43 of 50 planted drops were reported in a district of three gateways at the load of 4,000/h. Drops in the first minute after a restart passed, because the retry came before a status. |
| Read it every 5 s in the simulator | Those are reported too, and 46 of 49 in the busy district on the contention radio. |

Two rules need no arriving reply. Both tunnels must be open 60 s after a restart, and the tables must count at least as many
rows as the gateway has sent packets to outsiders. A first version of the second rule counted roster updates as such packets.

`backbone_down` and `unreachable` used to accept a fault at any time in three or four minutes. They now need one at the moment
of the hand-over, or of the arrival or loss. A hand-over no longer resets a reply's time. `targeted_flood` ends after 60 s of
silence, which the gateway could not meet: only one junk packet in 19 has a valid size, so it waited 110 s. It now counts the malformed
ones as a sign that the flood continues, and waits 55 s. The price is that a sender of valid junk who pauses can take 16 s of idle
airtime every 55 s, and not every 110 s. With these rules, fault schedules 1 to 259 had no violation on the radio of 8669a8f.

## Two leaks that were none

`--seed 741 --field --faults --load 4000` reported two P4 violations at 4,258 s. The trace shows that gateway17, whose uplink had been
down, had relayed gateway18's aggregate proof for handhelds 84 and 600. When 600 asked for it again, gateway17 resent it with the
shares in the other order. The checker compared whole payloads, so it took the proof for a backbone packet. It now compares the shares.

## Two requests for one path

In an overloaded run of seed 7002, two handhelds requested one outsider's path at two gateways within 6 ms. The checker kept one requester for each address, so it expected
one gateway's response for the other's handheld, and reported a drop. The frames show that both gateways transmitted their responses. It now keeps the requester
for each gateway too. With a planted drop of both responses, the earlier checker reported nothing, and this one names the right handheld.

## Stale copies after a pause, and retried alternatives

Once a paused gateway read its socket before closing it, 5 of the 2,000 fault schedules reported a dropped reply. Each was a member's packet that had waited
in the socket for 140 s or more. The gateway cannot tell it from a replay, so it challenges the sender, who answers only for packets under 10 s old.
Another gateway had already transmitted four of them, and the fifth was left to its sender's retry. Before, the checker
never saw such packets, because they were lost unread. It now counts one as `gateway_down` only if the pause lasted 10 s and the gateway did challenge it. An answer makes it pending again.

The independent check had two reports on real processes, for redundant proofs from `command`. A scripted test gives the same reports: the proof that the gateway chose is
retried while it waits, the retry's alternative id replaces the first, and the first's alternatives are then never covered. A transmission now covers the ids of all waiting copies.
The run itself could not be judged again.

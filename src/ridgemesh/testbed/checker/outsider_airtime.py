"""Decides from one gateway's uplink bytes whether outsiders' replies exceed the airtime that P5 promises."""

import math
from collections import defaultdict
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple
from zlib import crc32

from ridgemesh.backbone.packet import BackbonePacket, Context, PacketType
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.testbed.checker.contacts import Reply

AIRTIME_SHARE_MAX = 1 / 3
AIRTIME_BURST_S = 60
UNPROVEN_AIRTIME_MAX_S = 32
BURST_GAP_S = 55
EARLIER_BURST_AIRTIME_MAX_S = 16  # This much of earlier unproven bursts counts toward the current one.
EARLIER_BURST_LIFETIME_S = 900
ACCEPTED_LINK_SHARE = 0.015
ACCEPTED_LINK_BURST_S = 12

_FRAME_OVERHEAD_BYTES = 24
_CONTROL_CONTEXTS = Context.LINK_RTT, Context.LINK_IDENTIFY, Context.LINK_CLOSE


class _LinkArrival(NamedTuple):
    body_checksum: int
    time_s: float
    airtime_s: float
    is_stranger_control: bool


@dataclass(slots=True)
class _Burst:
    latest_arrival_s: float = -math.inf
    unproven_airtime_s: float = 0
    airtimes_s: dict[bytes, float] = field(default_factory=dict)  # By truncated hash of an unproven packet.


class OutsiderAirtime:
    def __init__(self, radio: RadioParameters) -> None:
        self._radio = radio
        self._arrivals: list[tuple[int, float, float]] = []  # Body checksum, time and airtime.
        self._bursts: defaultdict[str, _Burst] = defaultdict(_Burst)  # By handheld.
        self._excess_checksums: set[int] = set()  # Of the packets beyond `UNPROVEN_AIRTIME_MAX_S`.
        self._link_arrivals: defaultdict[str, list[_LinkArrival]] = defaultdict(list)  # On accepted links.

    def record_reply(self, reply: Reply, packet: BackbonePacket) -> None:
        airtime_s = self._radio.get_airtime_s(len(reply.content) + _FRAME_OVERHEAD_BYTES)
        self._arrivals.append((crc32(packet.body), reply.arrived_at_s, airtime_s))
        if reply.is_on_accepted_link:
            is_stranger_control = packet.context in _CONTROL_CONTEXTS and not reply.has_outsider_contact
            self._link_arrivals[reply.handheld].append(
                _LinkArrival(crc32(packet.body), reply.arrived_at_s, airtime_s, is_stranger_control)
            )
        burst = self._bursts[reply.handheld]
        if (gap_s := reply.arrived_at_s - burst.latest_arrival_s) > BURST_GAP_S:
            remainder_max_s = EARLIER_BURST_AIRTIME_MAX_S if gap_s <= EARLIER_BURST_LIFETIME_S else 0
            burst.unproven_airtime_s = min(burst.unproven_airtime_s, remainder_max_s)
        burst.latest_arrival_s = reply.arrived_at_s
        burst.unproven_airtime_s += airtime_s
        burst.airtimes_s[packet.compute_hash()[:ADDRESS_BYTES]] = airtime_s
        if burst.unproven_airtime_s > UNPROVEN_AIRTIME_MAX_S:
            self._excess_checksums.add(crc32(packet.body))

    def record_outbound_packet(self, packet: BackbonePacket) -> None:
        """A proof names its packet in its destination or, on a link, in its body."""
        if packet.packet_type is PacketType.PROOF:
            for burst in self._bursts.values():
                for key in packet.destination, packet.body[:ADDRESS_BYTES]:
                    burst.unproven_airtime_s = max(0, burst.unproven_airtime_s - burst.airtimes_s.pop(key, 0))

    def consume_stranger_control(self, handheld: str, body_checksum: int) -> bool:
        """Return whether the untransmitted packet is a stranger's link control beyond half of the burst.

        It took no airtime, so it counts toward no later packet's limit.
        """
        arrivals, used_s, previous_s = self._link_arrivals[handheld], 0.0, 0.0
        for arrival in arrivals:
            used_s = max(0, used_s - ACCEPTED_LINK_SHARE * (arrival.time_s - previous_s)) + arrival.airtime_s
            previous_s = arrival.time_s
            if arrival.body_checksum == body_checksum:
                arrivals.remove(arrival)
                return arrival.is_stranger_control and used_s > ACCEPTED_LINK_BURST_S / 2
        return False

    def is_limit_exceeded(self, body_checksum: int, refused_checksums: Container[int]) -> bool:
        """Return whether the packet with `body_checksum` exceeded its handheld's or the gateway's airtime."""
        if body_checksum in self._excess_checksums:
            return True
        used_s, previous_s = 0.0, 0.0
        for checksum, time_s, airtime_s in self._arrivals:
            used_s, previous_s = max(0, used_s - AIRTIME_SHARE_MAX * (time_s - previous_s)), time_s
            if checksum == body_checksum and used_s + airtime_s > AIRTIME_BURST_S:
                return True
            if checksum not in refused_checksums:
                used_s += airtime_s
        return False

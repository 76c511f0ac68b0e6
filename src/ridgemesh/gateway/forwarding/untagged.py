"""Decides how much airtime the packets without a member's tag may take.

Each class of packets has a guaranteed share for every handheld, drawn from a pool of the whole gateway.
Beyond that share, possible replies take spare airtime for as long as the radio has any, unless they turn
out to be a flood.
"""

from collections.abc import Callable
from contextlib import suppress
from enum import Enum
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import LinkData, LinkProof, parse_payload
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.gateway.forwarding.flood_detector import FloodDetector
from ridgemesh.gateway.forwarding.limiter import SLOT_BYTES, Limit, RateLimiter
from ridgemesh.gateway.forwarding.retransmissions import FRAME_OVERHEAD_BYTES, is_link_request
from ridgemesh.gateway.forwarding.retries import RetryDetector
from ridgemesh.gateway.peers.attachments import CONGESTED_BACKLOG_BYTES
from ridgemesh.gateway.whitelist.filter import Verdict

# A flood for handhelds without a contact can exhaust only the open pool.
_OPEN_POOL = Limit(b"open", 0.06, 24)
_RESERVED_POOL = Limit(b"reserved", 0.15, 90)
# The next two hops of a packet keep the gateway from transmitting for twice as long again.
_SPARE_POOL = Limit(b"spare", 1 / 3, 60)
# Members' routine messages stop at half of this, so they leave room for outsiders' replies.
_SPARE_BACKLOG_BYTES_MAX = 2 * CONGESTED_BACKLOG_BYTES
_POOL_COUNT = 3
_SLOT_COUNT = 17

_LINK_ACCEPT_BYTES = 116


class _Share(NamedTuple):
    limit: Limit  # For each handheld.
    pool: Limit


class TrafficClass(Enum):
    """A contact is a message or link request that the handheld sent to an outsider within 30 minutes."""

    DATA = _Share(Limit(b"data", 0.02, 8), _OPEN_POOL)  # Also link requests.
    DATA_AFTER_CONTACT = _Share(Limit(b"data", 0.02, 12), _RESERVED_POOL)
    ACCEPTED_LINK = _Share(Limit(b"link", 0.015, 12), _OPEN_POOL)
    ACCEPTED_LINK_AFTER_CONTACT = _Share(Limit(b"link", 0.015, 12), _RESERVED_POOL)
    REQUESTED = _Share(Limit(b"reply", 0.03, 20), _RESERVED_POOL)  # An opened link, or a repeated proof.


class UntaggedAirtime:
    STATE_BYTES = _SLOT_COUNT * SLOT_BYTES + FloodDetector.STATE_BYTES

    def __init__(self, arena: Arena, parameters: RadioParameters) -> None:
        self._parameters = parameters
        self._pools = RateLimiter(arena, "airtime_pools", _POOL_COUNT)
        self.limits = RateLimiter(arena, "airtime_limits", _SLOT_COUNT - _POOL_COUNT)
        self._flood_detector = FloodDetector(arena)
        self.retries = RetryDetector(self.limits)

    def admit_packet(
        self,
        packet: Packet,
        traffic_class: TrafficClass,
        queued_bytes: int,
        send_packet: Callable[[], Verdict],
        now_s: float,
    ) -> Verdict:
        """Call `send_packet` if there is airtime for `packet`, and charge it if the radio takes it."""
        (limit, pool), key = traffic_class.value, packet.destination.to_bytes(2)
        cost_s = self._compute_cost_s(packet)
        may_use_spare = pool is _RESERVED_POOL and not self._flood_detector.record_arrival(
            _compute_flow_id(packet.destination, traffic_class), cost_s, now_s
        )
        if not self._has_guaranteed_share(limit, pool, key, cost_s, now_s):
            pool = _SPARE_POOL
            if queued_bytes > _SPARE_BACKLOG_BYTES_MAX or not (
                may_use_spare and self._pools.has_allowance(pool, b"", cost_s, now_s)
            ):
                return Verdict.RATE_LIMITED
        if pool is _OPEN_POOL and queued_bytes > CONGESTED_BACKLOG_BYTES:
            return Verdict.RADIO_UNAVAILABLE
        verdict = send_packet()
        if verdict is Verdict.ADMITTED:
            self._pools.charge_cost(pool, b"", cost_s, now_s)
            if pool is not _SPARE_POOL:
                self.limits.charge_cost(limit, key, cost_s, now_s)
        return verdict

    def record_malformed_packet(self, handheld: int, now_s: float) -> None:
        """Note that a flood continues. Few of its packets have a valid size, and those have long gaps."""
        self._flood_detector.record_arrival(
            _compute_flow_id(handheld, TrafficClass.DATA_AFTER_CONTACT), 0, now_s
        )

    def observe_outbound_packet(self, packet: Packet) -> None:
        """Restore the spare airtime of a handheld that answers what it has received."""
        self.retries.observe_outbound_packet(packet)
        for traffic_class in _list_answered_classes(packet):
            self._flood_detector.record_proof(_compute_flow_id(packet.source, traffic_class))

    def _compute_cost_s(self, packet: Packet) -> float:
        cost_s = self._parameters.get_airtime_s(len(packet.payload) + FRAME_OVERHEAD_BYTES)
        if is_link_request(packet):  # Even a forged request is answered.
            cost_s += self._parameters.get_airtime_s(_LINK_ACCEPT_BYTES + FRAME_OVERHEAD_BYTES)
        return cost_s

    def _has_guaranteed_share(
        self, limit: Limit, pool: Limit, key: bytes, cost_s: float, now_s: float
    ) -> bool:
        if not self.limits.has_allowance(limit, key, cost_s, now_s):
            return False
        # Half of each pool is only for handhelds with no recent use, so flooded ones cannot starve them.
        is_idle = self.limits.has_allowance(limit, key, limit.burst_s, now_s)
        return self._pools.has_allowance(pool, b"", cost_s + (0 if is_idle else pool.burst_s / 2), now_s)


def _compute_flow_id(handheld: int, traffic_class: TrafficClass) -> int:
    """Return 16 bits; a short address has 13."""
    return handheld * len(TrafficClass) + list(TrafficClass).index(traffic_class)


def _list_answered_classes(packet: Packet) -> list[TrafficClass]:
    with suppress(MalformedPacketError):
        if packet.kind is PacketKind.LINK and isinstance(parse_payload(packet), LinkData | LinkProof):
            return [TrafficClass.ACCEPTED_LINK_AFTER_CONTACT, TrafficClass.REQUESTED]
    return [TrafficClass.DATA_AFTER_CONTACT] if packet.kind is PacketKind.OUTSIDER_PROOF else []

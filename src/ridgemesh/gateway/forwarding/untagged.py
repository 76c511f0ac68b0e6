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
from ridgemesh.gateway.ports import RadioPort
from ridgemesh.gateway.whitelist.filter import Verdict
from ridgemesh.gateway.whitelist.tables import Whitelist

# A flood for handhelds without a contact can exhaust only the open pool.
_OPEN_POOL = Limit(b"open", 0.06, 24)
_RESERVED_POOL = Limit(b"reserved", 0.15, 90)
# The next two hops of a packet keep the gateway from transmitting for twice as long again.
_SPARE_POOL = Limit(b"spare", 1 / 3, 60)
# Of outsiders' own packets. The radio needs over two minutes for these, and members' packets queue behind.
_SPARE_BACKLOG_BYTES_MAX = 3 * CONGESTED_BACKLOG_BYTES
# Each stranger's message can cause a path response, so strangers wait while those exceed this limit.
_LOOKUP_LIMIT = Limit(b"lookup", 0.02, 8)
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

    def __init__(self, arena: Arena, parameters: RadioParameters, whitelist: Whitelist) -> None:
        self._whitelist = whitelist
        self._parameters = parameters
        self._pools = RateLimiter(arena, "airtime_pools", _POOL_COUNT)
        self.limits = RateLimiter(arena, "airtime_limits", _SLOT_COUNT - _POOL_COUNT)
        self._flood_detector = FloodDetector(arena)
        self.retries = RetryDetector(self.limits)
        # No proof closes these windows, because the next could open in time for a reply's next attempt.
        self._contact_retries = RetryDetector(self.limits, b"contact")

    def admit_packet(
        self,
        packet: Packet,
        traffic_class: TrafficClass,
        radio: RadioPort,
        send_packet: Callable[[], Verdict],
        now_s: float,
    ) -> Verdict:
        """Call `send_packet` if there is airtime for `packet`, and charge it if the radio takes it."""
        (limit, pool), key = traffic_class.value, packet.destination.to_bytes(2)
        cost_s = self._compute_cost_s(packet)
        if traffic_class is TrafficClass.DATA and not self.limits.has_allowance(_LOOKUP_LIMIT, key, 0, now_s):
            return Verdict.RATE_LIMITED
        may_use_spare = pool is _RESERVED_POOL and not self._flood_detector.record_arrival(
            _compute_flow_id(packet.destination, traffic_class), cost_s, now_s
        )
        if not self._has_guaranteed_share(limit, pool, key, cost_s, now_s):
            pool = _SPARE_POOL
            if radio.queued_outsider_bytes > _SPARE_BACKLOG_BYTES_MAX or not (
                may_use_spare and self._pools.has_allowance(pool, b"", cost_s, now_s)
            ):
                return Verdict.RATE_LIMITED
        if pool is _OPEN_POOL and radio.queued_bytes > CONGESTED_BACKLOG_BYTES:
            return Verdict.RADIO_UNAVAILABLE
        verdict = send_packet()
        if verdict is Verdict.ADMITTED:
            self._pools.charge_cost(pool, b"", cost_s, now_s)
            if pool is not _SPARE_POOL:
                self.limits.charge_cost(limit, key, cost_s, now_s)
        return verdict

    def has_surplus(self, packet: Packet, traffic_class: TrafficClass, now_s: float) -> bool:
        """Return whether `packet` leaves half of its handheld's burst for packets that matter more."""
        limit, key = traffic_class.value.limit, packet.destination.to_bytes(2)
        return self.limits.has_allowance(limit, key, self._compute_cost_s(packet) + limit.burst_s / 2, now_s)

    def has_retry_allowance(self, packet: Packet, now_s: float) -> bool:
        """Return whether a stranger's suspected retry leaves enough of the burst for another message.

        Short texts have only a few sizes, so one of them passes whenever it leaves quota for one more.
        """
        limit, cost_s = TrafficClass.DATA.value.limit, self._compute_cost_s(packet)
        reserve_s = cost_s if cost_s <= limit.burst_s / 4 else limit.burst_s / 2
        return self.limits.has_allowance(limit, packet.destination.to_bytes(2), cost_s + reserve_s, now_s)

    def is_surplus_retry(self, packet: Packet, body_bytes: int, radio: RadioPort, now_s: float) -> bool:
        """Record a contact's `packet`. Return whether it is a suspected retry beyond the guaranteed share.

        Five copies of each reply would saturate a long route, and the delay would cause further retries.
        """
        traffic_class, handheld = TrafficClass.DATA_AFTER_CONTACT, packet.destination
        is_retry = self._contact_retries.is_retry(
            handheld, body_bytes, now_s, radio.queued_outsider_bytes > 0
        )
        self._contact_retries.record_packet(handheld, body_bytes, now_s)
        cost_s = self._compute_cost_s(packet)
        return (
            is_retry
            and self._flood_detector.has_unproven_airtime(_compute_flow_id(handheld, traffic_class))
            and not self._has_guaranteed_share(*traffic_class.value, handheld.to_bytes(2), cost_s, now_s)
            and self._contact_retries.acquire_drop(handheld, body_bytes, now_s)
        )

    def record_path_response(self, packet: Packet, now_s: float) -> None:
        """Charge a response that a recent packet from the backbone may have caused."""
        key = packet.destination.to_bytes(2)
        if self.limits.get_used_s(TrafficClass.DATA.value.limit, key, now_s):
            self.limits.charge_cost(_LOOKUP_LIMIT, key, self._compute_cost_s(packet), now_s)

    def record_malformed_packet(self, handheld: int, now_s: float) -> None:
        """Note that a flood continues. Few of its packets have a valid size, and those have long gaps."""
        self._flood_detector.record_arrival(
            _compute_flow_id(handheld, TrafficClass.DATA_AFTER_CONTACT), 0, now_s, is_malformed=True
        )

    def observe_outbound_packet(self, packet: Packet) -> None:
        """Restore the spare airtime of a handheld that answers what it has received."""
        self.retries.observe_outbound_packet(packet)
        for traffic_class in _list_answered_classes(packet, self._whitelist):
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


def _list_answered_classes(packet: Packet, whitelist: Whitelist) -> list[TrafficClass]:
    with suppress(MalformedPacketError):
        if packet.kind is PacketKind.LINK and isinstance(
            payload := parse_payload(packet), LinkData | LinkProof
        ):
            classes = [TrafficClass.ACCEPTED_LINK_AFTER_CONTACT, TrafficClass.REQUESTED]
            link = whitelist.find_link(payload.link_prefix, packet.source)
            if isinstance(payload, LinkProof) and link and not link[1].is_initiator:
                classes.append(TrafficClass.DATA_AFTER_CONTACT)  # This link's request was not spam.
            return classes
    return [TrafficClass.DATA_AFTER_CONTACT] if packet.kind is PacketKind.OUTSIDER_PROOF else []

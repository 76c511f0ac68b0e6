"""Bounds the airtime that the link layer spends on retransmitting unauthenticated packets."""

from collections.abc import Callable

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import InboundLinkRequest, parse_payload
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.gateway.forwarding.limiter import Limit, RateLimiter
from ridgemesh.radio.fragments import split_fragment

FRAME_OVERHEAD_BYTES = 16

_TRANSMISSION_LIMIT = Limit(b"transmitted", 0.03, 10)


def is_link_request(packet: Packet) -> bool:
    return packet.kind is PacketKind.LINK and isinstance(parse_payload(packet), InboundLinkRequest)


def _is_unauthenticated(packet: Packet) -> bool:
    if packet.source != UPLINK_ADDRESS:
        return False
    try:
        kind = split_fragment(packet)[0] if packet.kind is PacketKind.FRAGMENT else packet.kind
        return kind is PacketKind.OUTSIDER_DATA or is_link_request(packet)
    except MalformedPacketError:  # A gateway also forwards packets from the radio without parsing them.
        return True


class RetransmissionLimiter:
    """Admission pays for one transmission, but a handheld that does not acknowledge would cause ten.

    An attempt `is_exempt` if it precedes the route, or is one of the first few to a working relay.
    """

    def __init__(
        self,
        limiter: RateLimiter,
        parameters: RadioParameters,
        stop_retries: Callable[[Packet], None],
        is_exempt: Callable[[Packet], bool],
    ) -> None:
        self._limiter = limiter
        self._parameters = parameters
        self._stop_retries = stop_retries
        self._is_exempt = is_exempt

    def observe_sent_packets(self, packets: list[Packet], now_s: float) -> None:
        """Charge the `packets` of an outgoing frame, and stop the retries that would not fit."""
        for packet in filter(_is_unauthenticated, packets):
            if self._is_exempt(packet):
                continue
            key = packet.destination.to_bytes(2)
            cost_s = self._parameters.get_airtime_s(len(packet.payload) + FRAME_OVERHEAD_BYTES)
            self._limiter.charge_cost(_TRANSMISSION_LIMIT, key, cost_s, now_s)
            if not self._limiter.has_allowance(_TRANSMISSION_LIMIT, key, cost_s, now_s):
                self._stop_retries(packet)

    def observe_outbound_packet(self, packet: Packet) -> None:
        """Restore the allowance of a handheld that proves a message: what it received was valid."""
        if packet.kind is PacketKind.OUTSIDER_PROOF:
            self._limiter.reset_allowance(_TRANSMISSION_LIMIT, packet.source.to_bytes(2))

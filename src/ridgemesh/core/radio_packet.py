"""The unit that the radio network carries between short addresses."""

from enum import IntEnum
from typing import NamedTuple

UPLINK_ADDRESS = 0  # As a destination, the nearest gateway; as a source, the gateway or its backbone.
NEARBY_ADDRESS = 0x1FFE  # As a destination, every handheld in range of the sender.
PAYLOAD_BYTES_MAX = 560  # Holds the largest packet of an outsider; the network fragments long payloads.
PROBE_BYTES_MAX = 2  # A gateway's own requests for an announce or a health report. No reply is that short.
RETRY_TIMEOUT_S = 180.0  # The radio network repairs nearly every loss by itself within this time.


class PacketKind(IntEnum):
    """Selects the payload format. A kind above `HEALTH` is rare, and costs one more byte in a frame."""

    ATTACH = 0  # Routing: short addresses that are reachable through the source.
    FRAGMENT = 1  # Part of a longer packet; never passed to the layer above.
    MESSAGE = 2  # Member envelope.
    PROOF = 3  # Member's signed proof.
    GATEWAY_CONTROL = 4  # Between handheld and gateway: announces, path requests, refusals.
    OUTSIDER_DATA = 5  # Opportunistic LXMF packet.
    OUTSIDER_PROOF = 6  # Proof of such a packet.
    LINK = 7  # Reticulum link request or link traffic.
    ROUTING = 8  # A relay's report to its root; never passed to the layer above.
    GROUP = 9  # Signed group message. Every handheld in range reads a downward one.
    HEALTH = 10  # A relay's report for the coordinators.
    PLAN = 12  # A relay's survey, or its share of the plan of cells.
    BUNDLE = 13  # A whole envelope or proof that other nodes store and carry.
    CUSTODY = 14  # A holder's answer to a bundle.
    CERTIFICATE = 15  # A member's certificate, a page of the authority's statement, or a request for one.


CUSTODY_KINDS = PacketKind.BUNDLE, PacketKind.CUSTODY
_OUTSIDER_KINDS = (
    PacketKind.FRAGMENT,
    PacketKind.GATEWAY_CONTROL,
    PacketKind.OUTSIDER_DATA,
    PacketKind.OUTSIDER_PROOF,
    PacketKind.LINK,
)


def is_for_outsider(kind: int, destination: int) -> bool:
    """Return whether a packet is part of a handheld's traffic to outsiders, which includes its announce."""
    return destination == UPLINK_ADDRESS and kind in _OUTSIDER_KINDS


class Packet(NamedTuple):
    """A packet that `is_bulk` has the lowest priority, and any relay may drop it. No emergency is bulk."""

    kind: PacketKind
    source: int
    destination: int
    payload: bytes
    is_emergency: bool = False
    is_bulk: bool = False

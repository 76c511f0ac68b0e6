"""The class of a packet's payload. No other part of queuing or routing reads an outsider's payload.

Frames have no bits for these classes, so every node derives them from the kind and the first payload bytes.
"""

from contextlib import suppress
from enum import Enum, auto
from typing import NamedTuple

from ridgemesh.backbone.packet import Context
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.payloads import LinkData, parse_payload
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.radio.fragments import get_whole_kind, split_fragment

_CLOSE_REQUEST_PREFIX = b"\2\0\0\0"  # The type of a refusal, its reason and its retry time.
_PATH_REQUEST_BYTES = 1 + ADDRESS_BYTES


class PayloadClass(Enum):
    """A fragment has the class of its packet."""

    OTHER = auto()
    LOOKUP = auto()  # A path request or a path response.
    LINK = auto()  # Anything on a Reticulum link.
    CLOSE_REQUEST = auto()  # A refusal for a full table without a retry time, which closes a link.
    OUTSIDER_DATA = auto()


class OrderKey(NamedTuple):
    """No packet may overtake a queued one of the same `flow` that `is_prerequisite`."""

    flow: bytes
    is_prerequisite: bool


def is_forwarded_bundle(packet: Packet) -> bool:
    """Return whether `packet` is a whole bundle whose source field names another member than its sender."""
    return packet.kind is PacketKind.BUNDLE and int.from_bytes(packet.payload[1:3]) != packet.source


def get_payload_class(packet: Packet) -> PayloadClass:
    match get_whole_kind(packet):
        case PacketKind.LINK:
            return PayloadClass.LINK
        case PacketKind.OUTSIDER_DATA:
            return PayloadClass.OUTSIDER_DATA
        case PacketKind.GATEWAY_CONTROL if packet.source == UPLINK_ADDRESS:
            if len(packet.payload) > _PATH_REQUEST_BYTES:  # A refusal and an announce request are shorter.
                return PayloadClass.LOOKUP
            if packet.payload.startswith(_CLOSE_REQUEST_PREFIX):
                return PayloadClass.CLOSE_REQUEST
        case PacketKind.GATEWAY_CONTROL if len(packet.payload) == _PATH_REQUEST_BYTES:
            return PayloadClass.LOOKUP
    return PayloadClass.OTHER


def is_lookup_part(packet: Packet) -> bool:
    return get_payload_class(packet) is PayloadClass.LOOKUP


def is_outsider_content(packet: Packet) -> bool:
    return get_payload_class(packet) in (PayloadClass.OUTSIDER_DATA, PayloadClass.LINK)


def find_order_key(packet: Packet) -> OrderKey | None:
    """A stock client ignores a link's content until it has the link's round-trip packet.

    Of a fragmented packet, only the first fragment has a key.
    """
    with suppress(MalformedPacketError):
        if packet.kind is PacketKind.FRAGMENT and not (fragment := split_fragment(packet)).fragment_index:
            packet = packet._replace(kind=fragment.kind, payload=fragment.data)
        if packet.kind is PacketKind.LINK:
            match parse_payload(packet):
                case LinkData(prefix, Context.LINK_RTT | Context.NONE | Context.LINK_IDENTIFY as context):
                    return OrderKey(prefix, context == Context.LINK_RTT)
    return None

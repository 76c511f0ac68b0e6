"""Conversion between frame bytes and their items. docs/radio-protocol.md gives the layout."""

from collections import Counter
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.wire.access_items import Request, parse_request
from ridgemesh.radio.wire.location import Location, encode_located_address, parse_located_address
from ridgemesh.radio.wire.routing_items import Advertisement, Beacon, parse_advertisement, parse_beacon

HEADER_BYTES = 2
TAG_BYTES = 4
FRAME_OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES
SEQUENCE_MODULUS = 8
CONTROL_HEADER_BYTES = 2
SHORT_CONTROL_HEADER_BYTES = 1
SHORT_CONTROL_BYTES_MAX = 15
ACK_BYTES = 2
ACK_COUNT_MAX = 16
ITEM_PAYLOAD_BYTES_MAX = 127
ITEM_HEADER_BYTES_MAX = 13
SENDER_ITEM_BYTES_MAX = 20  # A request, or the advertisement of the deepest relay.
PACKET_OVERHEAD_BYTES_MAX = FRAME_OVERHEAD_BYTES + SENDER_ITEM_BYTES_MAX + ITEM_HEADER_BYTES_MAX

_ACK_ITEM = 0xE
_CONTROL_ITEM = 0xF
_EMERGENCY_FLAG = 0x08
_NEXT_HOP_FLAG = 0x04
_DESTINATION_FLAG = 0x80
_DOWN_FROM_UPLINK, _UP_FROM_SENDER, _DOWN_FROM_SOURCE, _UP_FROM_SOURCE = range(4)
_PACKET_KINDS = {kind.value: kind for kind in PacketKind}
_BYTE_CLASSES: dict[int, str] = {
    PacketKind.ATTACH: "control",
    PacketKind.ROUTING: "control",
    PacketKind.GATEWAY_CONTROL: "control",
    PacketKind.HEALTH: "control",
    PacketKind.PROOF: "proof",
    PacketKind.OUTSIDER_PROOF: "proof",
}


class ControlType(IntEnum):
    """Items that concern only the nodes in range. Values have 4 bits; unknown ones are skipped."""

    BEACON = 0
    SOLICITATION = 1
    REQUEST = 2  # In every frame of a handheld.
    ADVERTISEMENT = 3  # In every frame of a relay.
    DEMANDS = 4  # Marks a relay's scheduled frame for its parent.
    UPDATE = 5  # Alone in its frame, which has its own tag.
    GRANTS = 6
    PROOF_NOTICES = 7


# These have item types of their own, in which the length of a short body shares the first byte.
_SHORT_ITEMS = {ControlType.REQUEST: 0xB, ControlType.ADVERTISEMENT: 0xC, ControlType.DEMANDS: 0xD}
_SHORT_CONTROL_TYPES = {item_type: control_type.value for control_type, item_type in _SHORT_ITEMS.items()}


class Hop(NamedTuple):
    """A packet on one link. Upward is toward the root of the routing tree.

    Between relays, `location` is that of an upward packet's source or a downward packet's destination.
    """

    packet: Packet
    next_hop: int
    is_upward: bool
    location: Location | None = None


class Frame(NamedTuple):
    sender: int
    sequence: int
    controls: dict[int, bytes]
    acks: list[bytes]
    hops: list[Hop]
    frame_id: bytes
    request: Request | None
    advertisement: Advertisement | None
    beacon: Beacon | None


def get_frame_id(data: bytes) -> bytes:
    """Return the bytes that acknowledge the frame `data`."""
    return data[-ACK_BYTES:]


def encode_header(sender: int, sequence: int) -> bytes:
    return (sender * SEQUENCE_MODULUS + sequence).to_bytes(HEADER_BYTES)


def encode_control(control_type: ControlType, body: bytes) -> bytes:
    if control_type in _SHORT_ITEMS and len(body) <= SHORT_CONTROL_BYTES_MAX:
        return bytes((_SHORT_ITEMS[control_type] << 4 | len(body),)) + body
    return bytes((_CONTROL_ITEM << 4 | control_type, len(body))) + body


def encode_acks(acks: Sequence[bytes]) -> bytes:
    assert 1 <= len(acks) <= ACK_COUNT_MAX
    return bytes((_ACK_ITEM << 4 | len(acks) - 1,)) + b"".join(acks)


def encode_hop(hop: Hop, sender: int, previous_next_hop: int | None) -> bytes:
    """Encode `hop`, omitting each address that the frame's `sender` or the previous hop implies."""
    packet = hop.packet
    flags = packet.kind << 4 | _EMERGENCY_FLAG * packet.is_emergency
    length = len(packet.payload)
    assert length <= ITEM_PAYLOAD_BYTES_MAX
    addresses = b""
    if hop.next_hop != previous_next_hop:
        flags |= _NEXT_HOP_FLAG
        addresses += hop.next_hop.to_bytes(2)
    if packet.source == (sender if hop.is_upward else UPLINK_ADDRESS):
        flags |= _UP_FROM_SENDER if hop.is_upward else _DOWN_FROM_UPLINK
    else:
        flags |= _UP_FROM_SOURCE if hop.is_upward else _DOWN_FROM_SOURCE
        addresses += encode_located_address(packet.source, hop.location if hop.is_upward else None, sender)
    if packet.destination != hop.next_hop:
        length |= _DESTINATION_FLAG
        location = None if hop.is_upward else hop.location
        addresses += encode_located_address(packet.destination, location, hop.next_hop)
    return bytes((flags, length)) + addresses + packet.payload


@cache_in_simulation(64)
def parse_frame(data: bytes) -> Frame:
    """Parse a whole frame, tag included, without authenticating it."""
    end = len(data) - TAG_BYTES
    if end < HEADER_BYTES:
        raise MalformedPacketError(f"frame has {len(data)} bytes, fewer than {FRAME_OVERHEAD_BYTES}")
    sender, sequence = divmod(data[0] << 8 | data[1], SEQUENCE_MODULUS)
    controls: dict[int, bytes] = {}
    acks: list[bytes] = []
    hops: list[Hop] = []
    request = next_hop = None
    offset = HEADER_BYTES
    while offset < end:
        item_type, argument = divmod(data[offset], 16)
        if item_type == _ACK_ITEM:
            start, offset = offset + 1, offset + 1 + (argument + 1) * ACK_BYTES
            acks.extend([data[index : index + ACK_BYTES] for index in range(start, offset, ACK_BYTES)])
        elif item_type == _CONTROL_ITEM:
            start, offset = offset + 2, offset + 2 + data[offset + 1]
            controls[argument] = data[start:offset]
        elif item_type in _SHORT_CONTROL_TYPES:
            start, offset = offset + 1, offset + 1 + argument
            controls[_SHORT_CONTROL_TYPES[item_type]] = data[start:offset]
            if item_type == _SHORT_ITEMS[ControlType.REQUEST]:
                request = parse_request(data[start:offset])
                next_hop = request.location.relay
        else:
            hop, offset = _parse_hop(data, offset, sender, next_hop)
            hops.append(hop)
            next_hop = hop.next_hop
    if offset != end:
        raise MalformedPacketError(f"last item ends at byte {offset}, but the tag starts at byte {end}")
    advertisement = beacon = None
    if ControlType.ADVERTISEMENT in controls:
        advertisement = parse_advertisement(controls[ControlType.ADVERTISEMENT])
        if ControlType.BEACON in controls:
            beacon = parse_beacon(controls[ControlType.BEACON])
    return Frame(sender, sequence, controls, acks, hops, get_frame_id(data), request, advertisement, beacon)


def _parse_hop(data: bytes, offset: int, sender: int, next_hop: int | None) -> tuple[Hop, int]:
    """Return the hop at `offset`, and the offset after it. `next_hop` applies if the hop names none."""
    flags, length = data[offset], data[offset + 1]
    offset += 2
    kind = _PACKET_KINDS.get(flags >> 4)
    if kind is None:
        raise MalformedPacketError(f"unknown packet kind {flags >> 4}")
    if flags & _NEXT_HOP_FLAG:
        next_hop = int.from_bytes(data[offset : offset + 2])
        offset += 2
    elif next_hop is None:
        raise MalformedPacketError("first packet of the frame names no next hop")
    source_mode = flags & 3
    is_upward = source_mode in (_UP_FROM_SENDER, _UP_FROM_SOURCE)
    source, destination = sender if is_upward else UPLINK_ADDRESS, next_hop
    source_location = destination_location = None
    if source_mode >= _DOWN_FROM_SOURCE:
        source, source_location, offset = parse_located_address(data, offset, sender)
    if length & _DESTINATION_FLAG:
        destination, destination_location, offset = parse_located_address(data, offset, next_hop)
    end = offset + (length & ITEM_PAYLOAD_BYTES_MAX)
    packet = Packet(kind, source, destination, data[offset:end], bool(flags & _EMERGENCY_FLAG))
    return Hop(packet, next_hop, is_upward, source_location if is_upward else destination_location), end


def extract_packets(frame: bytes) -> list[Packet]:
    return [hop.packet for hop in parse_frame(frame).hops]


def classify_packet(packet: Packet) -> str:
    """Return the class of the packet's bytes: payload, proof or control."""
    kind = packet.payload[0] if packet.kind is PacketKind.FRAGMENT and packet.payload else packet.kind
    return _BYTE_CLASSES.get(kind, "payload")


def measure_frame(frame: bytes) -> dict[str, int]:
    """Return the frame's byte count by class: payload, proof, header and control."""
    parsed = parse_frame(frame)
    sizes = Counter(payload=0, proof=0)
    sizes["control"] = len(parsed.acks) * ACK_BYTES + sum(map(len, parsed.controls.values()))
    for packet, *_ in parsed.hops:
        sizes[classify_packet(packet)] += len(packet.payload)
    sizes["header"] = len(frame) - sizes.total()
    return dict(sizes)

"""Conversion between frame bytes and their fields. docs/internals/radio-protocol.md gives the layout."""

import struct
from collections import Counter
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.radio.wire.addresses import ADDRESS_MASK, encode_compact_address, parse_compact_address
from ridgemesh.radio.wire.cell_headers import (
    GRANT_BYTES,
    CellHeader,
    HeaderType,
    PollHeader,
    RelayHeader,
    ResponseHeader,
    SlotAccess,
    SlotHeader,
    UnsolicitedHeader,
    create_slot_id,
    encode_relay_header,
    encode_slot_header,
    parse_relay_header,
    parse_slot_header,
)
from ridgemesh.radio.wire.routing_items import (
    ADVERTISEMENT_BYTES,
    Advertisement,
    Beacon,
    Solicitation,
    encode_advertisement,
    encode_beacon,
    parse_advertisement,
    parse_beacon,
    parse_solicitation,
)

TAG_BYTES = 4
FRAME_OVERHEAD_BYTES = 9  # The header and tag of a relay's frame, with one-byte addresses.
SEQUENCE_MODULUS = 8
UNKNOWN_SEQUENCE = -1  # Of a sender whose frames reach each neighbor only at some times.
ATTEMPT_ID_COUNT = 4
ACK_BYTES = 2
CONFIRMATION_REQUEST = bytes(
    ACK_BYTES
)  # Among a relay's acks, it asks its handhelds to acknowledge the frame.
ITEM_PAYLOAD_BYTES_MAX = 127
ITEM_HEADER_BYTES_MAX = 8
PACKET_OVERHEAD_BYTES_MAX = FRAME_OVERHEAD_BYTES + 4 + ITEM_HEADER_BYTES_MAX

# The first byte of a frame.
_HANDHELD_FRAME = 0x80
_RELAY_FRAME = 0x40
_LENGTHS_FLAG = 0x20  # Each packet has a length. Otherwise the only packet ends at the tag.
_RETRY_FLAG = 0x40  # In a handheld's frame.
_TO_CELL, _UPWARD, _DOWNWARD = 0x00, 0x08, 0x10  # In a relay's frame.
_DIRECTION_MASK = 0x18
_SCHEDULED_FRAME = _RELAY_FRAME | _DIRECTION_MASK  # Any frame of scheduled cells, with its `HeaderType`.
_HEADER_TYPE_MASK = 0x07
# The first byte of an item.
_FEEDBACK_ITEM = 0xC0  # With counts of acknowledgements and indications. If both are 0, a beacon follows.
_FEEDBACK_COUNT_MAX = 7
_ADMISSION_STEPS_PER_LEVEL = 16  # A body of one byte is that level, and not a beacon.
_EMERGENCY_FLAG = 0x08
_RELAY_FLAG = 0x04
# The first payload byte of an item with the code FRAGMENT: these flags, and the kind of the whole packet.
_WHOLE_FLAG = 0x80  # The packet is not fragmented, and its payload follows.
_BULK_FLAG = 0x40
_KIND_MASK = 0x3F
# A packet's peer is the destination of an upward packet, and the source of a downward one.
_PROOF_WITHOUT_PEER = 11
_CODES_WITH_PEER = PacketKind.MESSAGE, PacketKind.PROOF, PacketKind.FRAGMENT
_KINDS = {kind.value: kind for kind in PacketKind}
_KINDS_BY_CODE = _KINDS | {_PROOF_WITHOUT_PEER: PacketKind.PROOF}
_BYTE_CLASSES: dict[int, str] = {
    PacketKind.ATTACH: "control",
    PacketKind.ROUTING: "control",
    PacketKind.GATEWAY_CONTROL: "control",
    PacketKind.HEALTH: "control",
    PacketKind.PLAN: "control",
    PacketKind.CUSTODY: "control",
    PacketKind.CERTIFICATE: "control",
    PacketKind.PROOF: "proof",
    PacketKind.OUTSIDER_PROOF: "proof",
}


class StandaloneType(IntEnum):
    """Frames with one body, which need no mesh time. The values are bits of the first byte."""

    SOLICITATION = 0x00
    UPDATE = 0x20  # The frame has its own tag.


class Hop(NamedTuple):
    """A packet on one link. Upward is toward the root of the routing tree.

    `relay` is that of an upward packet's source, or of a downward packet's destination. `attempt_id`
    tells a sender's new attempt from a retransmission of the previous one.
    """

    packet: Packet
    next_hop: int
    is_upward: bool
    relay: int = 0
    attempt_id: int = 0


class Frame(NamedTuple):
    """All `hops` have one next hop, except in a relay's frame to handhelds of its own cell."""

    sender: int
    hops: Sequence[Hop] = ()
    acks: Sequence[bytes] = ()
    indications: bytes = b""
    is_retry: bool = False  # Only from a handheld.
    advertisement: Advertisement | None = None  # This and the next only from a relay.
    sequence: int = 0
    beacon: Beacon | None = None
    solicitation: Solicitation | None = None
    update: bytes | None = None
    frame_id: bytes = b""
    header: RelayHeader | SlotHeader | None = None  # Only in scheduled cells.
    admission_level: float = 0.0  # From a relay whose channel is saturated.

    @property
    def is_for_nearby(self) -> bool:
        """Whether this is a handheld's broadcast to the handhelds in range."""
        return self.advertisement is None and bool(self.hops) and self.hops[0].next_hop == NEARBY_ADDRESS


def get_frame_id(data: bytes) -> bytes:
    """Return the bytes that acknowledge the frame `data`."""
    return data[-ACK_BYTES:]


def is_update_frame(data: bytes) -> bool:
    """Return whether this node's own frame `data` is an UPDATE."""
    return data[0] & (_HANDHELD_FRAME | _RELAY_FRAME | StandaloneType.UPDATE) == StandaloneType.UPDATE


def get_standalone_sender(data: bytes) -> int:
    return int.from_bytes(data[:2]) & ADDRESS_MASK


def get_update_target(data: bytes) -> int:
    """Return the node that the standalone frame `data` is for, or 0 for all."""
    return int.from_bytes(data[2:4])


def is_scheduled_frame(data: bytes) -> bool:
    """Return whether `data` starts like a frame of scheduled cells."""
    return bool(data) and data[0] & (_HANDHELD_FRAME | _SCHEDULED_FRAME) == _SCHEDULED_FRAME


def encode_standalone_frame(frame_type: StandaloneType, sender: int, body: bytes) -> bytes:
    """Return the frame without its tag."""
    return (frame_type << 8 | sender).to_bytes(2) + body


def encode_frame(frame: Frame) -> bytes:
    """Return a handheld's or relay's `frame` without its tag."""
    hops = frame.hops
    flags = _LENGTHS_FLAG * (len(hops) > 1)
    next_hop = encode_compact_address(hops[0].next_hop if hops else 0)
    if frame.header is not None:
        header_type, fields = _encode_scheduled_header(frame, frame.header)
        parts = [(_SCHEDULED_FRAME | flags | header_type).to_bytes(), fields]
    elif frame.advertisement is None:
        flags |= _HANDHELD_FRAME | _RETRY_FLAG * frame.is_retry
        parts = [(flags << 8 | frame.sender).to_bytes(2), next_hop]
    else:
        if all(hop.next_hop == hop.packet.destination and not hop.is_upward for hop in hops):
            direction, next_hop = _TO_CELL, b""
        else:
            direction = _UPWARD if hops[0].is_upward else _DOWNWARD
        parts = [
            (_RELAY_FRAME | flags | direction | frame.sequence).to_bytes(),
            encode_compact_address(frame.sender),
            encode_advertisement(frame.advertisement),
            next_hop,
        ]
    if frame.beacon:
        body = encode_beacon(frame.beacon)
        parts += bytes((_FEEDBACK_ITEM, len(body))), body
    if frame.admission_level:
        parts.append(bytes((_FEEDBACK_ITEM, 1, round(frame.admission_level * _ADMISSION_STEPS_PER_LEVEL))))
    for index in range(0, max(len(frame.acks), len(frame.indications)), _FEEDBACK_COUNT_MAX):
        end = index + _FEEDBACK_COUNT_MAX
        acks, indications = frame.acks[index:end], frame.indications[index:end]
        parts += (_FEEDBACK_ITEM | len(acks) << 3 | len(indications)).to_bytes(), *acks, indications
    parts += (encode_hop(hop, frame.sender, frame.advertisement is None, len(hops) > 1) for hop in hops)
    return b"".join(parts)


def measure_feedback_bytes(ack_count: int, indication_count: int) -> int:
    item_count = -(-max(ack_count, indication_count) // _FEEDBACK_COUNT_MAX)
    return item_count + ACK_BYTES * ack_count + indication_count


def _encode_scheduled_header(frame: Frame, header: RelayHeader | SlotHeader) -> tuple[int, bytes]:
    if isinstance(header, SlotHeader):
        return encode_slot_header(frame.sender, header)
    assert frame.advertisement is not None
    header_type, fields = encode_relay_header(header)
    return header_type, encode_compact_address(frame.sender) + encode_advertisement(
        frame.advertisement
    ) + fields


def _get_implied_peer(next_hop: int, is_from_handheld: bool) -> int:
    return NEARBY_ADDRESS if is_from_handheld and next_hop == NEARBY_ADDRESS else UPLINK_ADDRESS


def needs_escape(packet: Packet) -> bool:
    """Return whether frames carry `packet` with the code FRAGMENT and a byte for its kind and class."""
    return packet.kind > PacketKind.HEALTH or (packet.is_bulk and packet.kind is not PacketKind.FRAGMENT)


def _escape_packet(packet: Packet) -> Packet:
    payload = (_WHOLE_FLAG | packet.kind).to_bytes() * needs_escape(packet) + packet.payload
    first_byte = (payload[0] | _BULK_FLAG * packet.is_bulk).to_bytes()
    return packet._replace(kind=PacketKind.FRAGMENT, payload=first_byte + payload[1:])


def _unescape_packet(item: Packet) -> Packet:
    flags, payload = item.payload[0], item.payload[1:]
    packet = item._replace(is_bulk=bool(flags & _BULK_FLAG) and not item.is_emergency)
    if not flags & _WHOLE_FLAG:
        return packet._replace(payload=(flags & _KIND_MASK).to_bytes() + payload)
    packet = packet._replace(kind=_KINDS.get(flags & _KIND_MASK, PacketKind.FRAGMENT), payload=payload)
    if not needs_escape(packet):
        raise MalformedPacketError(f"escape byte {flags:#04x} names neither a rare kind nor a bulk packet")
    return packet


def can_encode_packet(packet: Packet, is_upward: bool) -> bool:
    """Return False if `packet` has a peer address for which its kind has no field."""
    if packet.kind in _CODES_WITH_PEER or needs_escape(packet):
        return True
    if is_upward:
        return packet.destination in (UPLINK_ADDRESS, NEARBY_ADDRESS)
    return packet.source == UPLINK_ADDRESS


def encode_hop(hop: Hop, sender: int, is_from_handheld: bool, has_length: bool) -> bytes:
    """Encode `hop`, omitting each address that the frame implies."""
    packet = hop.packet
    if packet.is_bulk or needs_escape(packet):
        packet = _escape_packet(packet)
    member, peer = packet.source, packet.destination
    if not hop.is_upward:
        member, peer = peer, member
    is_peer_implied = peer == _get_implied_peer(hop.next_hop, is_from_handheld)
    code = _PROOF_WITHOUT_PEER if packet.kind is PacketKind.PROOF and is_peer_implied else packet.kind
    assert code in _CODES_WITH_PEER or is_peer_implied
    flags = code << 4 | _EMERGENCY_FLAG * packet.is_emergency | hop.attempt_id
    fields = b"" if is_from_handheld else encode_compact_address(member)
    if code in _CODES_WITH_PEER:
        fields += encode_compact_address(peer)
    implied_relay = sender if hop.is_upward else hop.next_hop
    if hop.relay not in (0, implied_relay) and not is_from_handheld and hop.next_hop != member:
        flags |= _RELAY_FLAG
        fields += encode_compact_address(hop.relay)
    return flags.to_bytes() + fields + len(packet.payload).to_bytes() * has_length + packet.payload


@cache_in_simulation(64)
def parse_frame(data: bytes) -> Frame:
    """Parse a whole frame, tag included, without authenticating it."""
    try:
        return _parse_body(data[:-TAG_BYTES], get_frame_id(data))
    except (IndexError, struct.error) as error:
        raise MalformedPacketError(f"frame of {len(data)} bytes is truncated") from error


def _parse_body(body: bytes, frame_id: bytes) -> Frame:
    flags, sender = body[0], (body[0] << 8 | body[1]) & ADDRESS_MASK
    advertisement = None
    if is_scheduled_frame(body):
        return _parse_scheduled_body(body, frame_id)
    if flags & _HANDHELD_FRAME:
        direction, (next_hop, offset) = _UPWARD, parse_compact_address(body, 2)
    elif flags & _RELAY_FRAME:
        direction, (sender, offset) = flags & _DIRECTION_MASK, parse_compact_address(body, 1)
        advertisement = parse_advertisement(body[offset : offset + ADVERTISEMENT_BYTES])
        next_hop, offset = 0, offset + ADVERTISEMENT_BYTES
        if direction != _TO_CELL:
            next_hop, offset = parse_compact_address(body, offset)
    elif flags & StandaloneType.UPDATE:
        return Frame(sender, update=body[2:])
    else:
        return Frame(sender, solicitation=parse_solicitation(body[2:]))
    is_retry = advertisement is None and bool(flags & _RETRY_FLAG)
    sequence = flags % SEQUENCE_MODULUS if advertisement else 0
    frame = Frame(sender, (), (), b"", is_retry, advertisement, sequence, frame_id=frame_id)
    return _parse_items(frame, body, offset, next_hop, direction)


def _parse_scheduled_body(body: bytes, frame_id: bytes) -> Frame:
    header_type = body[0] & _HEADER_TYPE_MASK
    if header_type >= HeaderType.SLOT:
        sender, slot, offset = parse_slot_header(header_type, body)
        frame = Frame(
            sender,
            is_retry=slot.access >= SlotAccess.RETRY,
            frame_id=create_slot_id(sender, slot),
            header=slot,
        )
        return _parse_items(frame, body, offset, slot.relay, _UPWARD)
    sender, offset = parse_compact_address(body, 1)
    advertisement = parse_advertisement(body[offset : offset + ADVERTISEMENT_BYTES])
    header, offset = parse_relay_header(header_type, body, offset + ADVERTISEMENT_BYTES)
    frame = Frame(
        sender, advertisement=advertisement, sequence=UNKNOWN_SEQUENCE, frame_id=frame_id, header=header
    )
    if isinstance(header, PollHeader):
        return _parse_items(frame, body, offset, header.child, _DOWNWARD)
    if isinstance(header, ResponseHeader):
        return _parse_items(frame, body, offset, header.parent, _UPWARD)
    if isinstance(header, UnsolicitedHeader):
        return _parse_items(frame, body, offset, header.neighbor, _UPWARD if header.is_upward else _DOWNWARD)
    return _parse_items(frame, body, offset, 0, _TO_CELL)


def _parse_items(frame: Frame, body: bytes, offset: int, next_hop: int, direction: int) -> Frame:
    """Return `frame` with the items from `offset` on."""
    acks: list[bytes] = []
    indications, hops, beacon = b"", [], None
    while offset < len(body):
        if (item := body[offset]) == _FEEDBACK_ITEM:
            start, offset = offset + 2, offset + 2 + body[offset + 1]
            if offset == start + 1:
                frame = frame._replace(admission_level=body[start] / _ADMISSION_STEPS_PER_LEVEL)
            else:
                beacon = parse_beacon(body[start:offset])
        elif item > _FEEDBACK_ITEM:
            start = offset + 1 + (item >> 3 & _FEEDBACK_COUNT_MAX) * ACK_BYTES
            acks += (body[index : index + ACK_BYTES] for index in range(offset + 1, start, ACK_BYTES))
            offset = start + (item & _FEEDBACK_COUNT_MAX)
            indications += body[start:offset]
        else:
            hop, offset = _parse_hop(body, offset, frame, next_hop, direction)
            hops.append(hop)
    if offset != len(body):
        raise MalformedPacketError(f"last item ends at byte {offset}, but the tag starts at byte {len(body)}")
    return frame._replace(hops=hops, acks=acks, indications=indications, beacon=beacon)


def _parse_hop(body: bytes, offset: int, frame: Frame, next_hop: int, direction: int) -> tuple[Hop, int]:
    """Return the hop at `offset`, and the offset after it."""
    sender, is_from_handheld = frame.sender, frame.advertisement is None
    flags, is_upward = body[offset], direction == _UPWARD
    member, offset = (sender, offset + 1) if is_from_handheld else parse_compact_address(body, offset + 1)
    peer = _get_implied_peer(next_hop, is_from_handheld)
    if flags >> 4 in _CODES_WITH_PEER:
        peer, offset = parse_compact_address(body, offset)
    relay = next_hop if is_from_handheld or direction == _DOWNWARD else sender
    if flags & _RELAY_FLAG:
        relay, offset = parse_compact_address(body, offset)
    end = len(body)
    if body[0] & _LENGTHS_FLAG:
        offset, end = offset + 1, offset + 1 + body[offset]
    if end - offset > ITEM_PAYLOAD_BYTES_MAX:
        raise MalformedPacketError(f"payload has {end - offset} bytes, more than {ITEM_PAYLOAD_BYTES_MAX}")
    source, destination = (member, peer) if is_upward else (peer, member)
    kind, is_emergency = _KINDS_BY_CODE[flags >> 4], bool(flags & _EMERGENCY_FLAG)
    packet = Packet(kind, source, destination, body[offset:end], is_emergency)
    if kind is PacketKind.FRAGMENT and packet.payload:
        packet = _unescape_packet(packet)
    next_hop = member if direction == _TO_CELL else next_hop
    return Hop(packet, next_hop, is_upward, relay, flags % ATTEMPT_ID_COUNT), end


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
    sizes["control"] = len(parsed.acks) * ACK_BYTES + len(parsed.indications)
    if isinstance(parsed.header, CellHeader):
        sizes["control"] += GRANT_BYTES * len(parsed.header.grants)
    if parsed.beacon:
        sizes["control"] += len(encode_beacon(parsed.beacon))
    elif parsed.solicitation or parsed.update is not None:
        sizes["control"] += len(frame) - 2 - TAG_BYTES
    for packet, *_ in parsed.hops:
        sizes[classify_packet(packet)] += len(packet.payload)
    sizes["header"] = len(frame) - sizes.total()
    return dict(sizes)

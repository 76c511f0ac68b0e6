from typing import NamedTuple

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.wire_strategies import addresses, advertisements, beacons

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.fragments import Reassembler, fragment_packet
from ridgemesh.radio.tables import AddressTable, RecordList
from ridgemesh.radio.wire.frame import (
    ATTEMPT_ID_COUNT,
    PACKET_OVERHEAD_BYTES_MAX,
    SEQUENCE_MODULUS,
    TAG_BYTES,
    Frame,
    Hop,
    encode_frame,
    measure_frame,
    needs_escape,
    parse_frame,
)

seeded = settings(derandomize=True, deadline=None)
table_addresses = st.sampled_from([0, 1, 2, 256, 257, 8000])
ack_lists = st.lists(st.binary(min_size=2, max_size=2), max_size=16)
RARE_KINDS = PacketKind.PLAN, PacketKind.BUNDLE, PacketKind.CUSTODY, PacketKind.CERTIFICATE
KINDS_WITH_PEER = PacketKind.MESSAGE, PacketKind.PROOF, PacketKind.FRAGMENT, *RARE_KINDS
CLASSES = (False, False), (True, False), (False, True)  # is_emergency, is_bulk
DIRECTIONS = "from_handheld", "upward", "downward", "to_cell"


class Record(NamedTuple):
    address: int
    value: int


@st.composite
def draw_frame(draw, direction, hop_count_max=4):
    """Draw a frame as a node builds it. Only some packet kinds can have a peer other than the uplink."""
    sender, next_hop = draw(addresses), draw(addresses.filter(lambda address: address != NEARBY_ADDRESS))
    is_upward, hops = direction in ("from_handheld", "upward"), []
    for _ in range(draw(st.integers(0, hop_count_max))):
        kind, member, relay = draw(st.sampled_from(PacketKind)), draw(addresses), draw(addresses)
        peer = draw(st.just(UPLINK_ADDRESS) | addresses) if kind in KINDS_WITH_PEER else UPLINK_ADDRESS
        if direction == "from_handheld":
            member, relay = sender, next_hop
        elif direction == "to_cell":
            next_hop, relay = member, sender
        elif member == next_hop:
            continue
        endpoints = (member, peer) if is_upward else (peer, member)
        payload = draw(st.binary(max_size=127))
        if kind is PacketKind.FRAGMENT:
            payload = draw(st.sampled_from(PacketKind)).to_bytes() + payload[1:]
        packet = Packet(kind, *endpoints, payload, *draw(st.sampled_from(CLASSES)))
        packet = packet._replace(payload=payload[: 127 - needs_escape(packet)])
        hops.append(Hop(packet, next_hop, is_upward, relay, draw(st.integers(0, ATTEMPT_ID_COUNT - 1))))
    frame = Frame(sender, hops, draw(ack_lists), draw(st.binary(max_size=16)))
    if direction == "from_handheld":
        return frame._replace(is_retry=draw(st.booleans()))
    return frame._replace(
        advertisement=draw(advertisements),
        sequence=draw(st.integers(0, SEQUENCE_MODULUS - 1)),
        beacon=draw(st.none() | beacons),
        admission_level=draw(st.integers(0, 255)) / 16,
    )


@pytest.mark.slow
@pytest.mark.parametrize("direction", DIRECTIONS)
@settings(seeded, max_examples=60)
@given(st.data())
def test_frame_round_trips(direction, data):
    frame = data.draw(draw_frame(direction))
    encoded = encode_frame(frame) + b"\1\2\3\4"
    assert parse_frame(encoded) == frame._replace(frame_id=b"\3\4")
    sizes = measure_frame(encoded)
    assert sum(sizes.values()) == len(encoded) and min(sizes.values()) >= 0


@pytest.mark.parametrize("direction", DIRECTIONS)
@settings(seeded, max_examples=30)
@given(st.data())
def test_overhead_of_one_packet_stays_within_its_bound(direction, data):
    frame = data.draw(draw_frame(direction, 1))._replace(acks=(), indications=b"", beacon=None)
    payload_bytes = sum(len(hop.packet.payload) + needs_escape(hop.packet) for hop in frame.hops)
    assert len(encode_frame(frame)) + TAG_BYTES - payload_bytes <= PACKET_OVERHEAD_BYTES_MAX


@seeded
@given(st.binary(min_size=128, max_size=560), st.randoms(use_true_random=False))
def test_fragments_reassemble_in_any_order(payload, random):
    packet = Packet(PacketKind.OUTSIDER_DATA, 1, 0, payload)
    fragments = fragment_packet(packet, 127)
    random.shuffle(fragments)
    reassembler = Reassembler(Arena(2000))
    results = [reassembler.add_fragment(fragment) for fragment in [fragments[0], *fragments]]
    assert results == [None] * len(fragments) + [packet]


@seeded
@given(st.lists(st.tuples(table_addresses, st.none() | table_addresses)))
def test_address_table_matches_a_bounded_dict(operations):
    table, expected = AddressTable(Arena(100), "table", 4, "H", Record), {}
    for address, value in operations:
        if value is None:
            table.remove_record(address)
            expected.pop(address, None)
        else:
            table.put_record((address, value))
            expected = dict(list((expected | {address: value}).items())[-4:])
        assert list(table) == list(expected.items())


@seeded
@given(st.lists(st.lists(st.tuples(addresses, addresses), max_size=6), max_size=3))
def test_record_list_keeps_the_first_records_up_to_its_capacity(record_lists):
    table = RecordList(Arena(100), "table", 4, "HH", Record)
    for records in record_lists:
        table.store_records(records)
        assert table.read_records() == records[:4]


def encode_packet(packet):
    return encode_frame(Frame(packet.source, [Hop(packet, 1, True, 1)])) + bytes(TAG_BYTES)


@pytest.mark.parametrize(("size_bytes", "part_count"), [(0, 1), (126, 1), (127, 2), (560, 5)])
@pytest.mark.parametrize(("kind", "is_bulk"), [(PacketKind.PLAN, False), (PacketKind.MESSAGE, True)])
def test_rare_or_bulk_packet_crosses_a_hop(kind, is_bulk, size_bytes, part_count):
    packet = Packet(kind, 5, 9, bytes(size_bytes), is_bulk=is_bulk)
    parts = [parse_frame(encode_packet(part)).hops[0].packet for part in fragment_packet(packet, 127)]
    assert [part.is_bulk for part in parts] == [is_bulk] * part_count
    reassembler = Reassembler(Arena(2048))
    assert (parts if part_count == 1 else list(map(reassembler.add_fragment, parts)))[-1] == packet


@pytest.mark.parametrize("change", [{"is_bulk": True}, *({"kind": kind} for kind in RARE_KINDS)])
def test_escape_costs_one_byte(change):
    text = Packet(PacketKind.MESSAGE, 5, 9, b"text")
    assert (
        len(encode_packet(text)) == 9 + len(text.payload) == len(encode_packet(text._replace(**change))) - 1
    )


@pytest.mark.parametrize("escape_byte", [0x80 | PacketKind.ATTACH, 0xC0 | PacketKind.FRAGMENT, 0x8B, 0xFF])
def test_invalid_escape_is_rejected(escape_byte):
    with pytest.raises(MalformedPacketError, match="escape byte"):
        parse_frame(encode_packet(Packet(PacketKind.FRAGMENT, 5, 9, escape_byte.to_bytes())))

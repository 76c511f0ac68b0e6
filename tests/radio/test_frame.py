from typing import NamedTuple

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.wire_strategies import addresses, advertisements, beacons

from ridgemesh.core.arena import Arena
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
    parse_frame,
)

seeded = settings(derandomize=True, deadline=None)
table_addresses = st.sampled_from([0, 1, 2, 256, 257, 8000])
ack_lists = st.lists(st.binary(min_size=2, max_size=2), max_size=16)
KINDS_WITH_PEER = PacketKind.MESSAGE, PacketKind.PROOF, PacketKind.FRAGMENT
CODED_KINDS = [kind for kind in PacketKind if kind is not PacketKind.PLAN]  # That travels as a fragment.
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
        kind, member, relay = draw(st.sampled_from(CODED_KINDS)), draw(addresses), draw(addresses)
        peer = draw(st.just(UPLINK_ADDRESS) | addresses) if kind in KINDS_WITH_PEER else UPLINK_ADDRESS
        if direction == "from_handheld":
            member, relay = sender, next_hop
        elif direction == "to_cell":
            next_hop, relay = member, sender
        elif member == next_hop:
            continue
        endpoints = (member, peer) if is_upward else (peer, member)
        packet = Packet(kind, *endpoints, draw(st.binary(max_size=127)), draw(st.booleans()))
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
    payload_bytes = sum(len(hop.packet.payload) for hop in frame.hops)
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


@pytest.mark.parametrize("size_bytes", [0, 1, 123, 124])
def test_kind_without_a_code_travels_as_fragments(size_bytes):
    packet = Packet(PacketKind.PLAN, 5, UPLINK_ADDRESS, bytes(range(size_bytes)))
    reassembler, parts = Reassembler(Arena(2048)), fragment_packet(packet, 127)
    assert {part.kind for part in parts} == {PacketKind.FRAGMENT} and len(parts) == 1 + size_bytes // 124
    assert [reassembler.add_fragment(part) for part in parts][-1] == packet

from typing import NamedTuple

from hypothesis import given, settings
from hypothesis import strategies as st

from ridgemesh.core.arena import Arena
from ridgemesh.radio.fragments import Reassembler, fragment_packet
from ridgemesh.radio.frame import Hop, encode_acks, encode_header, encode_hop, measure_frame, parse_frame
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.tables import AddressTable, RecordList
from ridgemesh.radio.wire.location import Location

seeded = settings(derandomize=True, deadline=None)
addresses = st.sampled_from([0, 1, 2, 256, 257, 8000])
packets = st.builds(
    Packet, st.sampled_from(PacketKind), addresses, addresses, st.binary(max_size=127), st.booleans()
)
locations = st.builds(Location, addresses, st.binary(max_size=3))
ack_lists = st.lists(st.binary(min_size=2, max_size=2), min_size=1, max_size=16)


class Record(NamedTuple):
    address: int
    value: int


def remove_implied_location(hop, sender):
    """A location is encoded with its address, which a frame omits for its sender and the next hop."""
    is_implied = hop.packet.source == sender if hop.is_upward else hop.packet.destination == hop.next_hop
    return hop._replace(location=None) if is_implied else hop


@seeded
@given(
    addresses, ack_lists, st.lists(st.builds(Hop, packets, addresses, st.booleans(), locations), max_size=5)
)
def test_frame_round_trips(sender, acks, hops):
    data = encode_header(sender, 5) + encode_acks(acks)
    for index, hop in enumerate(hops):
        data += encode_hop(hop, sender, hops[index - 1].next_hop if index else None)
    data += bytes(4)
    expected_hops = [remove_implied_location(hop, sender) for hop in hops]
    assert parse_frame(data)[:5] == (sender, 5, {}, acks, expected_hops)
    assert sum(measure_frame(data).values()) == len(data)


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
@given(st.lists(st.tuples(addresses, st.none() | addresses)))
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

from contextlib import suppress

from hypothesis import given, settings
from hypothesis import strategies as st
from ridgemesh.radio.beacon import parse_beacon, parse_solicitation

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.fragments import Reassembler, fragment_packet
from ridgemesh.radio.frame import Hop, encode_acks, encode_header, encode_hop, measure_frame, parse_frame
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.tables import AddressTable

seeded = settings(derandomize=True, deadline=None)
addresses = st.sampled_from([0, 1, 2, 256, 257, 8000])
packets = st.builds(
    Packet, st.sampled_from(PacketKind), addresses, addresses, st.binary(max_size=127), st.booleans()
)
ack_lists = st.lists(st.binary(min_size=2, max_size=2), min_size=1, max_size=16)


@seeded
@given(addresses, ack_lists, st.lists(st.builds(Hop, packets, addresses, st.booleans()), max_size=5))
def test_frame_round_trips(sender, acks, hops):
    data = encode_header(sender, 5) + encode_acks(acks)
    for index, hop in enumerate(hops):
        data += encode_hop(hop, sender, hops[index - 1].next_hop if index else None)
    data += bytes(4)
    assert parse_frame(data) == (sender, 5, {}, acks, hops)
    assert sum(measure_frame(data).values()) == len(data)


@settings(seeded, max_examples=1000)
@given(
    st.sampled_from([parse_frame, measure_frame, parse_beacon, parse_solicitation]), st.binary(max_size=60)
)
def test_parsers_raise_only_malformed_packet_error(parse, data):
    with suppress(MalformedPacketError):
        assert parse(data) is not None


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
    table, expected = AddressTable(Arena(100), "table", 4, "H"), {}
    for address, value in operations:
        if value is None:
            table.remove_record(address)
            expected.pop(address, None)
        else:
            table.put_record((address, value))
            expected = dict(list((expected | {address: value}).items())[-4:])
        assert list(table) == list(expected.items())

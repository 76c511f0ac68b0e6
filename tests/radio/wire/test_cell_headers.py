from contextlib import suppress
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.wire_strategies import addresses, advertisements, beacons, draw_multiple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, Packet, PacketKind
from ridgemesh.radio.access.cells import timing
from ridgemesh.radio.wire import cell_headers
from ridgemesh.radio.wire.cell_headers import (
    CellAnnouncement,
    CellHeader,
    Grant,
    PollHeader,
    ResponseHeader,
    SlotAccess,
    SlotHeader,
    UnsolicitedHeader,
    create_slot_id,
)
from ridgemesh.radio.wire.frame import (
    UNKNOWN_SEQUENCE,
    Frame,
    Hop,
    encode_frame,
    is_scheduled_frame,
    measure_feedback_bytes,
    measure_frame,
    parse_frame,
)
from ridgemesh.radio.wire.routing_items import Advertisement

TAG = b"\1\2\3\4"
unicast_addresses = addresses.filter(lambda address: address != NEARBY_ADDRESS)
byte_values, nibbles = st.integers(0, 255), st.integers(0, 15)
prices = byte_values.map(lambda code: (code / 40) ** 2)
backlogs = draw_multiple(cell_headers.BACKLOG_STEP_BYTES, 0, 254)
HEADERS = {
    "cell": st.builds(
        CellHeader,
        byte_values,
        byte_values,
        prices,
        nibbles,
        st.sampled_from(cell_headers.SLOT_PAYLOAD_BYTES),
        st.integers(0, cell_headers.SLOT_COUNT_MAX),
        st.lists(st.builds(Grant, addresses, st.integers(0, 511)), max_size=cell_headers.GRANT_COUNT_MAX).map(
            tuple
        ),
        st.builds(
            cell_headers.Pace,
            st.sampled_from(cell_headers.PACE_PERIODS_S),
            st.sampled_from(cell_headers.PACE_WAITS_S),
        ),
    ),
    "poll": st.builds(
        PollHeader,
        child=unicast_addresses,
        sequence=nibbles,
        history=nibbles,
        price=prices,
        frequency=nibbles,
        period_s=st.integers(100, 65535).map(lambda count: count / 100),
        lateness_s=draw_multiple(cell_headers.LATENESS_STEP_S, 0, 511),
        grant_bytes=backlogs,
    ),
    "response": st.builds(
        ResponseHeader, unicast_addresses, nibbles, nibbles, backlogs, draw_multiple(1 / 8, 0, 255)
    ),
    "unsolicited": st.builds(UnsolicitedHeader, unicast_addresses, st.booleans(), nibbles),
    "announcement": st.builds(
        CellAnnouncement, prices, nibbles, st.integers(0, cell_headers.DELAY_MAX_S), st.booleans()
    ),
    "slot": st.builds(
        SlotHeader,
        unicast_addresses,
        st.integers(0, 3),
        st.sampled_from(SlotAccess),
        st.sampled_from(cell_headers.REQUEST_SIZES_BYTES),
        st.booleans(),
        byte_values,
        st.booleans(),
        draw_multiple(cell_headers.SLACK_STEP_S, 0, 63),
    ).filter(lambda header: header.request_bytes or header.inquiry_age_s),
    "plain_slot": st.builds(
        SlotHeader, unicast_addresses, st.integers(0, 3), st.sampled_from(SlotAccess), *[st.just(0)] * 5
    ),
}


def draw_hop(draw, sender, header):
    member, peer, relay = draw(unicast_addresses), draw(unicast_addresses), draw(addresses)
    is_upward = getattr(header, "is_upward", isinstance(header, SlotHeader | ResponseHeader))
    next_hop = header[0]
    if isinstance(header, SlotHeader):
        member, relay = sender, next_hop
    elif isinstance(header, CellHeader | CellAnnouncement):
        next_hop, relay = member, sender
    elif member == next_hop:
        relay = sender if is_upward else next_hop
    endpoints = (member, peer) if is_upward else (peer, member)
    packet = Packet(PacketKind.MESSAGE, *endpoints, draw(st.binary(max_size=127)), draw(st.booleans()))
    return Hop(packet, next_hop, is_upward, relay, draw(st.integers(0, 3)))


@pytest.mark.parametrize("name", HEADERS)
@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.data())
def test_frame_round_trips(name, data):
    header, sender = data.draw(HEADERS[name]), data.draw(addresses)
    hops = [draw_hop(data.draw, sender, header) for _ in range(data.draw(st.integers(0, 3)))]
    if isinstance(header, SlotHeader):
        frame_id = create_slot_id(sender, header)
        frame = Frame(
            sender, hops, [], is_retry=header.access >= SlotAccess.RETRY, frame_id=frame_id, header=header
        )
    else:
        frame = Frame(
            sender,
            hops,
            data.draw(st.lists(st.binary(min_size=2, max_size=2), max_size=9)),
            data.draw(st.binary(max_size=9)),
            advertisement=data.draw(advertisements),
            sequence=UNKNOWN_SEQUENCE,
            beacon=data.draw(st.none() | beacons),
            frame_id=TAG[2:],
            header=header,
        )
    encoded = encode_frame(frame) + TAG
    assert is_scheduled_frame(encoded) and parse_frame(encoded) == frame
    sizes = measure_frame(encoded)
    assert sum(sizes.values()) == len(encoded) and min(sizes.values()) >= 0
    without_feedback = encode_frame(frame._replace(acks=(), indications=b"")) + TAG
    assert len(encoded) - len(without_feedback) == measure_feedback_bytes(
        len(frame.acks), len(frame.indications)
    )


@pytest.mark.parametrize(
    ("header", "expected_bytes"),
    [
        (CellHeader(0, 0, 0, 0, 3, 0), timing.CELL_HEADER_BYTES),
        (PollHeader(2, *[0] * (len(PollHeader._fields) - 1)), timing.POLL_HEADER_BYTES),
        (ResponseHeader(2, 0, 0, 0), timing.RESPONSE_HEADER_BYTES),
        (SlotHeader(2, 0, SlotAccess.GRANTED), timing.SLOT_HEADER_BYTES),
    ],
)
def test_schedule_assumes_the_encoded_header_size(header, expected_bytes):
    advertisement = None if isinstance(header, SlotHeader) else Advertisement()
    assert len(encode_frame(Frame(1, advertisement=advertisement, header=header)) + TAG) == expected_bytes


@pytest.mark.parametrize("header_type", range(8))
def test_parser_raises_only_malformed_packet_error(header_type):
    random, accepted_count = Random(header_type), 0
    for _ in range(1500):
        alphabet = random.choice([range(256), range(4)])
        data = bytes(
            [0x58 | random.choice([0, 0x20]) | header_type, *random.choices(alphabet, k=random.randrange(30))]
        )
        with suppress(MalformedPacketError):
            accepted_count += parse_frame(data).header is not None
    assert accepted_count

"""Round trips of the items in frames and of gateways' schedule messages, and arbitrary input to them."""

from contextlib import suppress
from functools import partial
from random import Random
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.radio_context import create_context

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.access.calendar import Booking
from ridgemesh.radio.access.cycle import unwrap_tick
from ridgemesh.radio.access.exchange import ScheduleExchange
from ridgemesh.radio.access.load import LoadReport
from ridgemesh.radio.fragments import split_fragment
from ridgemesh.radio.frame import measure_frame, parse_frame
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.wire import access_items, location, proofs, routing_items
from ridgemesh.radio.wire.access_items import START_MODULUS, Demand, Grant, Request
from ridgemesh.radio.wire.location import Location
from ridgemesh.radio.wire.routing_items import Advertisement, Beacon, RelayReport, Route, Solicitation

seeded = settings(derandomize=True, deadline=None, max_examples=60)
addresses = st.integers(1, location.ADDRESS_MASK)
address_lists = st.lists(addresses, max_size=4).map(tuple)
uint8s, uint16s, masks = (st.integers(0, 2**bit_count - 1) for bit_count in (8, 16, 64))
four_bytes = st.binary(min_size=4, max_size=4)
locations = st.builds(Location, st.just(1) | addresses, st.binary(max_size=location.FOOTPRINT_COUNT_MAX))
backlogs = st.sampled_from(range(0, 512, 4))
costs = uint8s.map(lambda steps: steps / 8)
routes = st.builds(Route, addresses, st.booleans(), costs, st.binary(max_size=routing_items.DEPTH_MAX - 1))
grant_sizes = st.integers(0, 600).map(access_items.round_grant_bytes)

ITEMS = {
    "request": (access_items, st.builds(Request, locations, backlogs)),
    "grants": (access_items, st.lists(st.builds(Grant, addresses, st.integers(1, 3), uint16s, grant_sizes))),
    "advertisement": (routing_items, st.builds(Advertisement, routes, timestamp=uint8s)),
    "beacon": (
        routing_items,
        st.builds(
            Beacon,
            four_bytes,
            st.integers(0, int(routing_items.MESH_TIME_MAX_S)),
            uint8s,
            uint8s,
            st.lists(addresses, max_size=7).map(tuple),
            st.lists(four_bytes, max_size=5).map(tuple),
            st.sampled_from(range(0, 64, 2)),
        ),
    ),
    "solicitation": (routing_items, st.builds(Solicitation, addresses, four_bytes)),
    "relay_report": (routing_items, st.builds(RelayReport, addresses, uint8s, *[address_lists] * 3)),
    "addresses": (location, address_lists),
}
PARSERS = {
    **{name: getattr(module, f"parse_{name}") for name, (module, _) in ITEMS.items()},
    "frame": parse_frame,
    "frame_sizes": measure_frame,
    "demands": partial(access_items.parse_demands, sender=3, parent=1),
    "located_address": partial(location.parse_located_address, offset=0, default_relay=1),
    "fragment": lambda data: split_fragment(Packet(PacketKind.FRAGMENT, 0, 1, data)),
    "proof": lambda data: proofs.readdress_proof(Packet(PacketKind.PROOF, 0, 1, data), 1),
    "peer_message": lambda data: ScheduleExchange(create_context(1), Mock()).receive_message(2, data, 0),
}


@pytest.mark.parametrize("name", ITEMS)
@seeded
@given(st.data())
def test_item_round_trips(name, data):
    module, values = ITEMS[name]
    value = data.draw(values)
    assert PARSERS[name](getattr(module, f"encode_{name}")(value)) == value


@pytest.mark.parametrize("name", PARSERS)
def test_parser_raises_only_malformed_packet_error(name):
    random, accepted_count = Random(1), 0
    for _ in range(3000):
        # Small values are valid lengths and counts, which lead past the first checks.
        alphabet = random.choice([range(256), range(4), [0] * 999 + [*range(256)]])
        data = bytes(random.choices(alphabet, k=random.randrange(random.choice([12, 40, 140]))))
        with suppress(MalformedPacketError):
            PARSERS[name](data)
            accepted_count += 1
    assert accepted_count


@seeded
@given(backlogs, st.lists(st.builds(Demand, addresses, locations, st.booleans(), backlogs), max_size=5))
def test_demands_round_trip(backlog_bytes, demands):
    body = access_items.encode_backlog(backlog_bytes)
    body += b"".join(access_items.encode_demand(demand, sender=1) for demand in demands)
    own_demands = [Demand(1, Location(2), False, backlog_bytes)] if backlog_bytes else []
    assert access_items.parse_demands(body, sender=1, parent=2) == own_demands + demands


def test_sizes_are_rounded_up():
    for size_bytes in range(1, 5000):
        body = access_items.encode_request(Request(Location(1), size_bytes, False, False))
        request = access_items.parse_request(body)
        assert min(size_bytes, 500) <= request.backlog_bytes < size_bytes + 4 and not request.is_inquiry
        assert min(size_bytes, 500) <= access_items.round_grant_bytes(size_bytes) < size_bytes + 4


@seeded
@given(st.integers(0, 10**11), st.integers(-30_000, 30_000))
def test_start_tick_is_recovered_at_any_mesh_time(now_tick, delay):
    assert unwrap_tick((now_tick + delay) % START_MODULUS, now_tick) == now_tick + delay


@seeded
@given(
    address_lists,
    st.lists(
        st.builds(Booking, uint16s, uint16s, st.integers(0, 63), st.booleans(), masks, masks), max_size=4
    ),
    st.integers(1, 10),
)
def test_peer_gets_the_bookings_that_concern_its_relays(pages, bookings, copy_count):
    port, context, bookings = Mock(), create_context(1), bookings * copy_count
    ScheduleExchange(context, port).send_message(LoadReport(0.5, True), pages, bookings, 7)
    receiver = ScheduleExchange(create_context(2), Mock())
    receiver.own_mask = 1
    messages = [
        receiver.receive_message(1, call.args[1], 0) for call in port.send_schedule_message.mock_calls
    ]
    assert {message[:5] for message in messages} == {
        (context.clock.timebase_id, 7, (0.5, True), False, pages)
    }
    expected = [booking for booking in bookings if (booking.harmful_mask | booking.exposed_mask) & 1]
    assert [booking for message in messages for booking in message.bookings] == expected

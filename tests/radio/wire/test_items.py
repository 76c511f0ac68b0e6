"""Round trips of the items in frames, and arbitrary input to their parsers."""

from contextlib import suppress
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.wire_strategies import address_lists, addresses, advertisements, beacons, four_bytes

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.protocol import PROTOCOL_VERSION
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.radio.fragments import split_fragment
from ridgemesh.radio.wire import addresses as address_codec
from ridgemesh.radio.wire import proofs, routing_items
from ridgemesh.radio.wire.frame import measure_frame, parse_frame
from ridgemesh.radio.wire.routing_items import RelayReport, Solicitation

ITEMS = {
    "advertisement": (routing_items, advertisements),
    "beacon": (routing_items, beacons),
    "solicitation": (routing_items, st.builds(Solicitation, addresses, four_bytes)),
    "relay_report": (routing_items, st.builds(RelayReport, addresses, address_lists, address_lists)),
    "addresses": (address_codec, address_lists),
}
PARSERS = {
    "beacon": routing_items.parse_beacon,
    "solicitation": routing_items.parse_solicitation,
    "relay_report": routing_items.parse_relay_report,
    "addresses": address_codec.parse_addresses,
    "frame": parse_frame,
    "frame_sizes": measure_frame,
    "fragment": lambda data: split_fragment(Packet(PacketKind.FRAGMENT, 0, 1, data)),
    "proof": lambda data: proofs.list_recipients(Packet(PacketKind.PROOF, 0, 1, data)),
}


@pytest.mark.parametrize("name", ITEMS)
@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.data())
def test_item_round_trips(name, data):
    module, values = ITEMS[name]
    value = data.draw(values)
    assert getattr(module, f"parse_{name}")(getattr(module, f"encode_{name}")(value)) == value


def test_every_address_round_trips_in_compact_form():
    for address in range(address_codec.ADDRESS_MASK + 1):
        data = address_codec.encode_compact_address(address)
        assert address_codec.parse_compact_address(data, 0) == (address, len(data))
        assert len(data) == (2 if 223 <= address < address_codec.ADDRESS_MASK else 1)


@pytest.mark.parametrize("name", PARSERS)
def test_parser_raises_only_malformed_packet_error(name):
    random, accepted_count = Random(1), 0
    for _ in range(3000):
        # Small values are valid versions, lengths and counts, which lead past the first checks.
        alphabet = random.choice([range(256), range(PROTOCOL_VERSION + 1), [0] * 999 + [*range(256)]])
        data = random.randbytes(random.randrange(2))
        data += bytes(random.choices(alphabet, k=random.randrange(random.choice([12, 40, 140]))))
        with suppress(MalformedPacketError):
            PARSERS[name](data)
            accepted_count += 1
    assert accepted_count

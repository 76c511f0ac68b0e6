"""Limits and robustness of our hub. Behavior shared with stock is in test_conformance.py."""

from collections import OrderedDict

import pytest
from support.hubs import RawPeer, VirtualHarness

from ridgemesh.backbone.hub.ingress import IngressLimiter
from ridgemesh.backbone.hub.tables import PATH_LIFETIME_S, DuplicateFilter
from ridgemesh.backbone.packet import (
    PATH_REQUEST_ADDRESS,
    TUNNEL_SYNTHESIS_ADDRESS,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    compute_link_id,
    create_tunnel_synthesis,
)
from ridgemesh.core.bounded import insert_bounded


def test_hub_still_routes_after_arbitrary_packets():
    harness = VirtualHarness()
    random = harness.random
    sender, recipient = harness.connect_peers(2)
    address = recipient.register_identity().address
    link_id = address
    for _ in range(5000):
        packet = BackbonePacket(
            random.choice(list(PacketType)),
            random.choice([address, link_id, PATH_REQUEST_ADDRESS, TUNNEL_SYNTHESIS_ADDRESS]),
            random.randbytes(random.choice([0, 1, 17, 32, 48, 64, 67, 96, 99, 176, 300])),
            random.choice(list(DestinationType)),
            random.choice(list(Context)),
            random.choice([0, 0, 1, 127, 255]),
            random.choice([None, harness.transport_id]),
        )
        if packet.packet_type == PacketType.LINK_REQUEST and packet.destination == address:
            link_id = compute_link_id(packet)
        sender.send_packets(packet)
        harness.advance_time(0.05)
        if sender.stream.is_closed:
            sender = RawPeer(harness)
    assert recipient.wait_for_packet(body=sender.send_data(address).body).destination == address
    assert harness.hub.get_status()["drops"]["malformed"] > 0


def test_unused_path_expires_from_table_and_tunnel():
    harness = VirtualHarness()
    gateway = RawPeer(harness)
    identity = harness.create_identity()
    gateway.send_packets(create_tunnel_synthesis(identity, harness.random))
    address = gateway.register_identity().address
    harness.now_s += PATH_LIFETIME_S
    harness.advance_time(10)
    gateway.send_packets(create_tunnel_synthesis(identity, harness.random))
    assert harness.hub.get_path_connection(address) is None


@pytest.mark.parametrize(("age_s", "admitted_count", "held_count"), [(0, 1, 256), (7200, 600, 0)])
def test_rate_limit_depends_on_connection_age(age_s, admitted_count, held_count):
    limiter = IngressLimiter(now_s=0)
    packets = [BackbonePacket(PacketType.ANNOUNCE, index.to_bytes(16), b"") for index in range(600)]
    results = [limiter.admit_announce(p, False, age_s + index / 5) for index, p in enumerate(packets)]
    assert (sum(results), limiter.held_count) == (admitted_count, held_count)


def test_bounded_tables_evict_oldest_entries():
    duplicate_filter, table = DuplicateFilter(generation_size=2), OrderedDict()
    keys = [bytes([index]) for index in range(5)]
    for key in keys:
        duplicate_filter.add(key)
        insert_bounded(table, key, None, count_max=3)
    assert [key for key in keys if key in duplicate_filter] == list(table) == keys[2:]

"""The boundary filter, and hostile input that passes it."""

import gc
import tracemalloc
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.gateway_rig import COORDINATOR, DISTRICT_KEY, HUB_ID, create_attached_rig

from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.backbone.member_codec import DistrictCodec, encrypt_message
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import PAYLOAD_BYTES_MAX, Packet, PacketKind
from ridgemesh.gateway.peers.messages import Delivery
from ridgemesh.gateway.whitelist.filter import BoundaryFilter, Verdict
from ridgemesh.gateway.whitelist.hash_table import HashTable
from ridgemesh.testbed.sim.load import generate_announces


@pytest.mark.parametrize("chunk_bytes", [1, 7, 500, 10**6])
def test_filter_admits_exact_matches_at_any_split(chunk_bytes):
    random, arena, admitted, expected = Random(1), Arena(10_000), [], []

    def create_bytes(size_bytes):
        return bytes(random.choices(b"\x7d\x7e\x5d\x5e\0", k=size_bytes))

    def handle_packet(packet, now_s):
        admitted.append(packet)
        return Verdict.ADMITTED

    tables = tuple(HashTable(arena, str(index), 20, 2) for index in range(4))
    addresses = [create_bytes(16) for _ in range(20)]
    for address in addresses[1:]:
        tables[0].set_value(address, 0)
    stream = b"\x7e" + bytes(3000)
    for _ in range(120):
        address = bytearray(random.choice(addresses))
        address[random.randrange(16)] ^= random.choice([0, 3])
        body = create_bytes(random.choice([1, 30, 685, 702]))
        packet = BackbonePacket(
            PacketType.DATA, bytes(address), body, hop_count=0x7D, transport_id=random.choice([None, HUB_ID])
        ).encode()
        stream += encode_frame(packet)
        if address in addresses and len(packet) <= 720:
            expected.append(packet)
    boundary_filter = BoundaryFilter(arena, tables, addresses[0], handle_packet)
    for start in range(0, len(stream), chunk_bytes):
        boundary_filter.receive_bytes(stream[start : start + chunk_bytes], 0)
    assert len(expected) > 20 and admitted == expected
    assert boundary_filter.get_status()["received"] == 121


def test_flood_changes_no_state_and_retains_no_memory():
    rig, gateway, handheld = create_attached_rig()
    names = [name for name in gateway.arena.get_buffer_sizes() if not name.startswith("backbone_")]

    def copy_state():
        buffers = list(map(gateway.arena.copy_buffer, names))
        return buffers, gateway.flash.written_bytes, len(gateway.radio_packets), len(gateway.sent_packets)

    expected_state = copy_state()
    chunks = [
        b"".join(generate_announces(0, 100)) * 50,
        rig.random.randbytes(10**6),
        *[bytes(10**5)] * 20,
    ]
    tracemalloc.start()
    for chunk in chunks:
        gateway.boundary.receive_uplink_bytes(chunk, gateway.now_s)
    gc.collect()
    retained_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert retained_bytes < 2000
    assert copy_state() == expected_state
    assert gateway.boundary.get_status()["backbone"]["drops"]["unlisted"] >= 5000
    rig.assert_reachable(handheld)


@pytest.mark.parametrize(
    ("packet_type", "body_bytes"), [(PacketType.DATA, 208), (PacketType.LINK_REQUEST, 64)]
)
def test_targeted_flood_takes_under_five_percent_of_airtime(packet_type, body_bytes):
    rig, gateway, target = create_attached_rig(gateway_count=1)
    gateway.attach_handheld(target + 1)
    flood_packets = []
    for step in range(1500):
        flood_packets += gateway.inject_packet(
            BackbonePacket(packet_type, rig.identities[target].address, rig.random.randbytes(body_bytes))
        )
        if step % 500 == 499:
            assert gateway.inject_packet(
                BackbonePacket(PacketType.DATA, rig.identities[target + 1].address, bytes(480))
            )
        rig.advance_time(0.24)
    assert (
        0
        < sum(RadioParameters().get_airtime_s(len(packet.payload) + 16) for packet in flood_packets)
        < 0.05 * 360
    )
    rig.assert_reachable(target)


@pytest.mark.parametrize("is_disk_erased", [False, True])
def test_replayed_packets_never_reach_the_radio(is_disk_erased):
    rig, gateway, handheld = create_attached_rig()
    rig.assert_reachable(handheld)
    captured = list(gateway.received_packets)
    if is_disk_erased:
        gateway.crash_node()
        gateway.flash.data[:] = bytes(len(gateway.flash.data))
        gateway.start_node()
        while not gateway.is_uplink_available:
            rig.advance_time(0.08)
    for _ in range(2):
        gateway.radio_packets.clear()
        for packet in captured:
            gateway.inject_packet(packet)
        rig.advance_time(5)
        assert not gateway.radio_packets
        rig.assert_reachable(handheld)


def test_withheld_member_packet_is_rejected_later(monkeypatch):
    rig, gateway, handheld = create_attached_rig()
    rig.assert_reachable(handheld)
    delivery = Delivery(COORDINATOR, 1, 0, 0, Packet(PacketKind.MESSAGE, COORDINATOR, handheld, b"late"))
    with monkeypatch.context() as patch:
        patch.setattr(rig, "schedule_call", lambda *arguments: None)
        rig.coordinator.channel.send_message(
            gateway.short_address, MessageType.DELIVERY, delivery.encode(), rig.now_s
        )
    packet = rig.coordinator.sent_packets[-1]
    rig.advance_time(40)
    gateway.inject_packet(packet)
    rig.advance_time(2)
    assert b"late" not in gateway.list_messages()


def test_district_key_alone_cannot_forge_a_peer_message():
    _, gateway, handheld = create_attached_rig()
    codec = DistrictCodec([DISTRICT_KEY])
    *_, (stamp, _) = filter(
        None, (codec.decode_body(gateway.address, p.body) for p in gateway.received_packets)
    )
    content = Delivery(
        stamp.origin, 1, 0, 0, Packet(PacketKind.MESSAGE, COORDINATOR, handheld, b"forged")
    ).encode()
    stamp = stamp._replace(counter=stamp.counter + 100)
    ciphertext = encrypt_message(
        DISTRICT_KEY, gateway.address, stamp, bytes([MessageType.DELIVERY]) + content
    )
    body = codec.encode_body(gateway.address, stamp, ciphertext)
    assert not gateway.inject_packet(BackbonePacket(PacketType.DATA, gateway.address, body))
    assert gateway.boundary.get_status()["backbone"]["drops"]["unauthenticated"] == 1


def test_random_radio_packets_and_peer_messages_leave_the_gateway_working():
    rig, gateway, handheld = create_attached_rig()
    random, peer = rig.random, rig.gateways[1]
    for _ in range(1500):
        size_bytes = random.choice([0, 1, 4, 5, 16, 24, 68, 79, PAYLOAD_BYTES_MAX - 1])
        payload = (bytes([random.randrange(5)]) + random.randbytes(size_bytes))[
            : random.choice([0, 560, 560])
        ]
        source, destination = random.choice([0, 1, 9000, handheld + 1]), random.choice([0, 0, 1, 2, 9000])
        gateway.deliver_packet(Packet(random.choice(list(PacketKind)), source, destination, payload))
        content = random.choice([b"", (handheld + 1).to_bytes(2)]) + payload[1:]
        peer.boundary.channel.send_message(gateway.short_address, random.randrange(17), content, peer.now_s)
    rig.advance_time(5)
    assert gateway.boundary.get_status()["outbound"]["malformed"] > 0
    rig.assert_reachable(handheld)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.sampled_from(list(PacketKind)[4:]),
    st.booleans(),
    st.integers(0, 4),
    st.sampled_from([0, 1, 7, 16, 64, 67, 68, 79]),
)
def test_parsed_payload_encodes_to_the_same_packet(kind, is_outbound, type_code, size_bytes):
    packet = Packet(kind, 5 * is_outbound, 5 * (not is_outbound), bytes([type_code, *range(size_bytes)]))
    try:
        payload = payloads.parse_payload(packet)
    except MalformedPacketError:
        return
    create_packet = payloads.create_outbound_packet if is_outbound else payloads.create_inbound_packet
    assert create_packet(5, payload) == packet

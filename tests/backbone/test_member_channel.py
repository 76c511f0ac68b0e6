"""What a hub, and a device that holds only the district key, can do with the member channel."""

import pytest
from support.gateway_rig import COORDINATOR, DISTRICT_KEY, create_attached_rig
from support.mentions import request_path, send_data

from ridgemesh.backbone.member_codec import BodyType, DistrictCodec
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.identity import generate_identity


@pytest.mark.parametrize("body_type", list(BodyType))
@pytest.mark.parametrize("change", [{"counter": 2**32 - 1}, {"session_id": 1}])
def test_holder_of_the_district_key_cannot_cut_a_member_off(body_type, change):
    rig, gateway, handheld = create_attached_rig()
    rig.assert_reachable(handheld)
    codec, coordinator = DistrictCodec([DISTRICT_KEY]), rig.coordinator
    captured = [
        (packet.destination, *decoded)
        for packet in gateway.received_packets + coordinator.received_packets
        if (decoded := codec.decode_body(packet.destination, packet.body)) and decoded[1]
    ]
    assert {address for address, _, _ in captured} == {gateway.address, coordinator.identity.address}
    windows = gateway.arena.copy_buffer("replay_windows")
    for address, stamp, ciphertext in captured:
        forged_stamp = stamp._replace(body_type=body_type, **change)
        coordinator.send_packet(address, codec.encode_body(address, forged_stamp, ciphertext))
    rig.advance_time(1)
    assert gateway.arena.copy_buffer("replay_windows") == windows
    coordinator.proves_messages = True
    gateway.deliver_packet(Packet(PacketKind.MESSAGE, handheld, COORDINATOR, b"text"))
    rig.advance_time(1)
    assert gateway.list_messages(PacketKind.PROOF) == [b"proof of text"]


def test_only_the_format_byte_is_constant_in_equal_emergencies():
    rig, gateway, handheld = create_attached_rig()
    for _ in range(40):
        gateway.deliver_packet(Packet(PacketKind.MESSAGE, handheld, COORDINATOR, bytes(400), True))
        rig.advance_time(0.8)
    bodies = [packet.body[1:] for packet in gateway.sent_packets if len(packet.body) > 400]
    varying_bits = 0
    for body in bodies:
        varying_bits |= int.from_bytes(body) ^ int.from_bytes(bodies[0])
    assert varying_bits.bit_count() == 8 * len(bodies[0])


def test_uplink_does_not_name_the_handheld_that_contacts_an_outsider():
    rig, gateway, handheld = create_attached_rig()
    outsider = generate_identity(rig.random)
    gateway.sent_packets.clear()
    for mention in request_path, send_data:
        mention(gateway, handheld, outsider)
        rig.advance_time(5)
    packets = [packet.encode() for packet in gateway.sent_packets]
    assert sum(outsider.address in packet for packet in packets) == 2  # No replica has it in the clear.
    assert not any(rig.identities[handheld].address in packet for packet in packets)

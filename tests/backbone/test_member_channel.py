"""What a hub, and a device that holds only the district key, can do with the member channel."""

import pytest
from support.gateway_rig import COORDINATOR, DISTRICT_KEY, create_attached_rig
from support.mentions import request_path, send_data

from ridgemesh.backbone.member_codec import BodyType, DistrictCodec, Stamp
from ridgemesh.backbone.replay import Rejection
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.gateway.whitelist.entries import EntryKind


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


def send_from_every_coordinator(rig, handheld):
    for coordinator in rig.coordinators:
        coordinator.send_message(handheld, rig.random.randbytes(8))
    rig.advance_time(2)


def test_many_senders_are_challenged_once_and_never_replayed_while_the_whitelist_takes_their_windows():
    rig, gateway, handheld = create_attached_rig(coordinator_count=120)
    send_from_every_coordinator(rig, handheld)
    challenge_count = gateway.boundary.get_status()["backbone"]["drops"]["challenged"]
    send_from_every_coordinator(rig, handheld)
    assert gateway.boundary.get_status()["backbone"]["drops"]["challenged"] == challenge_count

    recorded_packets, table = (
        list(gateway.received_packets),
        gateway.boundary.whitelist.tables[EntryKind.REMOTE],
    )
    rig.advance_time(11)  # A sender answers the challenge of a replay for 10 s.
    for address_count in 0, 450, 2000:
        keys = [rig.random.randbytes(16) for _ in range(address_count)]
        for key in keys:
            table.set_value(key, 1)
        for is_filled in True, False:
            results = [gateway.boundary.channel.receive_body(p.body, gateway.now_s) for p in recorded_packets]
            assert all(isinstance(result, Rejection) for result in results)
            assert all((table.get_value(key) == 1) == is_filled for key in keys)
            for key in keys:
                table.remove_key(key)
    assert len(gateway.list_messages()) == 2 * len(rig.coordinators)


def test_packet_of_another_protocol_version_is_counted_only_if_it_has_the_district_tag():
    rig, gateway, _ = create_attached_rig()
    body = DistrictCodec([DISTRICT_KEY]).encode_body(gateway.address, Stamp(COORDINATOR, 1, 1, 1), bytes(20))
    for packet_body in b"\xd2" + body[1:], b"\xd2" + body[1:-1], body:
        rig.coordinator.send_packet(gateway.address, packet_body)
    rig.advance_time(1)
    assert gateway.boundary.get_status()["uplink"]["other_version_packets"] == 1

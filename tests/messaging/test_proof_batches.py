"""One signature for the messages that reach a coordinator in one frame."""

import pytest

from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.proof import create_proof
from ridgemesh.messaging.network import BACKBONE_PROFILE
from ridgemesh.radio.packet import Packet, PacketKind


@pytest.fixture
def coordinator(recipient):
    recipient.profile, recipient.retry_timeout_min_s = BACKBONE_PROFILE, 120
    recipient.restart_messenger()
    return recipient


def list_proof_sizes(network, endpoint):
    return [len(packet.payload) for packet in network.list_packets(endpoint)]


def test_simultaneous_messages_of_one_sender_share_a_signature(network, sender, coordinator):
    for text in "one", "two", "three":
        sender.send_message(coordinator, text)
    network.endpoints[2].send_message(coordinator, "other sender")
    network.advance_time(10)
    assert list_proof_sizes(network, coordinator) == [67, 65]
    assert len(sender.list_event_contents("delivered")) == 3
    for message in sender.store.list_outbox():
        assert message.message_id in message.signed_bytes
        assert verify_signature(coordinator.identity.public_key, message.signature, message.signed_bytes)


def test_lost_batch_is_replaced_by_single_proofs(network, sender, coordinator):
    network.drop_packets(lambda packet: packet.kind is PacketKind.PROOF and len(packet.payload) > 65)
    for text in "one", "two":
        sender.send_message(coordinator, text)
    network.advance_time(100)
    assert list_proof_sizes(network, coordinator) == [66, 65, 65]
    assert sorted(sender.list_event_contents("delivered")) == coordinator.list_event_contents("shown")


def test_batch_with_an_expired_message_proves_the_other(network, sender, coordinator):
    expired = sender.send_message(coordinator, "one", expiry_s=3)
    sender.send_message(coordinator, "two")
    network.advance_time(10)
    assert (sender.list_event_contents("failed"), sender.list_event_contents("delivered")) == (
        ["one"],
        ["two"],
    )
    assert sender.store.get_outbox_message(expired.message_id).signature


def test_added_reference_proves_nothing(network, sender, coordinator):
    network.drop_packets(lambda packet: True)
    signed, unsigned = (sender.send_message(coordinator, text) for text in ("one", "two"))
    proof = unsigned.message_id[:1] + create_proof(coordinator.identity, signed.message_id)
    sender.receive_packet(Packet(PacketKind.PROOF, 0, 1, proof), 0)
    assert [sender.get_message_status(message) for message in (signed, unsigned)] == ["pending", "pending"]

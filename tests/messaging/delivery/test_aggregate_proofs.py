"""Shares from coordinators' messengers, merged as by a gateway, at handhelds' messengers."""

from copy import copy
from random import Random

import pytest
from support.messaging import MemberNetwork

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.bls import BlsKey, add_signatures
from ridgemesh.crypto.proof import SignedShare, get_share_signed_bytes, parse_signed_share
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.stored_proof import parse_proof_fields
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.radio.wire.proofs import (
    AggregateProof,
    ProofShare,
    encode_aggregate_proof,
    xor_ids,
)


def is_share(packet):
    return packet.kind is PacketKind.PROOF and parse_signed_share(packet.payload) is not None


@pytest.fixture
def network():
    """Two handhelds, two coordinators with proof keys, and one without. It delivers no share."""
    network = MemberNetwork(5, overrides={index: {"role": Role.COORDINATOR} for index in (2, 3, 4)})
    network.first_roster = copy(network.roster)
    for endpoint in network.endpoints[2:4]:
        network.add_proof_key(endpoint)
    network.drop_packets(is_share)
    return network


@pytest.fixture
def coordinator(network):
    return network.endpoints[2]


def merge_shares(network, first_index=0):
    """Run for 10 s, and return the aggregate of all shares so far, starting with that at `first_index`."""
    network.advance_time(10)
    packets = [packet for _, packet in network.transmissions if is_share(packet)]
    packets = packets[first_index:] + packets[:first_index]
    signed_shares = [parse_signed_share(packet.payload) for packet in packets]
    shares = [
        ProofShare(packet.destination, share.signer_id, xor_ids(share.id_prefix, signed_shares[0].id_prefix))
        for packet, share in zip(packets, signed_shares, strict=True)
    ]
    proof = AggregateProof(add_signatures(*(share.signature for share in signed_shares)), shares)
    return Packet(PacketKind.PROOF, 0, shares[0].handheld, encode_aggregate_proof(proof))


def get_proof(endpoint, message):
    return endpoint.store.get_outbox_message(message.message_id).proof


@pytest.mark.parametrize("first_index", range(4))
def test_each_listed_handheld_stores_a_proof_that_anyone_can_verify(network, first_index):
    first, second, base, desk, _ = network.endpoints
    pairs = (first, base), (second, desk), (first, desk), (first, base)
    messages = [sender.send_message(recipient, "Copy") for sender, recipient in pairs]
    packet = merge_shares(network, first_index)
    for _ in range(2):  # A second copy changes nothing.
        for sender in first, second:
            sender.receive_packet(packet, network.now_s)
        assert [len(sender.list_event_contents("delivered")) for sender in (first, second)] == [3, 1]
    for (sender, recipient), message in zip(pairs, messages, strict=True):
        assert get_proof(sender, message).signer == recipient.identity.address
        proof = parse_proof_fields(get_proof(sender, message).format_fields())
        assert (proof.scheme, len(proof.cosigned)) == ("bls12381", 3)
        assert proof.public_key == BlsKey(recipient.identity).public_key and proof.verify_signature()
        assert proof.signed_bytes == b"ridgemesh proof share 1" + message.message_id[:16]


def test_message_to_command_and_fragmented_message_get_shares(network, sender, coordinator):
    network.endpoints[3].is_online = network.endpoints[4].is_online = False
    messages = [
        sender.messenger.send_message(COMMAND_RECIPIENT, "Copy", network.now_s),
        sender.send_message(coordinator, Random(1).randbytes(400).hex()),
    ]
    network.advance_time(10)
    sender.receive_packet(merge_shares(network), network.now_s)
    for proof in (get_proof(sender, message) for message in messages):
        assert (proof.scheme, proof.signer) == ("bls12381", coordinator.identity.address)


def test_altered_aggregate_proves_nothing(network, sender, coordinator):
    sender.send_message(coordinator, "one")
    network.endpoints[1].send_message(coordinator, "two")
    packet = merge_shares(network)
    for index in 0, 47, 48, 51, 52, 67:  # In the signature, both signer ids and the id difference.
        payload = bytearray(packet.payload)
        payload[index] ^= 1
        sender.receive_packet(packet._replace(payload=bytes(payload)), network.now_s)
    sender.receive_packet(packet._replace(payload=packet.payload[:49]), network.now_s)
    assert sender.list_event_contents("delivered") == []


def test_valid_share_of_another_coordinator_proves_nothing(network, sender, coordinator):
    network.endpoints[3].is_online = False
    unsaved = sender.send_message(network.endpoints[3], "unsaved")
    sender.send_message(coordinator, "saved")
    signature = BlsKey(coordinator.identity).sign(get_share_signed_bytes(unsaved.message_id))
    share = SignedShare(signature, 0, unsaved.message_id[:16])
    network.transmit_packet(Packet(PacketKind.PROOF, coordinator.short_address, 1, share.encode()))
    sender.receive_packet(merge_shares(network), network.now_s)
    assert sender.list_event_contents("delivered") == ["saved"]


def test_revoked_coordinator_proves_nothing_and_invalidates_no_other_share(network, sender, coordinator):
    sender.send_message(coordinator, "one")
    sender.send_message(network.endpoints[3], "two")
    packet = merge_shares(network)
    network.revoke_member(coordinator)
    sender.receive_packet(packet, network.now_s)
    assert sender.list_event_contents("delivered") == ["two"]


def test_handheld_with_an_older_roster_gets_ed25519_for_its_retry(network, sender, coordinator):
    network.roster = network.first_roster
    sender.restart_messenger()
    message = sender.send_message(coordinator, "Copy")
    sender.receive_packet(merge_shares(network), network.now_s)
    assert sender.get_message_status(message) == "pending"
    network.advance_time(100)
    assert get_proof(sender, message).scheme == "ed25519"


@pytest.mark.parametrize("has_restarted", [False, True])
def test_late_aggregate_is_stored_beside_the_failure(network, sender, coordinator, has_restarted):
    message = sender.send_message(coordinator, "Copy", expiry_s=3)
    packet = merge_shares(network)
    if has_restarted:
        sender.restart_messenger()
    sender.receive_packet(packet, network.now_s)
    assert (sender.get_message_status(message), get_proof(sender, message).scheme) == ("failed", "bls12381")


def test_aggregate_finds_its_messages_in_a_backlog(network, sender, coordinator):
    for index in range(200):
        sender.send_message(coordinator, Location(index / 10, 0))
    sender.receive_packet(merge_shares(network), network.now_s)
    assert set(sender.list_event_contents("delivered")) == set(coordinator.list_event_contents("shown"))


@pytest.mark.parametrize(
    ("sender_index", "recipient_index", "is_emergency"),
    [(0, 4, False), (0, 4, True), (3, 2, False), (2, 0, False)],
)
def test_other_proofs_stay_ed25519(network, sender_index, recipient_index, is_emergency):
    sender = network.endpoints[sender_index]
    message = sender.send_message(network.endpoints[recipient_index], "Copy", is_emergency=is_emergency)
    network.advance_time(10)
    assert get_proof(sender, message).scheme == "ed25519"


@pytest.mark.parametrize(("sender_index", "is_source_known"), [(0, False), (2, True)])
def test_handheld_with_a_proof_key_answers_with_48_bytes(network, sender_index, is_source_known):
    sender, recipient = network.endpoints[sender_index], network.endpoints[1]
    network.add_proof_key(recipient)
    network.drop_packets(lambda packet: packet.kind is PacketKind.PROOF)
    messages = [sender.send_message(recipient, "Copy") for _ in range(3)]
    network.advance_time(10)
    packets = network.list_packets(recipient)
    assert [len(packet.payload) for packet in packets] == [48] * 3
    sender.restart_messenger()
    for packet in reversed(packets):
        sender.receive_packet(packet._replace(source=packet.source * is_source_known), network.now_s)
    for message in messages:
        proof = parse_proof_fields(get_proof(sender, message).format_fields())
        assert (proof.scheme, proof.cosigned) == ("bls12381", ())
        assert proof.public_key == BlsKey(recipient.identity).public_key and proof.verify_signature()
        assert proof.signed_bytes == b"ridgemesh proof share 1" + message.message_id[:16]


@pytest.mark.parametrize("source", [0, 1, 2])
def test_signature_of_another_handheld_proves_nothing(network, coordinator, source):
    forger, recipient = network.endpoints[:2]
    for handheld in forger, recipient:
        network.add_proof_key(handheld)
    recipient.is_online = False
    message = coordinator.send_message(recipient, "unsaved")
    network.advance_time(10)
    signature = BlsKey(forger.identity).sign(get_share_signed_bytes(message.message_id))
    coordinator.receive_packet(Packet(PacketKind.PROOF, source, 3, signature), network.now_s)
    assert coordinator.get_message_status(message) == "pending"


@pytest.mark.parametrize("is_emergency", [False, True])
def test_prompt_routine_retries_get_the_same_signature_and_others_ed25519(network, coordinator, is_emergency):
    recipient = network.endpoints[0]
    network.add_proof_key(recipient)
    network.drop_packets(lambda packet: packet.kind is PacketKind.PROOF and len(packet.payload) == 48)
    message = coordinator.send_message(recipient, "Copy", is_emergency=is_emergency)
    network.advance_time(1500)
    *signatures, _ = (packet.payload for packet in network.list_packets(recipient))
    assert (len(set(signatures)), len(signatures) == 1) == (1, is_emergency)
    assert get_proof(coordinator, message).scheme == "ed25519"


def test_sender_that_lacks_a_handhelds_key_gets_ed25519_for_its_retry(network, coordinator):
    older_roster = copy(network.roster)
    network.add_proof_key(network.endpoints[0])
    network.roster = older_roster
    coordinator.restart_messenger()
    message = coordinator.send_message(network.endpoints[0], "Copy")
    network.advance_time(100)
    assert [len(packet.payload) for packet in network.list_packets(network.endpoints[0])] == [48, 65]
    assert get_proof(coordinator, message).scheme == "ed25519"

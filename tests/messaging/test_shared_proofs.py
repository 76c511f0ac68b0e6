"""One signature proves exactly the messages that its signer listed."""

from random import Random

import pytest
from support.simulation import create_simulation

from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.shared_proof import SavedMessage, create_shared_proof
from ridgemesh.radio.packet import Packet, PacketKind


def submit_messages(network, sender, recipient, message_count):
    network.drop_packets(lambda packet: True)
    messages = [sender.send_message(recipient, f"text {index}") for index in range(message_count)]
    network.advance_time(1)
    return [SavedMessage(sender.short_address, message.message_id) for message in messages]


def receive_proof(sender, destination, payload):
    sender.receive_packet(Packet(PacketKind.PROOF, 0, destination, payload), sender.network.now_s)
    return [message for message in sender.store.list_outbox() if message.status == "delivered"]


@pytest.mark.parametrize("foreign_index", range(4))
def test_shared_proof_completes_only_listed_messages(network, sender, recipient, foreign_index):
    listed = submit_messages(network, sender, recipient, 4)[:3]
    expected_ids = {message.message_id for message in listed}
    listed.insert(foreign_index, SavedMessage(3, bytes(range(32))))
    payload = create_shared_proof(recipient.identity, listed)

    delivered = receive_proof(sender, listed[0].sender, payload)

    assert len(payload) == 119
    assert {message.message_id for message in delivered} == expected_ids
    for message in delivered:
        assert message.message_id[:16] in message.signed_bytes
        assert verify_signature(recipient.identity.public_key, message.signature, message.signed_bytes)


def test_altered_or_foreign_shared_proof_is_ignored(network, sender, recipient):
    (own,) = submit_messages(network, sender, recipient, 1)
    other = SavedMessage(3, bytes(range(32)))
    similar = own._replace(message_id=own.message_id[:15] + bytes([own.message_id[15] ^ 1]) + bytes(16))
    valid = create_shared_proof(recipient.identity, [own, other])
    for payload in (
        create_shared_proof(network.endpoints[2].identity, [own, other]),
        create_shared_proof(recipient.identity, [similar, other]),
        valid[:65],
        valid[:-1],
        valid[:-1] + bytes([valid[-1] ^ 1]),
        valid + valid[65:],
    ):
        assert not receive_proof(sender, own.sender, payload)
    assert receive_proof(sender, own.sender, valid)


@pytest.mark.parametrize("relay_count", [0, 1])
def test_busy_tree_shares_signatures_between_handhelds(relay_count):
    simulation = create_simulation(handheld_count=16, relay_count=relay_count, loss=0.05, startup_s=400)
    random = Random(1)
    for index in range(80):
        random.choice(simulation.handhelds).send_text(simulation.coordinators[0].address, f"report {index}")
        simulation.advance_time(6)
    simulation.advance_time(600)

    deliveries = simulation.read_trace("delivered")
    assert len(deliveries) == 80
    signatures = {line["signature"] for line in deliveries}
    assert len(signatures) < len({(line["signature"], line["node"]) for line in deliveries})
    simulation.assert_promises_kept()

"""An outsider that changes its stamp cost or ratchet, reads one cipher, or sends unknown fields."""

from contextlib import suppress
from random import Random
from unittest.mock import Mock, patch

import pytest

from ridgemesh.backbone.announce import create_announce, encode_app_data
from ridgemesh.backbone.lxmf import create_message, parse_message
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.token import TokenMode, decrypt_with_identity, restore_iv
from ridgemesh.messaging.lxmf.content import extract_content, has_attachment
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.notices import resend_message
from ridgemesh.radio.translation import create_path_announce


class MockClient:
    """Reads only AES-128 to its current ratchet. Its hub answers path requests even while it is offline."""

    def __init__(self, network, sender):
        self.identity, self.ratchet = (generate_identity(network.random) for _ in range(2))
        self.stamp_cost, self.is_online, self.answers_lookups, self.messages = None, True, True, []
        self._network, self._sender = network, sender
        network.transmit_packet = lambda packet: network.call_later(2, self._receive_packet, packet)

    def _receive_packet(self, packet, now_s):
        payload, identity, messenger = payloads.parse_payload(packet), self.identity, self._sender.messenger
        if isinstance(payload, payloads.PathRequest):
            app_data = encode_app_data("Desk", self.stamp_cost)
            announce = create_announce(identity, int(now_s), app_data, self.ratchet.public_key[:32])
            if self.answers_lookups:
                messenger.receive_payload(create_path_announce(announce.to_packet()), now_s)
            return
        body = restore_iv(self._network.roster.authority_public_key, payload.body)
        with suppress(MalformedPacketError):
            plaintext, token_mode = decrypt_with_identity(identity, body, [self.ratchet.exchange_key])
            if self.is_online and token_mode == TokenMode.AES_128:
                self.messages.append(parse_message(identity.address + plaintext))
                packet_hash = BackbonePacket(PacketType.DATA, identity.address, body).compute_hash()
                messenger.receive_payload(
                    payloads.InboundProof(packet_hash[:16], identity.sign(packet_hash)), now_s
                )


@pytest.fixture
def client(network, sender):
    return MockClient(network, sender)


def send_message(sender, client, content, duration_s, **options):
    message = sender.send_message(client, content, **options)
    sender.network.advance_time(duration_s)
    return sender.get_message_status(message)


@pytest.mark.parametrize("has_new_ratchet", [False, True])
def test_text_follows_the_current_stamp_cost_and_ratchet(network, sender, client, has_new_ratchet):
    assert send_message(sender, client, "first", 90) == "received"
    client.stamp_cost = 2
    if has_new_ratchet:
        client.ratchet = generate_identity(network.random)
    assert send_message(sender, client, "second", 10) == "received"
    assert client.messages[-1].stamp


@pytest.mark.parametrize(("is_emergency", "duration_s"), [(True, 5), (False, 50)])
def test_text_without_a_current_announce_has_the_highest_stamp(sender, client, is_emergency, duration_s):
    assert send_message(sender, client, "first", 90) == "received"
    client.answers_lookups = False
    with patch("ridgemesh.messaging.lxmf.transfer.generate_stamp", return_value=bytes(32)) as generate_stamp:
        assert send_message(sender, client, "Help", duration_s, is_emergency=is_emergency) == "received"
    assert client.messages[-1].stamp and generate_stamp.call_args.args[1] == 16


def test_first_text_needs_no_timeout_to_find_the_cipher(sender, client):
    assert send_message(sender, client, "first", 10) == "received"


@pytest.mark.parametrize("is_direct", [False, True])
@patch("ridgemesh.messaging.lxmf.transfer.generate_stamp", lambda *_: bytes(32))
def test_resend_keeps_the_delivery_method(network, sender, client, is_direct):
    assert send_message(sender, client, "first", 10) == "received"
    network.transmit_packet = Mock()
    assert send_message(sender, client, "second", 61, is_direct=is_direct, expiry_s=60) == "failed"
    sender.restart_messenger()
    network.transmit_packet.reset_mock()
    resend_message(sender.messenger, sender.store.list_outbox(status="failed")[0], network.now_s)
    network.advance_time(60)
    kinds = {call.args[0].kind for call in network.transmit_packet.call_args_list}
    assert kinds - {PacketKind.GATEWAY_CONTROL} == {
        PacketKind.LINK if is_direct else PacketKind.OUTSIDER_DATA
    }


def test_frequent_reports_try_both_ciphers(sender, client):
    for index in range(40):
        client.is_online = index >= 20
        send_message(sender, client, Location(46, 7, index), 30)
    assert client.messages


@pytest.mark.parametrize("field", [1, 3, 9, 200])
def test_message_with_only_an_unsupported_field_is_marked_and_not_proven(field):
    message = create_message(generate_identity(Random(1)), bytes(16), 1.0, b"", fields={field: b"at the hut"})
    assert (has_attachment(message), extract_content(message)) == (True, "[unsupported attachment]")


def test_excessive_stamp_cost_is_looked_up_once_in_half_an_hour(network, sender, client):
    client.stamp_cost, network.transmit_packet = 20, Mock(wraps=network.transmit_packet)
    assert send_message(sender, client, "Road is open", 1500) == "pending"
    assert network.transmit_packet.call_count == 1

import math
from random import Random

import pytest

from ridgemesh.backbone.link import LinkPlaintext, LinkSignal, LinkState, accept_link, open_link
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.identity import generate_identity, verify_signature
from ridgemesh.crypto.token import TokenMode

RESPONDER_IDENTITY = generate_identity(Random(1))
INITIATOR_IDENTITY = generate_identity(Random(2))


def start_handshake(mode=TokenMode.AES_256, responder_identity=RESPONDER_IDENTITY):
    """Return both ends, and the list that they send to. It holds the link proof."""
    packets = []
    initiator = open_link(RESPONDER_IDENTITY.public_key, packets.append, Random(3), 0, mode=mode)
    responder = accept_link(responder_identity, packets.pop(), packets.append, Random(4), 0)
    return initiator, responder, packets


def establish_link(**options):
    initiator, responder, packets = start_handshake(**options)
    for link in initiator, responder:
        assert link.receive_packet(packets.pop(), 0) is LinkSignal.ESTABLISHED
    return initiator, responder, packets


@pytest.mark.parametrize("mode", TokenMode)
def test_data_is_proved_only_on_request(mode):
    initiator, responder, packets = establish_link(mode=mode)
    assert initiator.mode == responder.mode == mode
    for sender, recipient in (initiator, responder), (responder, initiator):
        packet_hash = sender.send_data(bytes(431))
        assert len(packets[0].encode()) == 499
        assert recipient.receive_packet(packets.pop(), 1) == LinkPlaintext(bytes(431), packet_hash)
        assert packets == []
        recipient.prove_packet(packet_hash)
        assert recipient.receive_packet(packets[0], 2) is None
        receipt = sender.receive_packet(packets.pop(), 2)
        assert verify_signature(receipt.public_key, receipt.signature, packet_hash)
    with pytest.raises(InputError, match="432 bytes, exceeding 431"):
        initiator.send_data(bytes(432))


def test_link_proof_by_other_identity_is_ignored_until_timeout():
    initiator, _, packets = start_handshake(responder_identity=INITIATOR_IDENTITY)
    assert initiator.receive_packet(packets.pop(), 1) is None
    assert initiator.handle_timer(initiator.get_timer()) is LinkSignal.CLOSED
    assert (packets, initiator.get_timer()) == ([], math.inf)


def test_initiator_identifies_once_and_with_own_key():
    initiator, responder, packets = establish_link()
    mismatched_identity = generate_identity(Random(5))
    mismatched_identity.public_key = INITIATOR_IDENTITY.public_key
    for identity in mismatched_identity, INITIATOR_IDENTITY, RESPONDER_IDENTITY:
        initiator.send_identity(identity)
    assert [responder.receive_packet(packet, 1) for packet in packets] == [None, LinkSignal.IDENTIFIED, None]
    assert responder.peer_public_key == INITIATOR_IDENTITY.public_key


def test_close_is_authenticated():
    initiator, responder, packets = establish_link()
    initiator.close()
    assert responder.receive_packet(packets[0]._replace(body=bytes(80)), 1) is None
    assert responder.state is LinkState.ACTIVE
    assert responder.receive_packet(packets[0], 1) is LinkSignal.CLOSED


def test_keepalive_postpones_stale_timeout():
    initiator, responder, packets = establish_link()
    for now_s in 360, 720, 1080:
        assert initiator.get_timer() == now_s
        initiator.handle_timer(now_s)
        responder.receive_packet(packets.pop(), now_s)
        initiator.receive_packet(packets.pop(), now_s)
    assert responder.handle_timer(1799) is None
    assert responder.handle_timer(1800) is LinkSignal.CLOSED


@pytest.mark.parametrize("body", [b"", b"k" * 65, bytes(64), b"k" * 64 + b"\xe0\x01\xf4"])
def test_invalid_request_gets_no_reply(body):
    *_, packets = start_handshake()
    with pytest.raises(MalformedPacketError):
        accept_link(RESPONDER_IDENTITY, packets.pop()._replace(body=body), packets.append, Random(1), 0)
    assert packets == []

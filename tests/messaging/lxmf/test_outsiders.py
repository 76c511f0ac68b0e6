"""LXMF between a handheld two radio hops out and an outsider, in the simulator."""

from collections import Counter
from random import Random

import pytest
from support.simulation import create_simulation

from ridgemesh.backbone.announce import create_announce, encode_app_data
from ridgemesh.core import payloads
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.token import decrypt_with_identity, restore_iv
from ridgemesh.radio.translation import create_path_announce

LONG_TEXT = " ".join(f"Höhe{index}" for index in range(60))


@pytest.fixture
def simulation():
    return create_simulation(handheld_count=1, relay_count=1, outsider_count=1)


def record_payloads(handheld):
    """Return a list that receives each payload that `handheld` sends to its gateway."""
    sent_payloads, send_packet = [], handheld.node.radio.send_packet

    def record_packet(packet, now_s):
        is_accepted = send_packet(packet, now_s)
        if is_accepted and packet.kind >= PacketKind.GATEWAY_CONTROL:
            sent_payloads.append(payloads.parse_payload(packet))
        return is_accepted

    handheld.node.radio.send_packet = record_packet
    return sent_payloads


def send_unscripted(sender, address, text, **options):
    message = sender.node.messenger.send_message(address, text, sender.host.now_s, **options)
    sender.host.schedule_timer()
    return message.message_id


def wait_for_proof(simulation, sender, message_id):
    simulation.wait_until(lambda: sender.get_status(message_id) == "received", timeout_s=3000)


def restart_node(simulation, node):
    simulation.crash_node(node)
    simulation.restart_node(node)


@pytest.mark.slow
@pytest.mark.parametrize("direction", [1, -1])
def test_link_is_shared_and_is_replaced_after_the_recipient_restarts(simulation, direction):
    sender, recipient = [*simulation.handhelds, *simulation.outsiders][::direction]
    for link_count, texts in enumerate((["first", "second"], ["third"]), 1):
        for message_id in [
            send_unscripted(sender, recipient.address, text, is_direct=True) for text in texts
        ]:
            wait_for_proof(simulation, sender, message_id)
        assert 1 <= simulation.gateways[0].get_node_status()["whitelist"]["links"]["count"] <= link_count
        restart_node(simulation, recipient)
    assert sorted(recipient.list_inbox_contents()) == ["first", "second", "third"]


@pytest.mark.slow
@pytest.mark.parametrize("is_recipient_restarted", [False, True])
def test_long_text_is_proven_only_when_whole_and_is_shown_once(simulation, is_recipient_restarted):
    (handheld,), (outsider,) = simulation.handhelds, simulation.outsiders
    sent_payloads = record_payloads(handheld)
    message_id = handheld.send_text(outsider.address, LONG_TEXT)
    simulation.wait_until(lambda: Counter(map(type, sent_payloads))[payloads.PrefixedData] == 2, 600)
    restart_node(simulation, outsider if is_recipient_restarted else handheld)
    wait_for_proof(simulation, handheld, message_id)
    assert outsider.list_inbox_contents() == [LONG_TEXT]
    simulation.assert_promises_kept()


def test_unknown_prefix_is_refused_and_repeated_with_the_whole_address(simulation):
    handheld, stranger = simulation.handhelds[0], generate_identity(Random(1))
    sent_payloads = record_payloads(handheld)
    send_unscripted(handheld, stranger.address, "text")
    handheld.node.messenger.handle_timer(handheld.host.now_s)
    # The response cancels the queued path request, so the gateway never learns the address.
    handheld.node.messenger.receive_payload(payloads.PathResponse(stranger.public_key), handheld.host.now_s)
    simulation.wait_until(lambda: isinstance(sent_payloads[-1], payloads.CompactData))
    assert simulation.gateways[0].get_node_status()["outbound"]["refused"] == 1
    assert handheld.get_node_status()["messages"]["timeouts"] == 0


@pytest.mark.parametrize("stamp_cost", [None, 17])
def test_only_a_signed_announce_sets_the_ratchet_and_stamp_cost(simulation, stamp_cost):
    handheld = simulation.handhelds[0]
    messenger, sent_payloads = handheld.node.messenger, record_payloads(handheld)
    stranger, ratchet, forger = (generate_identity(Random(seed)) for seed in range(3))
    announce = create_announce(stranger, 1, encode_app_data("Desk", stamp_cost), ratchet.public_key[:32])
    message_id = send_unscripted(handheld, stranger.address, "text")
    for candidate in announce._replace(ratchet=forger.public_key[:32]), announce:
        simulation.advance_time(5)
        assert messenger.get_pending_reason(message_id) == "awaiting_key"
        messenger.receive_payload(create_path_announce(candidate.to_packet()), handheld.host.now_s)
    simulation.advance_time(5)
    if stamp_cost:
        assert messenger.get_pending_reason(message_id) == "stamp_cost_exceeded"
        assert set(map(type, sent_payloads)) == {payloads.PathRequest}
        return
    body = restore_iv(simulation.district.authority.public_key, sent_payloads[-1].body)
    assert b"text" in decrypt_with_identity(stranger, body, [ratchet.exchange_key])[0]
    with pytest.raises(MalformedPacketError):
        decrypt_with_identity(stranger, body)


@pytest.mark.slow
def test_conversation_keeps_the_address_prefix_until_it_pauses(simulation):
    (handheld,), (outsider,) = simulation.handhelds, simulation.outsiders
    sent_payloads = record_payloads(handheld)
    for pause_s in 1000, 1000, 1600, 0:
        wait_for_proof(simulation, handheld, handheld.send_text(outsider.address, "x" * 50))
        simulation.advance_time(pause_s)
    data = [item for item in sent_payloads if hasattr(item, "body")]
    assert [(len(item[0]), len(item.body)) for item in data] == [(4, 224)] * 3 + [(16, 224)]
    simulation.assert_promises_kept()


def test_outsider_leaves_a_slow_radio_time_before_it_retries(simulation):
    (handheld,), (outsider,) = simulation.handhelds, simulation.outsiders
    handheld.node.messenger.receive_payload = lambda payload, now_s: None
    outsider.send_text(handheld.address, "Status?")
    simulation.wait_until(lambda: outsider.get_node_status()["messages"]["attempts"])
    for duration_s, attempt_count in (110, 1), (40, 2):
        simulation.advance_time(duration_s)
        assert outsider.get_node_status()["messages"]["attempts"] == attempt_count

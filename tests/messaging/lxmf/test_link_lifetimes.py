"""A handheld releases its dead links, and keeps its reply links through floods and restarts."""

from random import Random

import pytest
from support.simulation import call_node, create_simulation
from support.traffic import assert_delivered, inject_packet, reboot_nodes

from ridgemesh.backbone.lxmf import create_message
from ridgemesh.backbone.packet import BackbonePacket, Context, PacketType
from ridgemesh.core import payloads
from ridgemesh.crypto.token import TokenMode, encrypt_to_identity


@pytest.fixture
def simulation():
    simulation = create_simulation(handheld_count=1, outsider_count=2, backbone={"announces_per_s": 0.1})
    assert_delivered(simulation, simulation.handhelds[0], simulation.outsiders[0])
    return simulation


def count_links(simulation):
    return simulation.gateways[0].get_node_status()["whitelist"]["links"]["count"]


def send_text(sender, recipient, text, **options):
    return call_node(sender, sender.node.messenger.send_message, recipient.address, text, **options)


def find_reply_link(simulation):
    public_key = simulation.handhelds[0].node.messenger.context.identity.public_key
    return simulation.outsiders[0].node.messenger._outsiders._links.find_reply_link(public_key)


def test_links_of_an_outsiders_earlier_sessions_are_released(simulation):
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    for index in range(10):
        message = send_text(outsider, handheld, f"update {index}", is_direct=True)
        simulation.advance_time(60)
        assert outsider.get_status(message.message_id) == "received"
        reboot_nodes(simulation, [outsider])
    assert count_links(simulation) == 1


def test_unanswered_link_requests_are_released(simulation):
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    simulation.crash_node(outsider)
    send_text(handheld, outsider, "Need a helicopter", is_direct=True, is_emergency=True, expiry_s=540)
    simulation.advance_time(800)
    assert count_links(simulation) == 0


def test_message_that_its_links_close_overtakes_is_shown(simulation):
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    receive_payload, delayed_payloads = handheld.node.messenger.receive_payload, []

    def delay_data(payload, now_s):
        if isinstance(payload, payloads.LinkData) and payload.context == Context.NONE:
            delayed_payloads.append(payload)
        else:
            receive_payload(payload, now_s)

    handheld.node.messenger.receive_payload = delay_data
    send_text(outsider, handheld, "Road is open", is_direct=True, expiry_s=30)
    simulation.advance_time(450)
    assert count_links(simulation) == 0
    call_node(handheld, receive_payload, delayed_payloads[0])
    assert handheld.list_inbox_contents() == ["Road is open"]


def test_strangers_long_direct_text_arrives():
    simulation = create_simulation(handheld_count=1, outsider_count=1, backbone={"announces_per_s": 0.1})
    send_text(simulation.outsiders[0], simulation.handhelds[0], "x" * 900, is_direct=True)
    simulation.advance_time(720)
    assert simulation.handhelds[0].list_inbox_contents() == ["x" * 900]


@pytest.mark.parametrize("name", ["gateway0", "handheld0"])
def test_reply_link_is_replaced_within_a_minute_of_a_restart(simulation, name):
    simulation.apply_event("backbone_flood", kind="data", rate_per_s=5, duration_s=900, target="handheld0")
    simulation.advance_time(90)
    link = find_reply_link(simulation)
    assert link is not None
    reboot_nodes(simulation, [simulation.nodes[name]])
    simulation.wait_until(lambda: find_reply_link(simulation) not in (link, None), timeout_s=60)


def test_reply_link_that_its_peer_closes_is_replaced(simulation):
    simulation.apply_event("backbone_flood", kind="data", rate_per_s=5, duration_s=900, target="handheld0")
    simulation.advance_time(90)
    outsider, link = simulation.outsiders[0], find_reply_link(simulation)
    link.close()
    call_node(outsider, outsider.node.messenger._outsiders._links.flush_packets)
    simulation.wait_until(lambda: find_reply_link(simulation), timeout_s=30)


def test_long_message_on_a_reply_link_overtakes_the_flood(simulation):
    (gateway,), (handheld,), random = simulation.gateways, simulation.handhelds, Random(1)
    for _ in range(60):
        inject_packet(
            simulation, gateway, BackbonePacket(PacketType.DATA, handheld.address, random.randbytes(96))
        )
    simulation.wait_until(lambda: find_reply_link(simulation))
    send_text(simulation.outsiders[0], handheld, "x" * 100)
    simulation.wait_until(handheld.list_inbox_contents)
    assert gateway.get_node_status()["radio"]["queued_bytes"] > 500


@pytest.mark.slow
@pytest.mark.parametrize("is_valid", [False, True], ids=["decryptable junk", "a stranger's texts"])
def test_flood_that_the_handheld_can_decrypt_opens_a_reply_link(simulation, is_valid):
    (gateway,), (handheld,), random = simulation.gateways, simulation.handhelds, Random(1)
    identity, stranger = (
        node.node.messenger.context.identity for node in (handheld, simulation.outsiders[1])
    )
    for index in range(300):
        if index == 100:
            assert find_reply_link(simulation)
            start_airtime_s = gateway.get_node_status()["radio"]["airtime_s"]
        message = create_message(stranger, identity.address, float(index), b"reading")
        plaintext = message.encode_opportunistic() if is_valid else b"x"
        body = encrypt_to_identity(identity.public_key, plaintext, TokenMode.AES_128, random)
        inject_packet(simulation, gateway, BackbonePacket(PacketType.DATA, identity.address, body))
        simulation.advance_time(2)
    assert gateway.get_node_status()["radio"]["airtime_s"] - start_airtime_s < 0.15 * 400


def test_strangers_message_creates_no_whitelist_entry(simulation):
    def count_entries():
        return simulation.gateways[0].get_node_status()["whitelist"]["remote_addresses"]["count"]

    entry_count = count_entries()
    send_text(simulation.outsiders[1], simulation.handhelds[0], "Seen at the hut")
    simulation.advance_time(60)
    assert count_entries() == entry_count
    assert "Seen at the hut" in simulation.handhelds[0].list_inbox_contents()
    send_text(simulation.handhelds[0], simulation.outsiders[1], "When?")
    simulation.wait_until(lambda: "When?" in simulation.outsiders[1].list_inbox_contents())
    assert simulation.gateways[0].node.boundary._outbound.refused_count == 0


@pytest.mark.slow
def test_finished_links_free_capacity_for_the_next_direct_reply():
    options = {"radio": {"bitrate_bps": 9600}, "backbone": {"announces_per_s": 0.1}}
    simulation = create_simulation(handheld_count=28, outsider_count=1, **options)
    (outsider,) = simulation.outsiders
    for handheld in simulation.handhelds:
        assert_delivered(simulation, handheld, outsider)
    for handheld in simulation.handhelds:
        send_text(outsider, handheld, "Road is open", is_direct=True)
        simulation.advance_time(10)
    simulation.advance_time(20)
    assert all(handheld.list_inbox_contents() == ["Road is open"] for handheld in simulation.handhelds)

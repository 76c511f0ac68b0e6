"""Only traffic that reaches an online gateway counts as a handheld's registration."""

import pytest
from support.gateway_rig import create_attached_rig
from support.radio_mesh import create_settled_mesh
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, is_proven, reboot_nodes

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.gateway.whitelist.entries import LOCAL_LIFETIME_TICKS
from ridgemesh.radio.wire.frame import Frame, get_frame_id


def count_updates(gateway, handheld):
    return sum(
        (packet.kind, packet.source) == (PacketKind.ATTACH, handheld.short_address)
        for packet in gateway.packets
    )


@pytest.mark.slow
def test_handheld_attaches_at_its_new_gateway_after_a_text_that_turns_at_a_relay():
    links = create_chain("gateway0", "handheld0") + create_chain("gateway1", "relay0", "handheld1")
    simulation = create_simulation(links=links, startup_s=300)
    sender, teammate = simulation.handhelds
    simulation.apply_event("set_links", node=sender, links=create_chain("gateway0", "handheld0", "relay0"))
    simulation.advance_time(600)
    simulation.crash_node(simulation.gateways[0])
    assert_delivered(simulation, sender, teammate)
    assert_delivered(simulation, simulation.coordinators[0], sender, 120)


def test_texts_that_turn_at_a_relay_do_not_postpone_the_periodic_update():
    mesh = create_settled_mesh("g0-r1-h2 r1-h3")
    mesh["g0"].packets.clear()
    for _ in range(3):
        assert mesh.transfer_payload("h2", "h3", timeout_s=2500)
    assert count_updates(mesh["g0"], mesh["h2"]) == 1


def test_update_that_fell_into_an_uplink_outage_is_repeated_afterward():
    mesh = create_settled_mesh("g0-r1-h2")
    mesh["g0"].set_uplink_available(False)
    mesh.advance_time(7300)
    mesh["g0"].packets.clear()
    mesh["g0"].set_uplink_available(True)
    mesh.advance_time(1500)
    assert count_updates(mesh["g0"], mesh["h2"]) == 1


def test_listing_renews_the_lease_of_an_attached_handheld():
    rig, gateway, handheld = create_attached_rig()
    listing = Packet(PacketKind.ATTACH, gateway.short_address, UPLINK_ADDRESS, handheld.to_bytes(2))
    for _ in range(LOCAL_LIFETIME_TICKS - 1):
        gateway.boundary.whitelist.advance_tick(gateway.now_s)
    gateway.deliver_packet(listing)
    gateway.boundary.whitelist.advance_tick(gateway.now_s)
    rig.assert_reachable(handheld)


@pytest.mark.parametrize(("age_s", "is_queued"), [(60, False), (80, True)])
def test_acknowledgement_matches_only_a_recent_frame(age_s, is_queued):
    mesh = create_settled_mesh("g0-h1", loss=0)
    gateway, handheld = mesh["g0"], mesh["h1"]
    gateway.power_off()
    update = Packet(
        PacketKind.ATTACH, handheld.short_address, UPLINK_ADDRESS, handheld.short_address.to_bytes(2)
    )
    handheld.send_packet(update)
    mesh.advance_time(10)
    link, now_s = handheld.radio._link, handheld.get_time_s() + age_s - 10
    link.receive_feedback(Frame(gateway.short_address, (), [get_frame_id(mesh.frames[-1][1])]), now_s, now_s)
    assert handheld.radio.is_queued(update) == is_queued


@pytest.mark.parametrize("relay_count", [0, 1])
def test_lone_gateway_with_an_empty_disk_soon_learns_of_an_outsider_contact(relay_count):
    simulation = create_simulation(relay_count=relay_count, handheld_count=1, outsider_count=1, startup_s=300)
    (gateway,), (handheld,) = simulation.gateways, simulation.handhelds
    assert_delivered(simulation, handheld, simulation.outsiders[0])
    simulation.advance_time(60)
    reboot_nodes(simulation, [gateway], disk="empty")
    simulation.advance_time(40)
    assert gateway.node.boundary.whitelist.get_local(handheld.address).has_outsider_contact


def test_message_that_waited_for_a_paused_gateway_is_sent_again_at_once():
    simulation = create_simulation(handheld_count=1)
    (handheld,), (coordinator,) = simulation.handhelds, simulation.coordinators
    simulation.apply_event("pause", node="gateway0", duration_s=55)
    message_id = coordinator.send_text(handheld.address, "Return to base")
    simulation.wait_until(lambda: is_proven(coordinator, message_id), 55 + 5)

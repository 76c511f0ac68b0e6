"""Repair of routes that lead to a relay which the handheld has left."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, list_radio_packets, reboot_nodes

from ridgemesh.core.radio_packet import Packet, PacketKind


@pytest.mark.slow
@pytest.mark.parametrize("false_root", ["gateway0", "gateway1"])
@pytest.mark.parametrize("disconnected_node", ["relay1", "handheld0"])
@pytest.mark.parametrize("has_local_traffic", [False, True])
def test_idle_handheld_is_found_after_a_late_update(false_root, disconnected_node, has_local_traffic):
    links = create_chain("gateway0", "relay1", "handheld0") + create_chain(false_root, "relay0")
    links += create_chain("relay1", "handheld1")
    simulation = create_simulation(links=links, startup_s=600)
    relay, address = simulation.relays[0], simulation.district.short_addresses["handheld0"]
    simulation.apply_event("set_links", node=disconnected_node, links=[])
    relay.node.radio.send_packet(Packet(PacketKind.ATTACH, address, 0, address.to_bytes(2)), relay.host.now_s)
    relay.host.schedule_timer()
    simulation.advance_time(90)
    restored_links = [link for link in links if disconnected_node in link]
    simulation.apply_event("set_links", node=disconnected_node, links=restored_links)
    if has_local_traffic:
        simulation.handhelds[0].send_text(simulation.handhelds[1].address, "Copy")
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0])
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("new_relay", ["relay0", "gateway1"])
def test_former_relay_does_not_take_a_handheld_back_with_its_list(new_relay, seed):
    links = create_chain("gateway0", "relay0", "relay1", "relay2", "handheld0")
    simulation = create_simulation(seed, links=links, gateway_count=2, startup_s=300)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", new_relay))
    assert_delivered(simulation, handheld, coordinator)
    simulation.advance_time(300)
    reboot_nodes(simulation, [simulation.relays[1]])
    restarted_at_s = simulation.scheduler.now_s
    simulation.advance_time(90)
    assert PacketKind.ATTACH in {packet.kind for packet in list_radio_packets(simulation, restarted_at_s)}
    assert_delivered(simulation, coordinator, handheld, 30)


@pytest.mark.slow
def test_relay_repeats_an_update_that_it_had_to_drop():
    simulation = create_simulation(relay_count=1, handheld_count=1, startup_s=0)
    handheld = simulation.handhelds[0]
    simulation.crash_node(handheld)
    simulation.advance_time(900)
    simulation.apply_event("set_links", node="gateway0", links=[["gateway0", "relay0", 20, 0, -30, 1]])
    simulation.restart_node(handheld)
    simulation.advance_time(240)
    simulation.apply_event("set_links", node="gateway0", links=create_chain("gateway0", "relay0"))
    assert_delivered(simulation, simulation.coordinators[0], handheld, 360)


@pytest.mark.slow
def test_idle_district_stops_reporting_its_handhelds():
    simulation = create_simulation(relay_count=2, handheld_count=12, startup_s=900)
    simulation.advance_time(2400)
    assert PacketKind.ATTACH not in {packet.kind for packet in list_radio_packets(simulation, 900)}

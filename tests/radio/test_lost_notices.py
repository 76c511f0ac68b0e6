"""Repair of routes whose detach notices were all lost."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, list_radio_packets

from ridgemesh.radio.packet import Packet, PacketKind


def lose_notices(false_root, parent_name, child_name):
    """Return a district in which relay0 has reported handheld0, and the child has missed the notice."""
    links = create_chain("gateway0", "relay1", "handheld0") + create_chain(false_root, "relay0")
    simulation = create_simulation(links=links + create_chain(parent_name, "handheld1"), startup_s=600)
    relay, addresses = simulation.relays[0], simulation.district.short_addresses
    simulation.apply_event("set_links", node=child_name, links=[])
    report = Packet(PacketKind.ATTACH, addresses["relay0"], 0, addresses["handheld0"].to_bytes(2))
    relay.node.radio._link.enqueue_packets([report], True, relay.host.now_s)
    relay.host.schedule_timer()
    simulation.advance_time(90)
    simulation.apply_event("set_links", node=child_name, links=[link for link in links if child_name in link])
    return simulation


def evict_notices(relay):
    relay.node.radio._router.lost_notices.add_notice(999, range(1000, 1016))


@pytest.mark.parametrize("false_root", ["gateway0", "gateway1"])
@pytest.mark.parametrize(("parent_name", "child_name"), [("gateway0", "relay1"), ("relay1", "handheld0")])
@pytest.mark.parametrize("cause", ["eviction", "missed_repeats", "local_traffic"])
def test_idle_handheld_is_reachable_after_every_notice_is_lost(false_root, parent_name, child_name, cause):
    simulation = lose_notices(false_root, parent_name, child_name)
    parent = simulation.nodes[parent_name]
    if cause == "eviction":
        evict_notices(parent)
    elif cause == "missed_repeats":
        for _ in range(12):
            parent.node.radio._router.lost_notices.take_item()
    else:
        simulation.handhelds[0].send_text(simulation.handhelds[1].address, "Copy")
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0], 900)
    simulation.assert_promises_kept()


def test_route_filter_detaches_no_attached_handheld_and_ends():
    simulation = create_simulation(relay_count=2, handheld_count=12, startup_s=900)
    for relay in simulation.gateways + simulation.relays:
        evict_notices(relay)
    simulation.advance_time(2400)
    assert not any(p.kind is PacketKind.ATTACH for p in list_radio_packets(simulation, 900))
    simulation.advance_time(9000)
    assert not simulation.gateways[0].node.radio._router.lost_notices.encode_item()

"""Small versions of the cases of benchmarks/field.py, and what users see of a failure."""

from collections import Counter
from itertools import combinations
from random import Random

import pytest
from support.membership import boot_as, list_alerts
from support.simulation import create_chain, create_simulation
from support.traffic import (
    assert_delivered,
    assert_two_way_contact,
    is_proven,
    list_radio_packets,
    list_transmissions,
    reboot_nodes,
)

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.testbed.sim.fading import FIELD_FADING

IDLE_BACKBONE = {"announces_per_s": 0.1}
# Either gateway can serve relay0 and relay1.
RING_LINKS = create_chain("gateway0", "relay0", "relay1", "gateway1", margin_db=12)


def count_control_packets(simulation, since_s):
    kinds = Counter(packet.kind for packet in list_radio_packets(simulation, since_s))
    return kinds[PacketKind.ATTACH], kinds[PacketKind.ROUTING]


@pytest.mark.slow
def test_noisy_signal_reports_cause_no_control_traffic():
    routers = "gateway0", "gateway1", "relay0", "relay1"
    links = [[a, b, 12, 0] for a, b in combinations(routers, 2)]
    links += [[relay, f"handheld{index}", 12, 0] for relay in routers[2:] for index in range(6)]
    simulation, random = create_simulation(links=links, startup_s=0, backbone=IDLE_BACKBONE), Random(1)
    for host in (node.host for node in simulation.gateways + simulation.relays + simulation.handhelds):
        host.receive_frame = lambda frame, margin_db, receive_frame=host.receive_frame: receive_frame(
            frame, margin_db + random.gauss(0, 2)
        )
    simulation.advance_time(900 + 3600)
    update_count, report_count = count_control_packets(simulation, 900)
    assert update_count == 0
    assert report_count <= 2 * 5  # Each relay reports every 720 to 900 s.


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_handheld_behind_a_relay_notices_a_stopped_gateway_within_three_minutes(seed):
    simulation = create_simulation(seed, relay_count=1, startup_s=900, backbone=IDLE_BACKBONE)
    simulation.crash_node(simulation.gateways[0])
    simulation.wait_until(lambda: not simulation.handhelds[0].node.radio.has_uplink, 180)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["relay0", "relay1"])
def test_coordinator_shows_a_stopped_relay_as_silent_until_it_returns(name):
    simulation = create_simulation(relay_count=2, startup_s=1000, backbone=IDLE_BACKBONE)
    coordinator = simulation.coordinators[0]

    def get_state():
        records = coordinator.node.list_health_records(coordinator.host.now_s)
        return next(record["state"] for record in records if record["call_sign"] == name)

    assert get_state() == "up"
    simulation.crash_node(simulation.nodes[name])
    simulation.advance_time(260)
    assert get_state() == "silent"
    simulation.restart_node(simulation.nodes[name])
    simulation.advance_time(120)
    assert get_state() == "up"


def test_clone_in_radio_range_is_reported():
    links = create_chain("handheld0", "gateway0", "handheld1", "handheld0")
    simulation = create_simulation(links=links)
    original, computer = simulation.handhelds
    assert original.get_node_status()["radio"]["own_address_frames"] == 0
    boot_as(computer, simulation.district.identities[original.name], original.host.membership)
    simulation.advance_time(120)
    assert original.get_node_status()["radio"]["own_address_frames"] > 0
    assert ("duplicate_device", original.name) in list_alerts(original)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_packet_that_went_toward_a_stopped_gateway_needs_no_retry_by_its_sender(seed):
    links = create_chain("gateway0", "relay0", "relay1", "handheld0") + create_chain(
        "relay2", "relay3", "gateway1"
    )
    simulation = create_simulation(seed, links=links)  # The trees meet later, so that relay1 joins the first.
    simulation.apply_event("set_links", node="relay2", links=create_chain("relay1", "relay2", "relay3"))
    simulation.advance_time(480)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    simulation.crash_node(simulation.gateways[0])
    handheld.send_text(coordinator.address, "Segment 3 clear")
    simulation.wait_until(
        lambda: any(
            item.node == "relay0" and hop.packet.kind is PacketKind.MESSAGE
            for item in list_transmissions(simulation, 600)
            for hop in item.hops
        )
    )
    simulation.crash_node(handheld)
    simulation.wait_until(coordinator.list_inbox_contents)


@pytest.mark.slow
def test_relay_avoids_a_gateway_that_does_not_hear_it():
    links = create_chain("gateway0", "relay0", "relay1", "handheld0")
    links += [["gateway0", "relay1", 20, 0, -30, 1]]
    simulation = create_simulation(links=links, startup_s=300, backbone=IDLE_BACKBONE)
    for _ in range(6):
        assert_two_way_contact(simulation, simulation.handhelds[0], simulation.coordinators[0])
        simulation.advance_time(600)


@pytest.mark.slow
def test_idle_handheld_that_is_driven_between_valleys_stays_reachable():
    links = [link for index in range(3) for link in create_chain(f"gateway{index}", f"relay{index}")]
    simulation = create_simulation(
        links=links + create_chain("relay0", "handheld0"), startup_s=600, backbone=IDLE_BACKBONE
    )
    for index in range(1, 7):
        simulation.apply_event(
            "set_links", node="handheld0", links=create_chain("handheld0", f"relay{index % 3}")
        )
        assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0])
        simulation.scheduler.run_until(600 + 300 * index)


@pytest.mark.parametrize("handheld_count", [30, pytest.param(120, marks=pytest.mark.slow)])
def test_crowded_cell_proves_a_message_of_each_handheld(handheld_count):
    names = ["gateway0", *(f"handheld{index}" for index in range(handheld_count))]
    links = [[a, b, 20, 0] for a, b in combinations(names, 2)]
    simulation = create_simulation(links=links, startup_s=0, backbone=IDLE_BACKBONE)
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    simulation.advance_time(900)
    sends = []
    for handheld in simulation.handhelds:
        simulation.restart_node(handheld)
        sends.append((handheld, handheld.send_text(simulation.coordinators[0].address, "Ready at the base")))
        simulation.advance_time(4)
    simulation.advance_time(3.5 * handheld_count)
    assert all(is_proven(*send) for send in sends)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["gateway0", "relay0"])
def test_idle_handhelds_of_a_stopped_node_are_reachable_through_its_neighbor(name):
    links = RING_LINKS + [
        [relay, f"handheld{index}", margin_db, 0]
        for relay, margin_db in ((name, 20), ("relay1", 6))
        for index in range(8)
    ]
    simulation = create_simulation(links=links, startup_s=900, backbone=IDLE_BACKBONE)
    simulation.crash_node(simulation.nodes[name])
    simulation.advance_time(60)
    for handheld in simulation.handhelds:
        assert_delivered(simulation, simulation.coordinators[0], handheld)
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_handhelds_leave_a_relay_in_a_boot_loop_and_then_stay_silent():
    links = RING_LINKS + [
        [relay, f"handheld{index}", margin_db, 0]
        for relay, margin_db in (("relay0", 20), ("relay1", 8))
        for index in range(6)
    ]
    simulation = create_simulation(links=links, startup_s=900, backbone=IDLE_BACKBONE)
    for _ in range(40):
        reboot_nodes(simulation, [simulation.relays[0]])
        simulation.advance_time(25)
    assert not [item for item in list_transmissions(simulation, 1200) if item.node.startswith("handheld")]


@pytest.mark.slow
@pytest.mark.parametrize("remaining_uplink_count", [1, 0])
def test_adjacent_valleys_exchange_messages_without_their_uplinks(remaining_uplink_count):
    gateways = [f"gateway{index}" for index in range(4)]
    links = create_chain(*gateways, margin_db=12)
    for index in range(2):
        relays = [f"relay{5 * index + depth}" for depth in range(5)]
        links += create_chain(gateways[index], *relays, f"handheld{index}", margin_db=12)
    simulation = create_simulation(
        links=links, startup_s=600, backbone=IDLE_BACKBONE, fading=FIELD_FADING._asdict()
    )
    for gateway in gateways[: len(gateways) - remaining_uplink_count]:
        simulation.runner.start_fault("uplink_outage", gateway)
    assert_two_way_contact(simulation, *simulation.handhelds, timeout_s=300)
    simulation.advance_time(300)
    assert_two_way_contact(simulation, *simulation.handhelds)
    if remaining_uplink_count:
        assert_two_way_contact(simulation, simulation.handhelds[0], simulation.coordinators[0])
    simulation.assert_promises_kept()

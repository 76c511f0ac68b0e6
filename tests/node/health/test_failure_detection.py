"""Failures that the health table or a handheld's status must show."""

import math

import pytest
from support.simulation import create_chain, create_simulation

from ridgemesh.core.arena import Arena
from ridgemesh.node.health.neighbor_monitor import NeighborMonitor
from ridgemesh.node.health.report import REPORT, parse_report
from ridgemesh.radio.wire.frame import parse_frame


def test_parent_reports_each_of_twelve_failed_children():
    monitor, children = NeighborMonitor(Arena(1000)), range(1, 13)
    for now_s in range(0, 300, 15):
        neighbors = [{"short_address": child, "silent_s": now_s, "interval_s": 32} for child in children]
        monitor.observe_neighbors(neighbors, lambda relay: True, now_s)
    _, links = parse_report(bytes(REPORT.size) + monitor.encode_changes(300))
    assert [link.address for link in links if link.is_lost] == list(children)


def test_gateway_whose_frames_nobody_hears_is_not_up():
    simulation = create_simulation()
    for handheld in simulation.handhelds:
        handheld.node.radio.receive_frame = lambda *arguments: None
    simulation.advance_time(900)
    (coordinator,) = simulation.coordinators
    assert coordinator.node.list_health_records(coordinator.host.now_s)[0]["state"] != "up"


def get_gateway_state(simulation):
    (coordinator,) = simulation.coordinators
    records = coordinator.node.list_health_records(coordinator.host.now_s)
    return next(record["state"] for record in records if record["call_sign"] == "gateway0")


@pytest.mark.slow
@pytest.mark.parametrize("neighbors", [["relay0"], ["relay0", "relay1", "relay2", "gateway1"]])
def test_gateway_has_no_radio_only_while_its_neighbor_does_not_hear_it(neighbors):
    links = create_chain("gateway0", *neighbors)
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1}, startup_s=700)
    assert get_gateway_state(simulation) == "up"
    radio, gateway = simulation.nodes[neighbors[0]].node.radio, simulation.gateways[0]
    address, receive_frame = gateway.node.boundary.channel.own_short_address, radio.receive_frame
    radio.receive_frame = lambda data, *rest: (
        parse_frame(data).sender == address or receive_frame(data, *rest)
    )
    simulation.advance_time(900)
    assert get_gateway_state(simulation) == "no_modem"
    radio.receive_frame = receive_frame
    simulation.advance_time(700)
    assert get_gateway_state(simulation) == "up"


def test_gateway_whose_handhelds_are_off_stays_up():
    simulation = create_simulation(backbone={"announces_per_s": 0.1})
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    simulation.advance_time(900)
    assert get_gateway_state(simulation) == "up"


def test_handheld_shows_no_uplink_once_its_gateway_is_overdue():
    simulation = create_simulation(startup_s=900)
    simulation.crash_node(simulation.gateways[0])
    simulation.wait_until(lambda: not simulation.handhelds[0].get_node_status()["radio"]["has_uplink"], 90)


@pytest.mark.slow
@pytest.mark.parametrize("downtime_s", [700, math.inf])
@pytest.mark.parametrize("neighbor", ["gateway1", "relay0"])
def test_working_gateway_stays_up_after_its_neighbor_fails(neighbor, downtime_s):
    links = create_chain("handheld0", "gateway0", neighbor)
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1})
    simulation.crash_node(simulation.handhelds[0])
    simulation.advance_time(200)
    simulation.crash_node(simulation.nodes[neighbor])
    for elapsed_s in range(0, 1200, 50):
        if elapsed_s == downtime_s:
            simulation.restart_node(simulation.nodes[neighbor])
        simulation.advance_time(50)
        assert get_gateway_state(simulation) == "up"

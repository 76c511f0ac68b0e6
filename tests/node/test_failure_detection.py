"""Failures that the health table or a handheld's status must show."""

import pytest
from support.simulation import create_simulation

from ridgemesh.core.arena import Arena
from ridgemesh.node.health.neighbor_monitor import NeighborMonitor
from ridgemesh.node.health.report import REPORT, parse_report


def test_parent_reports_each_of_twelve_dead_children():
    monitor, children = NeighborMonitor(Arena(1000)), range(1, 13)
    for now_s in range(0, 300, 15):
        neighbors = [{"short_address": child, "silent_s": now_s, "interval_s": 32} for child in children]
        monitor.observe_neighbors(neighbors, lambda relay: True, now_s)
    _, links = parse_report(bytes(REPORT.size) + monitor.encode_changes(300))
    assert [link.address for link in links if link.is_lost] == list(children)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gateway does not test that it is heard")
def test_gateway_whose_frames_nobody_hears_is_not_up():
    simulation = create_simulation()
    for handheld in simulation.handhelds:
        handheld.node.radio.receive_frame = lambda *arguments: None
    simulation.advance_time(900)
    (coordinator,) = simulation.coordinators
    assert coordinator.node.list_health_records(coordinator.host.now_s)[0]["state"] != "up"


def test_handheld_shows_no_uplink_once_its_gateway_is_overdue():
    simulation = create_simulation(startup_s=900)
    simulation.crash_node(simulation.gateways[0])
    simulation.wait_until(lambda: not simulation.handhelds[0].get_node_status()["radio"]["has_uplink"], 90)

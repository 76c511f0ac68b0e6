"""Detection of two devices that run from copies of one directory."""

import shutil
from contextlib import ExitStack
from itertools import combinations
from pathlib import Path

import pytest
from support.commands import run_directory, run_hub, run_line
from support.membership import boot_as, create_district, list_alerts, revoke_node
from support.processes import assert_text_is_delivered, reserve_port, start_command, wait_until
from support.simulation import create_simulation
from support.traffic import assert_delivered

from ridgemesh.node.updates.alerts import ENTRY_COUNT_MAX, RESTART_COUNT_MAX
from ridgemesh.node.updates.updater import KEY_RETIREMENT_AGE_S

ENTRY_BYTES = 7


def start_clone(simulation, original, computer):
    boot_as(computer, simulation.district.identities[original.name], original.host.membership)


@pytest.mark.parametrize(
    ("original_name", "computer_name", "utc_error_s"),
    [
        ("handheld0", "handheld2", 0),
        pytest.param("handheld0", "handheld2", -86_400, marks=pytest.mark.slow),
        pytest.param("handheld0", "handheld1", 0, marks=pytest.mark.slow),
        pytest.param("coordinator1", "coordinator2", 0, marks=pytest.mark.slow),
        pytest.param("gateway0", "gateway2", 0, marks=pytest.mark.slow),
    ],
)
def test_idle_clone_out_of_radio_range_is_reported_until_it_is_revoked(
    original_name, computer_name, utc_error_s
):
    simulation = create_district(coordinator_count=3, gateway_count=3, startup_s=600)
    base, original, clone = (
        simulation.nodes[name] for name in ("coordinator0", original_name, computer_name)
    )
    clone.host.utc_error_s = utc_error_s
    start_clone(simulation, original, clone)
    expected_alerts = [("duplicate_device", original_name)]
    simulation.wait_until(
        lambda: all(list_alerts(node) == expected_alerts for node in (base, original, clone)), timeout_s=600
    )

    simulation.crash_node(base)
    simulation.restart_node(base)
    simulation.wait_until(lambda: list_alerts(base) == expected_alerts, timeout_s=30)
    revoke_node(simulation, original)
    simulation.advance_time(300)
    assert list_alerts(base) == []


@pytest.mark.parametrize("computer_name", ["handheld1", "handheld2"])
def test_copies_with_equal_announces_are_reported_out_of_range_of_each_other(computer_name):
    simulation = create_district(startup_s=600)
    original, clone, base = (simulation.nodes[name] for name in ("handheld0", computer_name, "coordinator0"))
    utc_s = original.host.get_utc_s()
    for computer in original, clone:
        computer.host.get_utc_s = lambda: utc_s
        start_clone(simulation, original, computer)
        simulation.advance_time(700)
    assert list_alerts(base) == [("duplicate_device", "handheld0")]


def test_idle_copies_that_announce_in_the_same_second_are_reported():
    links = [[a, b, 20, 0] for a, b in combinations(["gateway0", "handheld0", "handheld1"], 2)]
    simulation = create_simulation(240, links=links, startup_s=0)
    (original, clone), (base,) = simulation.handhelds, simulation.coordinators
    simulation.advance_time(0.01)
    clone.host.power_off()
    for node in base, simulation.gateways[0], original:
        simulation.crash_node(node)
        simulation.restart_node(node)
    assert_delivered(simulation, original, base)
    simulation.advance_time(0.3)
    start_clone(simulation, original, clone)
    simulation.advance_time(420)
    assert list_alerts(base) == [("duplicate_device", "handheld0")]


@pytest.mark.parametrize("disk", ["keep", "empty"])
def test_restarts_with_any_disk_and_clock_raise_no_alert(disk):
    simulation = create_district(coordinator_count=2)
    nodes = simulation.handhelds[0], simulation.coordinators[1], simulation.gateways[1]
    for uptime_s, utc_error_s in (200, 0), (30, 86_400), (15, -86_400), (45, 0), (5, 0), (700, 0):
        for node in nodes:
            simulation.crash_node(node, disk if node.host.flash else "keep")
            node.host.utc_error_s = utc_error_s
            simulation.restart_node(node)
        simulation.advance_time(uptime_s)
        assert not any(map(list_alerts, simulation.nodes.values()))


def test_handheld_does_not_answer_the_report_of_its_own_restart():
    simulation = create_simulation(startup_s=1200)
    handheld, gateway_alerts = simulation.handhelds[0], simulation.gateways[0].node.updater.alerts
    simulation.crash_node(handheld)
    simulation.restart_node(handheld)
    simulation.wait_until(gateway_alerts.has_radio_entries, timeout_s=300)
    simulation.wait_until(lambda: not gateway_alerts.has_radio_entries())
    assert not handheld.node.updater.alerts.has_radio_entries()


@pytest.mark.slow
def test_alert_of_a_relay_reaches_coordinators_and_expires():
    simulation = create_district()
    relay, (base,) = simulation.relays[1], simulation.coordinators
    relay.node.updater.alerts.record_duplicate_device(relay.host.now_s)
    relay.host.schedule_timer()
    simulation.wait_until(lambda: list_alerts(base) == [("duplicate_device", "relay1")])
    simulation.advance_time(6 * 3600 + 10)
    assert not any(map(list_alerts, simulation.nodes.values()))


def test_device_with_a_retired_key_cannot_raise_an_alert():
    simulation = create_district()
    absent, lost, _ = simulation.handhelds
    for node in absent, lost:
        node.host.power_off()
    revoke_node(simulation, lost)
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 60)
    boot_as(lost, simulation.district.identities[lost.name], absent.host.membership)
    lost.node.updater.alerts.record_duplicate_device(lost.host.now_s)
    lost.host.schedule_timer()
    simulation.advance_time(600)
    assert not lost.node.updater.alerts.has_radio_entries()
    assert list_alerts(simulation.relays[1]) == []


def test_full_table_prefers_alerts_to_restarts_and_fits_the_smallest_frame():
    simulation = create_simulation(handheld_count=ENTRY_COUNT_MAX + 2, relay_count=1, radio={"mtu_bytes": 96})
    (gateway,), (base,) = simulation.gateways, simulation.coordinators
    alerts, now_s = gateway.node.updater.alerts, gateway.host.now_s
    for handheld in simulation.handhelds:
        alerts.record_restart(handheld.host.membership.short_address, 1, now_s)
    assert len(alerts.take_radio_entries(now_s)) == RESTART_COUNT_MAX * ENTRY_BYTES
    for handheld in simulation.handhelds:
        handheld.node.updater.alerts.record_duplicate_device(handheld.host.now_s)
        handheld.host.schedule_timer()
    simulation.advance_time(400)
    assert len(list_alerts(base)) == len(list_alerts(gateway)) == ENTRY_COUNT_MAX
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_cloned_coordinator_is_reported_by_real_processes():
    Path("roster.csv").write_text("call sign,role\nBase,coordinator\nDesk,coordinator\n")
    with ExitStack() as stack:
        run_line(f"provision roster.csv d --hub {stack.enter_context(run_hub())}")
        shutil.copytree("d/nodes/desk", "d/nodes/clone")
        log_paths = {name: Path(f"{name}.log") for name in ("base", "desk", "clone")}
        for name, path in log_paths.items():
            stack.enter_context(run_directory(name, stderr=stack.enter_context(path.open("w"))))
        expected_text = "Two devices have run as Desk"
        wait_until(lambda: all(expected_text in path.read_text() for path in log_paths.values()), 300)
        assert all(expected_text in run_line(f"status -n d/nodes/{name}") for name in log_paths)


@pytest.mark.slow
def test_cloned_handheld_is_reported_by_real_processes():
    with ExitStack() as stack:
        channel_address = f"127.0.0.1:{stack.enter_context(reserve_port())}"
        stack.enter_context(start_command("channel", "--listen", channel_address))
        hub_address = stack.enter_context(run_hub())
        run_line(f"provision roster.csv d --hub {hub_address} --modem kiss+tcp://{channel_address}")
        shutil.copytree("d/nodes/alpha-1", "d/nodes/clone")
        base, _, original = (
            stack.enter_context(run_directory(name)) for name in ("base", "north", "alpha-1")
        )
        assert_text_is_delivered(original, base, "Radio check")
        clients = base, original, stack.enter_context(run_directory("clone"))
        wait_until(lambda: all(client.get_status()["membership"]["alerts"] for client in clients), 420)
        assert "Two devices have run as Alpha 1" in run_line("status -n d/nodes/base")

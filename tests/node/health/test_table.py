"""From radio statuses, through health reports, to the states in a coordinator's table."""

import tomllib
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, Roster, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.node.health.neighbor_monitor import OBSERVATION_INTERVAL_S, NeighborMonitor
from ridgemesh.node.health.report import ADDRESS, HealthSampler, encode_links
from ridgemesh.node.health.table import HealthTable

GATEWAY, NEAR, MIDDLE, FAR = ADDRESSES = range(1, 5)  # A chain: each is the parent of the next.


@pytest.fixture(scope="module")
def roster():
    random = Random(1)
    authority = generate_identity(random)
    members = [
        create_member(address, generate_identity(random).public_key, role, f"router{address}")
        for address, role in zip(ADDRESSES, [Role.GATEWAY, *[Role.RELAY] * 3], strict=True)
    ]
    return Roster(sign_roster(authority, 1, members), authority.public_key)


@pytest.fixture
def table(roster):
    table = HealthTable(roster, 0)
    for address in ADDRESSES:
        deliver_report(table, address, 1)
    return table


@pytest.fixture
def monitor():
    return NeighborMonitor(Arena(NeighborMonitor.STATE_BYTES))


def create_neighbor(address, silent_s=0, margin_db=None, interval_s=30):
    return {"short_address": address, "silent_s": silent_s, "interval_s": interval_s, "margin_db": margin_db}


def deliver_report(
    table, reporter, now_s, monitor=None, neighbors=(), has_modem=True, parent=None, load=(), **readings
):
    status = dict.fromkeys(["airtime_s", "handheld_count", "queued_bytes", "packets_dropped"], 0)
    path = [parent] if parent else list(range(reporter - 1, 0, -1))
    status |= {"queue_capacity_bytes": 1, "path": path, "neighbors": neighbors, "overload_percent": 0}
    status |= load
    modem = SimpleNamespace(is_connected=has_modem, readings=readings)
    report = HealthSampler(modem, SimpleNamespace(key_epoch=7), 0).create_report(status, now_s)
    report += monitor.encode_changes(now_s) if monitor else b""
    report += encode_links(neighbors) if reporter == GATEWAY else b""
    table.receive_message(GATEWAY, ADDRESS.pack(reporter) + report, now_s)


def list_states(table, now_s):
    return [record["state"] for record in table.list_records(now_s)]


def observe_silence(monitor, address, end_s, is_child=True, interval_s=30):
    """Observe a neighbor that was last heard at 10 s, and return the times of its probes."""
    return [
        now_s
        for now_s in range(10, end_s, int(OBSERVATION_INTERVAL_S))
        if monitor.observe_neighbors(
            [create_neighbor(address, now_s - 10, interval_s=interval_s)], lambda _: is_child, now_s
        )
    ]


def test_stopped_child_is_silent_after_three_probes_and_up_when_it_is_heard_again(roster, table, monitor):
    assert observe_silence(monitor, MIDDLE, 230) == [145, 175, 205]
    assert not monitor.is_report_due()
    monitor.observe_neighbors([], bool, 235)
    assert monitor.is_report_due()
    deliver_report(table, GATEWAY, 235)
    deliver_report(table, NEAR, 235, monitor)
    assert not monitor.is_report_due()
    copy = HealthTable(roster, 0)
    for part in table.encode_snapshot(235):
        copy.merge_snapshot_part(part, 5)
    assert list_states(table, 235) == list_states(copy, 5) == ["up", "up", "silent", "unconfirmed"]

    monitor.observe_neighbors([create_neighbor(MIDDLE)], lambda _: False, 300)
    assert monitor.is_report_due()
    deliver_report(table, NEAR, 300, monitor)
    assert list_states(table, 300) == ["up"] * 4
    assert monitor.encode_changes(320) == b""


def test_relay_that_another_node_still_hears_stays_up(table, monitor):
    observe_silence(monitor, MIDDLE, 240)
    deliver_report(table, GATEWAY, 230, neighbors=[create_neighbor(MIDDLE, 30)])
    deliver_report(table, NEAR, 240, monitor)
    assert list_states(table, 240) == ["up"] * 4


def test_relay_that_has_reported_another_parent_stays_up(table, monitor):
    observe_silence(monitor, FAR, 240)
    deliver_report(table, FAR, 60, parent=NEAR)
    deliver_report(table, GATEWAY, 240)
    deliver_report(table, MIDDLE, 240, monitor)
    assert list_states(table, 240) == ["up"] * 4


def test_neighbor_that_is_no_child_is_not_probed(monitor):
    assert observe_silence(monitor, MIDDLE, 900, is_child=False) == []
    assert not monitor.is_report_due()


def test_rare_beacons_need_a_longer_silence(monitor):
    assert observe_silence(monitor, MIDDLE, 900, interval_s=300) == [340, 370, 400]


def test_gateway_without_a_modem_is_reported_and_its_lost_neighbors_are_ignored(table, monitor):
    observe_silence(monitor, NEAR, 400)
    deliver_report(table, GATEWAY, 400, monitor, has_modem=False)
    assert list_states(table, 400) == ["no_modem", *["unconfirmed"] * 3]
    deliver_report(table, GATEWAY, 460)
    assert list_states(table, 460) == ["up"] * 4


@pytest.mark.parametrize(
    "readings", [{}, {"battery_voltage_v": 3.712}, {"battery_percent": 0}, {"battery_percent": 100}]
)
def test_record_has_the_battery_and_the_margin_to_the_parent(table, readings):
    deliver_report(table, NEAR, 10, neighbors=[create_neighbor(GATEWAY, margin_db=8.6)], **readings)
    record = table.list_records(10)[1]
    assert {
        key: value for key, value in record["report"].items() if "battery" in key and value is not None
    } == readings
    assert record["links"] == [{"call_sign": "router1", "margin_db": 9}]


@pytest.mark.parametrize(
    ("overloaded", "handheld_counts", "expected_remedies"),
    [
        ([], [80, 60, 40, 20], {}),
        ([MIDDLE, FAR], [80, 60, 40, 20], dict.fromkeys([MIDDLE, FAR], ("add_uplink", MIDDLE))),
        ([NEAR, FAR], [80, 60, 40, 20], {NEAR: ("add_uplink", NEAR), FAR: ("add_uplink", FAR)}),
        ([GATEWAY, NEAR], [80, 60, 40, 20], dict.fromkeys([GATEWAY, NEAR], ("add_uplink", NEAR))),
        ([GATEWAY], [250, 30, 20, 10], {GATEWAY: ("add_gateway", GATEWAY)}),
    ],
)
def test_congested_router_names_the_site_that_limits_it(
    table, overloaded, handheld_counts, expected_remedies
):
    for address, handheld_count in zip(ADDRESSES, handheld_counts, strict=True):
        load = {"handheld_count": handheld_count, "overload_percent": 25 if address in overloaded else 24}
        deliver_report(table, address, 2, load=load)
    records = dict(zip(ADDRESSES, table.list_records(3), strict=True))
    assert [address for address, record in records.items() if record["state"] == "congested"] == overloaded
    assert {address: record["remedy"] for address, record in records.items() if record["remedy"]} == {
        address: {"action": action, "call_sign": f"router{site}"}
        for address, (action, site) in expected_remedies.items()
    }


def test_record_has_the_release_and_key_epoch_also_after_a_snapshot(table, roster):
    """If this fails after a change of the version, update `RELEASE` in core/protocol.py."""
    project = tomllib.loads((Path(__file__).parents[3] / "pyproject.toml").read_text())["project"]
    replica = HealthTable(roster, 0)
    for part in table.encode_snapshot(2):
        replica.merge_snapshot_part(part, 2)
    reports = [record["report"] for source in (table, replica) for record in source.list_records(2)]
    assert {(report["release"], report["key_epoch"]) for report in reports} == {(project["version"], 7)}

"""From radio statuses, through health reports, to the states in a coordinator's table."""

from random import Random

import pytest

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, Roster, create_member, sign_roster
from ridgemesh.node.health import RELAY_REPORT_SIZES, HealthSampler, HealthTable, encode_health_message
from ridgemesh.node.neighbor_monitor import NeighborMonitor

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


def create_neighbor(address, silent_s=0, reception_percent=100, interval_s=30):
    return {
        "short_address": address,
        "silent_s": silent_s,
        "interval_s": interval_s,
        "reception_percent": reception_percent,
    }


def deliver_report(table, reporter, now_s, monitor=None, neighbors=(), has_modem=True):
    status = dict.fromkeys(["airtime_s", "handheld_count", "queued_bytes", "packets_dropped"], 0)
    status |= {"queue_capacity_bytes": 1, "path": list(range(reporter - 1, 0, -1))}
    report = HealthSampler(0).create_report(status, now_s, has_modem)
    report += monitor.encode_changes(now_s) if monitor else b""
    assert len(report) in RELAY_REPORT_SIZES
    table.receive_message(GATEWAY, encode_health_message(reporter, report, neighbors), now_s)


def list_states(table, now_s):
    return [record["state"] for record in table.list_records(now_s)]


def test_stopped_relay_is_silent_after_three_minutes_and_up_when_it_is_heard_again(roster, table, monitor):
    monitor.observe_neighbors([create_neighbor(MIDDLE)], 10)
    monitor.observe_neighbors([create_neighbor(MIDDLE, 170, reception_percent=40)], 180)
    assert not monitor.is_report_due(180)
    monitor.observe_neighbors([], 200)
    assert monitor.is_report_due(200)
    deliver_report(table, GATEWAY, 200)
    deliver_report(table, NEAR, 200, monitor)
    assert not monitor.is_report_due(220)
    copy = HealthTable(roster, 0)
    for part in table.encode_snapshot(200):
        copy.merge_snapshot_part(part, 5)
    assert list_states(table, 200) == list_states(copy, 5) == ["up", "up", "silent", "unconfirmed"]

    monitor.observe_neighbors([create_neighbor(MIDDLE, reception_percent=0)], 300)
    assert monitor.is_report_due(300)
    deliver_report(table, NEAR, 300, monitor)
    assert list_states(table, 300) == ["up"] * 4
    assert monitor.encode_changes(320) == b""


def test_relay_that_another_node_still_hears_stays_up(table, monitor):
    monitor.observe_neighbors([create_neighbor(MIDDLE)], 10)
    deliver_report(table, GATEWAY, 190, neighbors=[create_neighbor(MIDDLE, 30)])
    deliver_report(table, NEAR, 200, monitor)
    assert list_states(table, 200) == ["up"] * 4


def test_weak_link_needs_a_longer_silence(monitor):
    monitor.observe_neighbors([create_neighbor(MIDDLE, reception_percent=50)], 0)
    assert (monitor.is_report_due(700), monitor.is_report_due(900)) == (False, True)


def test_rare_frames_need_a_longer_silence(monitor):
    monitor.observe_neighbors([create_neighbor(MIDDLE, interval_s=200)], 0)
    assert (monitor.is_report_due(800), monitor.is_report_due(1000)) == (False, True)


def test_full_monitor_keeps_the_best_links(table, monitor):
    others = [create_neighbor(address, reception_percent=90) for address in range(10, 50)]
    monitor.observe_neighbors([*others, create_neighbor(FAR)], 10)
    deliver_report(table, GATEWAY, 400, monitor)
    assert list_states(table, 400) == ["up", "up", "up", "silent"]


def test_gateway_without_a_modem_is_reported_and_its_lost_neighbors_are_ignored(table, monitor):
    monitor.observe_neighbors([create_neighbor(NEAR)], 10)
    deliver_report(table, GATEWAY, 400, monitor, has_modem=False)
    assert list_states(table, 400) == ["no_modem", *["unconfirmed"] * 3]
    deliver_report(table, GATEWAY, 460)
    assert list_states(table, 460) == ["up"] * 4

"""Coordinators plan for relays that exist only as their reports, with no radio between them."""

from functools import partial
from itertools import combinations
from random import Random

import pytest
from support.simulation import create_chain, create_scenario_document

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.node.planning.demand import IDLE_TIMEOUT_S
from ridgemesh.node.planning.messages import (
    NO_CELL,
    REPORT_REQUEST,
    CellCount,
    LinkReport,
    TreeReport,
    compute_timing_digest,
    encode_link_report,
    encode_timing,
    encode_tree_report,
    parse_order,
)
from ridgemesh.node.planning.supervisor import PlanSupervisor
from ridgemesh.testbed.scenario.district import create_district
from ridgemesh.testbed.scenario.model import parse_scenario

LINKS = create_chain("gateway0", "relay0", "relay1") + create_chain("gateway1", "relay1", margin_db=3)
MESH_TIME_OFFSET_S = 5000


class ReportingDistrict:
    """Each relay below the first gateway answers at once, unless it is in `deaf`."""

    def __init__(self, links=LINKS, load_per_hour=1200):
        document = create_scenario_document(links=links, coordinator_count=2)
        district = create_district(parse_scenario(document))
        self.roster, self.addresses = district.roster, district.short_addresses
        self.levels_db = {address: {} for name, address in self.addresses.items() if name[0] in "gr"}
        for a, b, margin_db, _ in links:
            self.levels_db[self.addresses[a]][self.addresses[b]] = margin_db
            self.levels_db[self.addresses[b]][self.addresses[a]] = margin_db
        self.gateways = [address for name, address in self.addresses.items() if name[0] == "g"]
        self.gateways.sort(key=self.roster.get_call_sign)
        self.relays = sorted(self.levels_db.keys() - self.gateways)
        self.load_per_hour, self.now_s, self.timebase_id = load_per_hour, 0, b"base"
        self.frequency_counts = dict.fromkeys(self.levels_db, 8)
        self.handheld_counts = dict.fromkeys(self.levels_db, 15)
        self.timings = dict.fromkeys(self.levels_db, encode_timing(RadioParameters()))
        self.has_started, self.message_counts, self.utilizations = False, {}, {}
        self.failed_receivers = set()
        self.adopters = {}  # Of the relays that have left their planned parents, until their next share.
        self.shares, self.orders, self.deaf, self.planners = {}, [], set(), {}
        for address in sorted(self.addresses[f"coordinator{index}"] for index in range(2)):
            self.start_coordinator(address)
        self.first, self.second = self.planners

    def start_coordinator(self, address):
        self.planners[address] = PlanSupervisor(
            self.roster, address, partial(self.deliver, address), Random(1)
        )

    def deliver(self, sender, recipient, message, now_s):
        if recipient in self.planners:
            self.planners[recipient].receive_message(sender, message, now_s)
        elif recipient in self.gateways:
            relay, order = int.from_bytes(message[:2]), message[2:]
            self.orders.append((sender, relay, order))
            if relay not in self.deaf:
                if len(order) == len(REPORT_REQUEST):
                    self.has_started |= order != REPORT_REQUEST
                    for other in self.shares.keys() - self.deaf if order != REPORT_REQUEST else ():
                        self.send_report(other)
                else:
                    self.shares[relay] = parse_order(order).share
                    self.has_started &= not self.shares[relay].is_withdrawal
                    self.adopters.pop(relay, None)
                self.send_report(relay)

    def send_report(self, relay):
        share, gateway = self.shares.get(relay), relay if relay in self.gateways else self.gateways[0]
        frequency = share.frequency if share and not share.is_withdrawal else NO_CELL
        is_in_cell = self.has_started and frequency != NO_CELL
        links = LinkReport(
            share.version if share else 0,
            self.adopters.get(relay, share.parent if share else 0),
            relay in self.adopters,
            self.frequency_counts[relay],
            frequency,
            compute_timing_digest(self.timings[relay]),
            self.utilizations.get(relay, share.utilization) if is_in_cell else None,
            self.levels_db[relay],
            relay in self.failed_receivers,
        )
        data = encode_link_report(links)
        if relay == gateway:
            tree = [relay, *self.relays * (relay == self.gateways[0])]
            cells = [
                CellCount(cell, self.handheld_counts[cell], self.message_counts.get(cell, 0)) for cell in tree
            ]
            mesh_time_s = MESH_TIME_OFFSET_S + self.now_s
            data = encode_tree_report(
                TreeReport(
                    self.timebase_id, mesh_time_s, self.load_per_hour, self.timings[relay], cells, links
                )
            )
        for planner in self.planners.values():
            planner.receive_message(gateway, relay.to_bytes(2) + data, self.now_s)

    def advance_time(self, duration_s):
        for _ in range(duration_s):
            self.now_s += 1
            for gateway in self.gateways if self.now_s % 30 == 1 else ():
                self.send_report(gateway)
            for planner in self.planners.values():
                planner.handle_timer(self.now_s)
                while self.now_s < planner.timer_s < self.now_s + 0.5:  # It computes a plan.
                    planner.handle_timer(planner.timer_s)

    def get_status(self, coordinator=None):
        return self.planners[coordinator or self.first].get_status(self.now_s)

    def list_versions(self):
        return {share.version for share in self.shares.values()}

    def get_structure(self):
        return {relay: (share.parent, share.frequency) for relay, share in self.shares.items()}


def create_planned_district(**options):
    district = ReportingDistrict(**options)
    district.advance_time(400)
    assert district.has_started
    assert district.shares.keys() == district.levels_db.keys() and len(district.list_versions()) == 1
    return district


def test_light_load_gets_a_plan_on_standby_and_a_rise_starts_it_with_the_next_report():
    district = ReportingDistrict(load_per_hour=300)
    district.advance_time(1800)
    assert [share.is_standby for share in district.shares.values()] == [True] * 4
    assert (district.has_started, district.get_status()["state"]) == (False, "contention")
    shares, district.load_per_hour = dict(district.shares), 400
    district.advance_time(2)
    assert (district.has_started, district.get_status()["state"]) == (True, "cells")
    assert district.shares == shares and district.get_status()["unconfirmed"] == []


@pytest.mark.parametrize(("interval_s", "is_started"), [(1, True), (7, False)])
def test_surge_starts_cells_before_the_mean_load_shows_it(interval_s, is_started):
    district = ReportingDistrict(load_per_hour=100)
    district.advance_time(602)
    for _ in range(10):
        district.message_counts = {district.gateways[0]: 2}
        district.send_report(district.gateways[0])
        district.message_counts = {}
        district.advance_time(interval_s)
    assert district.has_started is is_started


@pytest.mark.parametrize("author", ["first", "second"])
@pytest.mark.parametrize(("load_per_hour", "is_started"), [(4800, True), (240, False)])
def test_expected_proofs_start_cells_after_the_first_copies_of_a_broadcast(author, load_per_hour, is_started):
    district = ReportingDistrict(load_per_hour=100)
    district.advance_time(602)
    district.planners[getattr(district, author)].announce_load(load_per_hour, district.now_s)
    district.advance_time(20)
    assert not district.has_started
    district.advance_time(10)
    assert district.has_started is is_started


def test_only_the_lowest_coordinator_plans_and_a_steady_district_gets_no_further_order():
    district = create_planned_district()
    assert {sender for sender, _, _ in district.orders} == {district.first}
    assert district.get_status(district.second)["state"] == "standby"
    district.orders.clear()
    district.handheld_counts = {relay: 14 + relay % 3 for relay in district.levels_db}
    district.advance_time(3600)
    assert district.orders == []


@pytest.mark.parametrize("is_restart", [False, True])
def test_successor_keeps_the_parents_and_frequencies(is_restart):
    district = create_planned_district()
    structure, versions = district.get_structure(), district.list_versions()
    del district.planners[district.first]
    if is_restart:
        district.start_coordinator(district.second)
    district.advance_time(200)
    assert district.get_status(district.second)["state"] == "cells"
    assert district.get_structure() == structure and len(district.list_versions() - versions) == 1


def test_restarted_planner_waits_for_the_reports_of_relays_in_cells():
    district = create_planned_district()
    shares = dict(district.shares)
    district.deaf.update(district.relays)
    district.start_coordinator(district.first)
    district.advance_time(150)
    assert district.shares == shares and district.get_status()["state"] == "surveying"


def test_relay_that_lost_its_share_gets_the_same_one():
    district = create_planned_district()
    shares, relay = dict(district.shares), district.relays[0]
    del district.shares[relay]
    district.send_report(relay)
    district.advance_time(10)
    assert district.shares == shares | {relay: shares[relay]._replace(is_standby=False)}


def test_unconfirmed_share_is_repeated_ever_more_slowly():
    district = create_planned_district()
    relay = district.relays[0]
    del district.shares[relay]
    district.deaf.add(relay)
    district.send_report(relay)
    counts = []
    for _ in range(2):
        district.orders.clear()
        district.advance_time(300)
        counts.append(len(district.orders))
    assert district.get_status()["unconfirmed"] == [district.roster.get_call_sign(relay)]
    assert counts[0] >= 6 and 1 <= counts[1] <= 3


def test_overload_that_silences_a_relay_does_not_block_its_own_new_plan():
    district = ReportingDistrict()
    relay = district.addresses["relay1"]
    district.deaf.add(relay)
    district.advance_time(75)
    assert district.shares == {}
    district.advance_time(45)
    assert district.shares.keys() == district.levels_db.keys() - {relay}
    district.deaf.clear()
    district.advance_time(300)
    assert relay in district.shares


def test_relay_that_is_silent_at_a_light_load_blocks_the_plan_and_is_named():
    district = ReportingDistrict(load_per_hour=100)
    district.deaf.add(district.addresses["relay1"])
    district.advance_time(500)
    district.load_per_hour = 1200
    district.advance_time(600)
    status = district.get_status()
    assert (district.shares, status["state"], status["unreported"]) == ({}, "surveying", ["relay1"])
    district.deaf.clear()
    district.advance_time(300)
    assert len(district.shares) == 4


@pytest.mark.parametrize("has_other_timing", [False, True])
def test_relay_that_cannot_use_cells_withdraws_the_plan(has_other_timing):
    district = create_planned_district()
    if has_other_timing:
        district.timings[district.relays[0]] = encode_timing(RadioParameters(latency_s=0.1))
    else:
        district.frequency_counts[district.relays[0]] = 1
    district.send_report(district.relays[0])
    district.advance_time(700)
    assert district.get_status()["state"] == "unsupported"
    assert district.get_status()["unsupported"] == [district.roster.get_call_sign(district.relays[0])]
    assert all(share.is_withdrawal for share in district.shares.values())


def test_plan_follows_the_bit_rate_of_the_gateways():
    slow, fast = create_planned_district(), ReportingDistrict()
    fast.timings = dict.fromkeys(fast.timings, encode_timing(RadioParameters(bitrate_bps=4000)))
    fast.advance_time(400)
    assert fast.shares[fast.gateways[0]].utilization < slow.shares[slow.gateways[0]].utilization - 0.1


def test_plan_uses_only_the_frequencies_that_every_relay_has():
    district = ReportingDistrict()
    district.frequency_counts[district.relays[0]] = 3
    district.advance_time(400)
    assert {share.frequency for share in district.shares.values()} == {0, 1, 2}


def test_too_few_frequencies_for_a_dense_district_are_refused():
    names = ["gateway0", "gateway1", *(f"relay{index}" for index in range(8))]
    district = ReportingDistrict([[a, b, 12, 0] for a, b in combinations(names, 2)])
    district.frequency_counts = dict.fromkeys(district.levels_db, 3)
    district.advance_time(400)
    assert (district.shares, district.get_status()["state"]) == ({}, "too_few_frequencies")


def test_tree_of_a_failed_gateway_moves_and_keeps_its_frequencies():
    district = create_planned_district()
    frequencies = [district.shares[relay].frequency for relay in district.relays]
    del district.gateways[0]
    district.advance_time(150)
    assert {district.shares[relay].root for relay in district.relays} == {district.addresses["gateway1"]}
    assert [district.shares[relay].frequency for relay in district.relays] == frequencies


@pytest.mark.parametrize("has_busy_senders", [False, True])
def test_crowd_moves_a_relay_to_the_other_tree(has_busy_senders):
    district = create_planned_district()
    relay = district.addresses["relay1"]
    assert district.shares[relay].root == district.addresses["gateway0"]
    if has_busy_senders:
        district.load_per_hour = 2200
        district.message_counts = dict.fromkeys(district.levels_db, 2) | {district.addresses["gateway0"]: 20}
    else:
        district.handheld_counts[district.addresses["gateway0"]] = 120
    district.advance_time(700)
    assert district.shares[relay].root == district.addresses["gateway1"]


def test_measured_utilization_moves_a_relay_that_the_counts_would_leave():
    district = create_planned_district(links=[*LINKS[:2], *create_chain("gateway1", "relay1", margin_db=3.5)])
    gateway, relay = district.addresses["gateway0"], district.addresses["relay1"]
    district.advance_time(700)
    assert district.shares[relay].root == gateway
    district.utilizations = {gateway: 0.95, district.addresses["relay0"]: 0.95}
    district.send_report(district.addresses["relay0"])
    district.advance_time(700)
    assert district.shares[relay].root == district.addresses["gateway1"]


def test_plan_outlasts_a_short_pause_and_is_withdrawn_after_a_long_one():
    district = create_planned_district()
    district.load_per_hour = 100
    district.advance_time(round(IDLE_TIMEOUT_S) - 60)
    assert not any(share.is_withdrawal for share in district.shares.values())
    district.advance_time(120)
    assert all(share.is_withdrawal for share in district.shares.values())
    district.load_per_hour = 1500
    district.advance_time(240)
    assert district.has_started and not any(share.is_withdrawal for share in district.shares.values())


def test_new_timebase_gets_a_new_plan():
    district = create_planned_district()
    district.timebase_id = b"next"
    district.advance_time(60)
    assert {parse_order(order).timebase_id for _, _, order in district.orders[-4:]} == {b"next"}


def test_truncated_reports_are_refused_and_change_nothing():
    district = create_planned_district()
    status, gateway = district.get_status(), district.gateways[0]
    for reporter, size_bytes in (
        (gateway, 3),
        (gateway, 12),
        (gateway, 16),
        (gateway, 33),
        (district.relays[0], 5),
    ):
        with pytest.raises(MalformedPacketError):
            district.planners[district.first].receive_message(
                gateway, reporter.to_bytes(2) + bytes(size_bytes), 400
            )
    assert district.get_status() == status


@pytest.mark.parametrize(("load_per_hour", "expected_names"), [(100, {"gateway0", "relay0"}), (1200, set())])
def test_crowd_revises_only_its_own_tree_and_only_on_standby(load_per_hour, expected_names):
    """A running cell measures its own load."""
    links = create_chain("gateway0", "relay0") + create_chain("gateway1", "gateway2")
    district = ReportingDistrict(links, load_per_hour)
    district.advance_time(400)
    shares = dict(district.shares)
    district.handheld_counts[district.addresses["relay0"]] = 150
    district.advance_time(700)
    revised = {
        name for name, relay in district.addresses.items() if district.shares.get(relay) != shares.get(relay)
    }
    assert revised == expected_names and len(shares) == 4


def test_relay_that_returns_from_a_long_outage_needs_no_revision():
    district = ReportingDistrict(create_chain("gateway0", "relay0"))
    district.handheld_counts[district.relays[0]] = 1
    district.advance_time(400)
    shares, relay = dict(district.shares), district.relays.pop()
    del district.shares[relay]
    district.advance_time(900)
    assert list(district.planners[district.first].describe_cells(district.now_s)) == ["gateway0"]
    district.relays.append(relay)
    district.send_report(relay)
    district.advance_time(60)
    assert district.shares == shares | {relay: shares[relay]._replace(is_standby=False)}


@pytest.mark.parametrize("has_restarted", [False, True])
def test_displaced_relay_returns_twice_only_if_a_restart_explains_its_move(has_restarted):
    district = create_planned_district(links=[*LINKS[:2], *create_chain("gateway0", "relay1", margin_db=3)])
    district.advance_time(900)
    gateway, parent, child = (district.addresses[name] for name in ("gateway0", "relay0", "relay1"))
    if has_restarted:
        del district.shares[parent]
        district.send_report(parent)
    for _ in range(2):
        share = district.shares[child]
        assert share.parent == parent
        district.adopters[child] = gateway
        district.send_report(child)
        district.advance_time(150)
        assert district.shares[child].version != share.version
    assert district.shares[child].parent == (parent if has_restarted else gateway)


@pytest.mark.slow
@pytest.mark.parametrize(("load_per_hour", "has_started"), [(50, False), (100, True)])
def test_dense_district_starts_cells_at_a_load_that_its_one_channel_can_deliver(load_per_hour, has_started):
    names = [*(f"gateway{index}" for index in range(5)), *(f"relay{index}" for index in range(16))]
    links = [link for pair in combinations(names, 2) for link in create_chain(*pair, margin_db=8)]
    district = ReportingDistrict(links, load_per_hour)
    district.advance_time(400)
    assert district.has_started == has_started
    assert any(share.is_aligned for share in district.shares.values())


def test_branch_leaves_a_gateway_that_reports_a_failed_receiver():
    district = create_planned_district()
    district.failed_receivers.add(district.addresses["gateway0"])
    district.advance_time(100)
    assert {district.shares[relay].root for relay in district.relays} == {district.addresses["gateway1"]}


def test_displaced_relay_is_not_sent_back_to_a_parent_that_does_not_answer():
    district = create_planned_district(links=[*LINKS[:2], *create_chain("gateway0", "relay1", margin_db=3)])
    gateway, parent, child = (district.addresses[name] for name in ("gateway0", "relay0", "relay1"))
    version = district.shares[child].version
    district.deaf.add(parent)
    district.adopters[child] = gateway
    district.send_report(child)
    district.advance_time(40)
    assert district.shares[child].version == version
    district.advance_time(30)
    assert district.shares[child].parent == gateway


@pytest.mark.parametrize(("load_delay_s", "has_started"), [(0, True), (400, False)])
def test_large_district_has_a_plan_before_its_last_relay_reports(load_delay_s, has_started):
    """After `load_delay_s`, that relay has ignored the requests, so it may be unable to retune."""
    links = [
        link
        for tree in range(13)
        for link in create_chain(f"gateway{tree}", *(f"relay{3 * tree + depth}" for depth in range(3)))
    ]
    district = ReportingDistrict(links, load_per_hour=10)
    district.deaf.add(district.addresses["relay38"])
    for relay in set(district.relays) - district.deaf:
        district.send_report(relay)
    district.advance_time(100)
    assert district.shares.keys() == district.levels_db.keys() - district.deaf and not district.has_started
    district.advance_time(load_delay_s)
    district.load_per_hour = 1200
    district.advance_time(40)
    assert district.has_started == has_started

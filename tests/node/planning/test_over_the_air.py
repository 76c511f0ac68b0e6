"""The survey, the plan and its withdrawal cross the simulated radio."""

import math
from dataclasses import replace

import pytest
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.cli.network import _format_router
from ridgemesh.incident.groups import GroupService
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.factory import create_node
from ridgemesh.node.planning import demand
from ridgemesh.node.planning.messages import PlanOrder, encode_order
from ridgemesh.node.planning.reporter import PlanReporter
from ridgemesh.radio.access.cells.plan import Appointment, RelayPlan

LINKS = [
    *create_chain("gateway0", "relay0", "relay1", "handheld0"),
    *create_chain("gateway1", "relay1", margin_db=5),
    *create_chain("gateway1", "handheld1"),
    *create_chain("relay0", "handheld2"),
]


def create_district(startup_s=120, coordinator_count=2, **radio):
    radio = {"frequency_count": 8} | radio
    return create_simulation(
        links=LINKS, coordinator_count=coordinator_count, radio=radio, startup_s=startup_s
    )


def list_modes(district):
    return [node.get_node_status()["radio"]["cell"]["mode"] for node in district.gateways + district.relays]


def exchange_texts(district, round_count, interval_s):
    """Each handheld writes to a coordinator once in each round. All texts must be proven."""
    coordinator = next(node for node in district.coordinators if node.node)
    sends = []
    for index in range(round_count):
        sends += [(node, node.send_text(coordinator.address, f"Text {index}")) for node in district.handhelds]
        district.advance_time(interval_s)
    district.wait_until(
        lambda: all(node.get_status(id_) is MessageStatus.DELIVERED for node, id_ in sends), 300
    )


@pytest.fixture
def busy_district(monkeypatch):
    """A district in cells. A lower threshold spares the test thousands of messages."""
    monkeypatch.setattr(demand, "START_LOAD_PER_HOUR", 200)
    monkeypatch.setattr(demand, "START_MEAN_LOAD_PER_HOUR", 100)
    district = create_district()
    exchange_texts(district, 14, 30)
    assert list_modes(district) == ["cell"] * 4
    return district


def get_planner(district):
    (planner,) = (
        node for node in district.coordinators if node.node and node.node.planner.state != "standby"
    )
    return planner


def test_load_starts_cells_from_reported_links(busy_district):
    relay0, relay1 = (node.node.radio.plan for node in busy_district.relays)
    assert (relay0.depth, relay1.depth, relay0.children[0]) == (1, 2, relay1.appointment)
    planner = get_planner(busy_district)
    assert planner.get_node_status()["cell_plan"]["unconfirmed"] == []
    records = {record["call_sign"]: record for record in call_node(planner, planner.node.list_health_records)}
    for gateway in "gateway0", "gateway1":  # The gateways are three hops apart, and may share a frequency.
        assert len({records[name]["cell"]["frequency"] for name in (gateway, "relay0", "relay1")}) == 3
    utilization = records["relay0"]["cell"]["utilization"]
    assert f"cell on frequency {relay0.frequency}, {utilization:.0%} busy" in _format_router(
        records["relay0"]
    )
    exchange_texts(busy_district, 2, 30)
    busy_district.assert_promises_kept()


@pytest.mark.slow
def test_cells_outlast_the_planner_and_its_successor_takes_over(busy_district):
    version = busy_district.relays[1].node.radio.plan.version
    busy_district.crash_node(get_planner(busy_district))
    exchange_texts(busy_district, 14, 30)
    assert list_modes(busy_district) == ["cell"] * 4
    assert busy_district.relays[1].node.radio.plan.version != version
    busy_district.assert_promises_kept()


@pytest.mark.slow
def test_restarted_relay_gets_its_share_again(busy_district):
    relay = busy_district.relays[0]
    frequency = relay.node.radio.plan.frequency
    busy_district.crash_node(relay)
    busy_district.restart_node(relay)
    exchange_texts(busy_district, 20, 30)
    assert list_modes(busy_district) == ["cell"] * 4 and relay.node.radio.plan.frequency == frequency
    busy_district.assert_promises_kept()


@pytest.mark.slow
def test_idle_district_returns_to_contention(busy_district):
    busy_district.advance_time(demand.IDLE_TIMEOUT_S + 500)
    assert list_modes(busy_district) == ["contention"] * 4
    exchange_texts(busy_district, 1, 0)
    busy_district.assert_promises_kept()


def test_nothing_is_reported_with_too_few_frequencies():
    district = create_district(400, frequency_count=2)
    assert all("cell_plan" not in node.get_node_status() for node in district.coordinators)


def test_relay_ignores_orders_that_it_must_not_follow():
    district = create_district(coordinator_count=0)
    gateway, relay = district.gateways[0], district.relays[0]
    parent, address = (district.district.short_addresses[node.name] for node in (gateway, relay))
    timebase_id = relay.node.radio.clock.timebase_id
    share = RelayPlan(7, 9000, 1, 12, parent, 2, Appointment(address, 3, 6), root=parent)

    def send_order(data):
        gateway.node.receive_plan_order(address.to_bytes(2) + data, gateway.host.now_s)
        gateway.host.schedule_timer()
        district.advance_time(30)
        return relay.node.radio.plan

    assert send_order(encode_order(PlanOrder(timebase_id, share))) == share
    newer = share._replace(version=8, effective_s=9100)
    for order in [
        PlanOrder(timebase_id, newer._replace(effective_s=8000)),
        PlanOrder(bytes(4), newer),
        PlanOrder(timebase_id, newer._replace(frequency=8)),
        PlanOrder(timebase_id, newer._replace(appointment=Appointment(parent, 3, 6))),
    ]:
        assert send_order(encode_order(order)) == share
    assert send_order(encode_order(PlanOrder(timebase_id, newer))[:-1]) == share
    assert send_order(encode_order(PlanOrder(timebase_id, newer))) == newer


def create_standby_district(**options):
    district = create_simulation(links=LINKS, radio={"frequency_count": 8}, startup_s=400, **options)
    assert list_modes(district) == ["contention"] * 4
    return district


def start_cells(district):
    """Send 1,800 texts an hour for two minutes."""
    exchange_texts(district, 20, 6)
    district.wait_until(lambda: list_modes(district) == ["cell"] * 4, 60)


@pytest.mark.slow
def test_load_starts_the_plan_on_standby_and_no_former_child_counts_as_lost():
    district = create_standby_district()
    shares = [node.node.radio.plan for node in district.relays]
    start_cells(district)
    assert [node.node.radio.plan._replace(is_standby=True) for node in district.relays] == shares
    exchange_texts(district, 12, 30)
    records = call_node(district.coordinators[0], district.coordinators[0].node.list_health_records)
    assert {record["state"] for record in records} == {"up"}


@pytest.mark.slow
def test_relay_without_a_share_follows_the_start(monkeypatch):
    district = create_standby_district()
    relay = district.relays[0]
    monkeypatch.setattr(PlanReporter, "_is_applicable", lambda self, order, radio: False)
    district.crash_node(relay)
    district.restart_node(relay)
    district.advance_time(200)
    start_cells(district)
    assert relay.node.radio.plan.version == 0
    exchange_texts(district, 2, 30)
    district.assert_promises_kept()


@pytest.mark.slow
def test_modem_that_is_slower_than_its_settings_prevents_cells():
    district = create_standby_district(extra_preamble_s=0.15)
    exchange_texts(district, 40, 8)
    district.advance_time(900)
    status = district.coordinators[0].get_node_status()["cell_plan"]
    assert status["state"] == "unsupported" and "gateway0" in status["unsupported"]
    assert list_modes(district) == ["contention"] * 4


@pytest.mark.slow
def test_gateway_keeps_its_cell_when_its_uplink_returns(busy_district):
    gateway = busy_district.gateways[1]
    busy_district.apply_event("uplink_outage", node=gateway, duration_s=300)
    busy_district.wait_until(lambda: gateway.node.radio.parent and gateway.node.radio.has_uplink, 290)
    exchange_texts(busy_district, 1, 0)
    busy_district.wait_until(lambda: not gateway.node.radio.parent, 400)
    for _ in range(30):
        assert list_modes(busy_district)[1] == "cell"
        busy_district.advance_time(5)
    exchange_texts(busy_district, 1, 0)


@pytest.mark.slow
def test_handhelds_reach_each_other_while_all_uplinks_are_lost(busy_district):
    for gateway in busy_district.gateways:
        busy_district.apply_event("uplink_outage", node=gateway, duration_s=900)
    busy_district.advance_time(300)
    sender, recipient, _ = busy_district.handhelds
    message_id = sender.send_text(recipient.address, "Text without an uplink")
    busy_district.wait_until(lambda: sender.get_status(message_id) is MessageStatus.DELIVERED, 300)
    busy_district.advance_time(600)
    exchange_texts(busy_district, 12, 30)
    assert list_modes(busy_district) == ["cell"] * 4


@pytest.mark.slow
def test_branch_leaves_a_relay_that_receives_nothing(busy_district):
    links = [[name, "relay0", -30, 1, 20, 0] for name in ("gateway0", "relay1", "handheld2")]
    busy_district.apply_event("set_links", node="relay0", links=links)
    handheld = busy_district.handhelds[0]
    message_id = handheld.send_text(busy_district.coordinators[0].address, "Text from the branch")
    busy_district.wait_until(lambda: handheld.get_status(message_id) is MessageStatus.DELIVERED, 300)


def create_node_with_fixed_frequency(context, now_s):
    """The first handheld has a modem for one frequency."""
    if context.roster and context.roster.get_call_sign(context.membership.short_address) == "handheld0":
        parameters = replace(context.radio_parameters, frequency_count=1, retune_s=None)
        context = replace(context, radio_parameters=parameters)
    return create_node(context, now_s)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize("boots_late", [False, True])
def test_handheld_that_cannot_retune_gets_a_cell_on_its_frequency(monkeypatch, boots_late, seed):
    monkeypatch.setattr(demand, "IDLE_TIMEOUT_S", math.inf)
    monkeypatch.setattr(demand, "START_LOAD_PER_HOUR", 200)
    district = create_standby_district(seed=seed, node_factory=create_node_with_fixed_frequency)
    (fixed, *others), coordinator = district.handhelds, district.coordinators[0]
    if boots_late:
        district.crash_node(fixed)
    for index in range(30):
        others[index % 2].send_text(coordinator.address, f"Text {index}")
        district.advance_time(2)
    district.wait_until(lambda: list_modes(district) == ["cell"] * 4, 120)
    if boots_late:
        district.advance_time(600)
        district.restart_node(fixed)
    for timeout_s in 600, 120:  # The second text shows that the relay keeps the frequency.
        message_id = fixed.send_text(coordinator.address, "Text from one frequency")
        district.wait_until(
            lambda id_=message_id: fixed.get_status(id_) is MessageStatus.DELIVERED, timeout_s
        )
        district.advance_time(2000)
    assert list_modes(district) == ["cell"] * 4
    district.assert_promises_kept()


@pytest.mark.slow
def test_callout_in_a_quiet_district_is_proven_in_cells():
    links = [*create_chain("gateway0", "relay0"), *create_chain("gateway1", "relay1")]
    links += [link for index in range(60) for link in create_chain(f"relay{index % 2}", f"handheld{index}")]
    district = create_simulation(
        links=links, radio={"frequency_count": 8}, startup_s=900, backbone={"announces_per_s": 0}
    )
    assert set(list_modes(district)) == {"contention"}
    coordinator = district.coordinators[0]
    service = GroupService(coordinator.node.messenger)
    call_node(coordinator, lambda now_s: service.send_group_message(None, "Muster", now_s, is_callout=True))
    # The proof window of contention would be 300 s.
    district.wait_until(lambda: not coordinator.node.messenger.bundler.pending_count, 240)
    assert set(list_modes(district)) == {"cell"}

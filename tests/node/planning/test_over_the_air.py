"""The survey, the plan and its withdrawal cross the simulated radio."""

import pytest
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.cli.network import _format_router
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.planning import demand
from ridgemesh.node.planning.messages import PlanOrder, encode_order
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

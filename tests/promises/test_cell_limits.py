"""The open limits of scheduled cells, each in a district that is small enough to be quick."""

from dataclasses import replace

import pytest
from support.simulation import Simulation, create_chain, create_simulation

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.node.planning.messages import PlanOrder, encode_order
from ridgemesh.radio.access.cells.plan import Appointment, RelayPlan
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.uplinks import list_names
from ridgemesh.testbed.sim.simulator import Simulator

OPTIONS = GeneratorOptions(
    seed=1103, coordinators=2, outsiders=4, field=True, command=True, frequencies=8, duration=150, drain=125
)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def measure_on_time_share(crashes_gateway=False, **options):
    document = generate_scenario(replace(OPTIONS, **options))
    document["backbone"] = document["backbone"] | {"destinations": 200, "announces_per_s": 1}
    document["events"] = [event for event in document["events"] if event["type"] != "announce_burst"]
    if crashes_gateway:
        crash = {"type": "crash", "node": list_names(document, "gateway")[0], "disk": "keep"}
        document["events"].append(crash | {"at_s": options["warmup"] - 100, "duration_s": 10_000})
    return Simulator(parse_scenario(document)).run_scenario()["on_time_share"]


@pytest.mark.slow
@expect_failure("one half-duplex gateway carries about 3,000 messages an hour")
def test_crowd_behind_one_gateway_is_on_time():
    options = {"relays": 3, "gateways": 1, "handhelds": 90, "crowd": "area"}
    assert measure_on_time_share(load=4500, warmup=600, **options) >= 0.97


@pytest.mark.slow
@expect_failure("the backlog from the overloaded channel drains slowly")
def test_dense_district_is_on_time_soon_after_its_load_starts():
    options = {"relays": 20, "gateways": 6, "handhelds": 200, "dense": True, "frequencies": 16}
    assert measure_on_time_share(load=6000, warmup=300, **options) >= 0.97


@pytest.mark.slow
@expect_failure("the remaining tree is saturated, and every message in it is late")
def test_messages_are_on_time_after_the_death_of_a_busy_gateway():
    options = {"relays": 6, "gateways": 2, "handhelds": 90}
    assert measure_on_time_share(crashes_gateway=True, load=3000, warmup=700, **options) >= 0.97


@expect_failure("only the district key authenticates an order on the radio")
def test_relay_refuses_a_share_that_its_parent_has_forged():
    links = create_chain("gateway0", "relay0", "relay1", "handheld0")
    district = create_simulation(links=links, coordinator_count=0, radio={"frequency_count": 8})
    forger, victim = district.relays
    parent, address = (district.district.short_addresses[node.name] for node in district.relays)
    share = RelayPlan(7, 9000, 1, 12, parent, 2, Appointment(address, 3, 6))
    order = encode_order(PlanOrder(victim.node.radio.clock.timebase_id, share))
    forger.node.radio.send_packet(Packet(PacketKind.PLAN, UPLINK_ADDRESS, address, order), forger.host.now_s)
    forger.host.schedule_timer()
    district.advance_time(60)
    assert victim.node.radio.plan is None


@pytest.mark.slow
@expect_failure("a solicitation is not aimed at an access window, so a busy cell's relay can miss each one")
def test_restarted_relay_joins_the_busy_cell_that_it_has_found():
    sizes = {"relays": 3, "gateways": 1, "handhelds": 24, "coordinators": 1, "outsiders": 0}
    document = generate_scenario(
        replace(OPTIONS, seed=7441, warmup=300, duration=1500, drain=600, load=2000, **sizes)
    )
    document["backbone"] = document["backbone"] | {"destinations": 200, "announces_per_s": 0.1}
    document["events"] = [event for event in document["events"] if event["type"] != "announce_burst"]
    simulation = Simulation(parse_scenario(document))
    simulation.advance_time(700)
    relay, modes = simulation.relays[0], []
    simulation.crash_node(relay)
    simulation.restart_node(relay)
    for _ in range(24):
        simulation.advance_time(5)
        modes.append(relay.get_node_status()["radio"]["cell"]["mode"])
    assert "cell" in modes[modes.index("solicitation") :]

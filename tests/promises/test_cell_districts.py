"""Whole nodes in scheduled cells, with a plan that the simulator gives to the relays."""

from dataclasses import replace

import pytest
from support.membership import LINKS, assert_text_is_delivered, list_frames, list_outdated_nodes, revoke_node
from support.simulation import Simulation, create_scenario_document

from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.updates.updater import KEY_RETIREMENT_AGE_S
from ridgemesh.radio.wire.frame import parse_frame
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

pytestmark = pytest.mark.slow


def list_modes(simulation):
    nodes = simulation.handhelds + simulation.relays + simulation.gateways
    return {node.name: node.get_node_status()["radio"]["cell"]["mode"] for node in nodes if node.node}


def create_cell_district(seed=1):
    document = create_scenario_document(
        seed, links=LINKS, radio={"frequency_count": 8}, backbone={"announces_per_s": 0.1}, warmup_s=540
    )
    simulation = Simulation(replace(parse_scenario(document), has_given_plan=True))
    simulation.advance_time(400)
    assert set(list_modes(simulation).values()) == {"cell"}
    return simulation


def test_revocation_and_new_key_spread_without_leaving_the_cells():
    simulation = create_cell_district()
    (member, lost, distant), (base,) = simulation.handhelds, simulation.coordinators
    start_count = len(list_frames(simulation))
    revoke_node(simulation, lost)
    simulation.wait_until(lambda: list_outdated_nodes(simulation) == [lost], timeout_s=600)
    frames = [parse_frame(data) for data in list_frames(simulation)[start_count:]]
    assert all(frame.header or frame.update for frame in frames)
    simulation.crash_node(lost)
    simulation.advance_time(KEY_RETIREMENT_AGE_S)
    assert_text_is_delivered(simulation, member, distant)
    assert_text_is_delivered(simulation, base, member)
    assert set(list_modes(simulation).values()) == {"cell"}
    simulation.assert_promises_kept()


def test_handheld_that_has_missed_a_key_fetches_it_from_a_cell():
    simulation = create_cell_district()
    absent, lost, _ = simulation.handhelds
    simulation.crash_node(absent)
    simulation.crash_node(lost)
    revoke_node(simulation, lost)
    simulation.advance_time(KEY_RETIREMENT_AGE_S + 600)
    simulation.restart_node(absent)
    assert_text_is_delivered(simulation, absent, simulation.coordinators[0])


@pytest.mark.parametrize("name", ["gateway0", "relay0", "relay1", "handheld0"])
def test_messages_flow_again_after_a_restart(name):
    simulation = create_cell_district()
    simulation.apply_event("crash", node=name, duration_s=20, disk="keep")
    simulation.advance_time(30)
    assert_text_is_delivered(simulation, simulation.handhelds[0], simulation.coordinators[0])
    assert_text_is_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0])
    simulation.assert_promises_kept()


def test_busy_sender_keeps_up_although_its_proofs_wait_for_appointments():
    simulation = create_cell_district()
    handheld, message_ids = simulation.handhelds[0], []
    for index in range(60):
        message_ids.append(handheld.send_text(simulation.coordinators[0].address, f"Report {index}"))
        simulation.advance_time(7)
    simulation.advance_time(90)
    assert {handheld.get_status(message_id) for message_id in message_ids} == {MessageStatus.DELIVERED}


def test_small_district_carries_1000_messages_an_hour_for_each_gateway():
    options = GeneratorOptions(
        seed=1103, load=2000, relays=6, gateways=2, handhelds=60, coordinators=2, outsiders=10, field=True
    )
    options = replace(options, frequencies=8, given_plan=True, warmup=600, duration=600, drain=120)
    document = generate_scenario(options)
    document["backbone"] = document["backbone"] | {"announces_per_s": 1}
    report = Simulator(parse_scenario(document)).run_scenario()
    assert report["messages"]["measured"] > 250 and report["on_time_share"] >= 0.97
    assert report["violations"] == []

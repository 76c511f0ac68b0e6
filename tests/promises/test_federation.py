"""A district on three federated hubs, through the failure of each."""

import math
from functools import cache
from itertools import product
from random import Random

import pytest
from support.federation import FAULTS, HUB_COUNT, FederatedBackbone
from support.simulation import call_node, create_simulation
from support.traffic import assert_two_way_contact, is_proven

from ridgemesh.testbed.report.summary import compute_time_to_proof_s
from ridgemesh.testbed.scenario.generator import create_send

FAULT_START_S, FAULT_END_S = 700, 900
SEND_INTERVAL_S = 3
DELAY_MAX_S = 60
CASES = list(product([1, 2, 3], FAULTS, range(HUB_COUNT)))
# At 1 kbit/s, collisions alone change single proof times by over a minute between two runs.
FAST_RADIO = {"bitrate_bps": 50_000, "preamble_s": 0.005, "sense_delay_s": 0.001}


def get_hub_index(node):
    return node.get_node_status()["uplink"]["hub_index"]


def create_federated_simulation(seed=1, **options):
    simulation = create_simulation(seed, startup_s=0, **options)
    return simulation, FederatedBackbone(simulation)


@pytest.mark.parametrize("is_link_cut", [False, True])
def test_nodes_that_reach_different_hubs_exchange_messages(is_link_cut):
    simulation, backbone = create_federated_simulation(handheld_count=1, outsider_count=1)
    peers = simulation.coordinators[0], simulation.outsiders[0]
    for peer in peers:
        backbone.block_client(peer.name, 0, 2)
    if is_link_cut:
        backbone.cut_link(0, 1)
    simulation.advance_time(120)
    for peer in peers:
        assert_two_way_contact(simulation, simulation.handhelds[0], peer)
    assert list(map(get_hub_index, (simulation.gateways[0], *peers))) == [0, 1, 1]
    simulation.assert_promises_kept()


def test_nodes_stay_on_the_last_remaining_hub():
    simulation, backbone = create_federated_simulation(handheld_count=1)
    simulation.advance_time(120)
    for index in 0, 1:
        backbone.start_fault("kill", index)
    simulation.advance_time(60)
    connection_count = simulation.gateways[0].get_node_status()["uplink"]["connection_count"]
    simulation.advance_time(400)
    assert_two_way_contact(simulation, simulation.handhelds[0], simulation.coordinators[0])
    assert simulation.gateways[0].get_node_status()["uplink"]["connection_count"] == connection_count


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("hub_index", [0, 1])
@pytest.mark.parametrize("is_outbound", [False, True])
@pytest.mark.parametrize("is_direct", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_lxmf_packet_that_is_lost_with_a_hub_is_repeated(fault, hub_index, is_outbound, is_direct):
    simulation, backbone = create_federated_simulation(
        handheld_count=1, outsider_count=1, radio=FAST_RADIO, backbone={"announces_per_s": 0.1}
    )
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    outsider.host.backbones = backbone.backbones[1:] + backbone.backbones[:1]
    simulation.advance_time(60)
    assert_two_way_contact(simulation, handheld, outsider)
    backbone.start_fault(fault, hub_index)
    sender, recipient = (handheld, outsider) if is_outbound else (outsider, handheld)
    send_message = sender.node.messenger.send_message
    message = call_node(sender, send_message, recipient.address, "Status?", is_direct=is_direct)
    simulation.wait_until(lambda: is_proven(sender, message.message_id), DELAY_MAX_S)


@cache
def measure_proof_times_s(seed, fault=None, hub_index=0):
    """Return each message's time to proof."""
    random, events = Random(seed), []
    for at_s in range(FAULT_START_S - 200, FAULT_END_S + 150, SEND_INTERVAL_S):
        handheld, other_handheld = (f"handheld{index}" for index in random.sample(range(30), 2))
        peers = [f"coordinator{random.randrange(3)}", other_handheld, f"outsider{random.randrange(3)}"]
        pair = random.sample([handheld, *random.choices(peers, (8, 1, 1))], 2)
        events.append(create_send(at_s, *pair, text=f"Segment {at_s} is clear"))
    simulation, backbone = create_federated_simulation(
        seed,
        gateway_count=3,
        handheld_count=30,
        coordinator_count=3,
        outsider_count=3,
        events=events,
        radio=FAST_RADIO,
    )
    for name, host in simulation.hosts.items():  # A third of the nodes prefer each hub.
        first_index = int(name[-1]) % HUB_COUNT
        host.backbones = backbone.backbones[first_index:] + backbone.backbones[:first_index]
    simulation.advance_time(FAULT_START_S)
    if fault:
        backbone.start_fault(fault, hub_index)
    simulation.advance_time(FAULT_END_S - FAULT_START_S)
    backbone.end_fault(hub_index)
    simulation.advance_time(600)
    simulation.assert_promises_kept()
    records = simulation.runner.recorder.messages.records.values()
    assert len(records) == len(events)
    return {(r.event.at_s, r.event.sender, r.event.recipient): compute_time_to_proof_s(r) for r in records}


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "fault", "hub_index"), CASES)
def test_failure_of_one_hub_loses_nothing_and_delays_no_proof_by_over_60_s(seed, fault, hub_index):
    expected_times_s, times_s = measure_proof_times_s(seed), measure_proof_times_s(seed, fault, hub_index)
    assert max(times_s.values()) < math.inf
    delay_s = max(time_s - expected_times_s[key] for key, time_s in times_s.items())
    print(f"{seed=} {fault=} {hub_index=} {delay_s=:.0f}")
    assert delay_s <= DELAY_MAX_S


def test_nodes_leave_a_silent_hub_within_seconds():
    simulation, backbone = create_federated_simulation(handheld_count=1)
    simulation.advance_time(120)
    backbone.start_fault("partition", 0)
    nodes = simulation.gateways[0], simulation.coordinators[0]
    simulation.wait_until(lambda: all(get_hub_index(node) == 1 for node in nodes), 8)
    assert_two_way_contact(simulation, simulation.handhelds[0], simulation.coordinators[0])

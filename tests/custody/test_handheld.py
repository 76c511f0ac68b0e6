"""Forwarding and carrying, in simulated districts with the promise checker."""

from collections import Counter
from random import Random

import pytest
from support.canyon import (
    create_canyon,
    create_clique,
    create_node_without_custody,
    create_team,
    get_custody,
    list_peer_frames,
    move_node,
    submit_message,
    wait_for_delivery,
)
from support.membership import revoke_node
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.custody.neighbors import AIRTIME_BURST_S, AIRTIME_SHARE
from ridgemesh.custody.own_bundles import COPY_COUNTS
from ridgemesh.custody.ports import MessageClass
from ridgemesh.custody.store import MEMBER_QUOTA
from ridgemesh.custody.wire import CustodyStatus, Receipt


@pytest.mark.parametrize("chain_length", [1, 2])
def test_messages_pass_in_both_directions(chain_length):
    simulation = create_canyon(chain_length, extra_links=create_chain("gateway0", "handheld9"))
    hidden, distant = simulation.handhelds[-2:]
    coordinator = simulation.coordinators[0]
    wait_for_delivery(simulation, hidden, submit_message(simulation, hidden, "sos"), 60)
    for sender, recipient in (
        (coordinator, hidden),
        (distant, hidden),
        (hidden, distant),
        (simulation.handhelds[0], hidden),
    ):
        wait_for_delivery(simulation, sender, sender.send_text(recipient.address, "Segment 3 clear"))
    assert (
        coordinator.get_node_status()["messages"]["reached_through_handhelds"][-1]["through"] == "handheld0"
    )
    assert hidden.get_node_status()["custody"]["through"] == f"handheld{chain_length - 1}"
    simulation.assert_promises_kept()


def test_third_handheld_does_not_forward():
    simulation = create_canyon(3)
    hidden = simulation.handhelds[-1]
    assert hidden.get_node_status()["custody"]["through"] is None


def test_member_with_its_own_route_is_no_longer_listed():
    simulation = create_canyon()
    hidden, coordinator = simulation.handhelds[-1], simulation.coordinators[0]
    assert coordinator.get_node_status()["messages"]["reached_through_handhelds"]
    move_node(simulation, hidden, simulation.relays[0])
    simulation.advance_time(180)
    assert coordinator.get_node_status()["messages"]["reached_through_handhelds"] == []


def test_runner_takes_an_sos_out_across_its_restart_and_brings_back_the_proof_and_an_order():
    simulation, (runner, injured) = create_team(2)
    coordinator = simulation.coordinators[0]
    sos_id = submit_message(simulation, injured, "sos")
    simulation.advance_time(60)
    assert get_custody(injured, sos_id) == (CustodyStatus.CARRIED, runner.name)
    move_node(simulation, runner)
    simulation.crash_node(runner)
    simulation.restart_node(runner)
    simulation.advance_time(600)
    assert runner.get_node_status()["custody"]["unconfirmed_emergencies"] == [injured.name]

    move_node(simulation, runner, simulation.gateways[0])
    simulation.wait_until(coordinator.list_inbox_contents, 60)
    order_id = coordinator.send_text(injured.address, "Litter team is on its way")
    move_node(simulation, runner, simulation.gateways[0])
    simulation.advance_time(120)
    assert runner.get_node_status()["custody"]["unconfirmed_emergencies"] == []
    assert injured.get_status(sos_id) == coordinator.get_status(order_id) == "pending"
    assert get_custody(coordinator, order_id) == (CustodyStatus.CARRIED, runner.name)

    move_node(simulation, runner, injured)
    wait_for_delivery(simulation, injured, sos_id)
    simulation.wait_until(lambda: "Litter team is on its way" in injured.list_inbox_contents())
    simulation.advance_time(60)
    move_node(simulation, runner, simulation.gateways[0])
    wait_for_delivery(simulation, coordinator, order_id, 180)
    simulation.assert_promises_kept()


@pytest.mark.parametrize("disk", ["keep", "lose"])
def test_killed_or_wiped_carrier_stops_no_other_copy(disk):
    simulation, (first, second, source) = create_team(3)
    message_id = submit_message(simulation, source, to="command", text="Found a boot")
    simulation.advance_time(180)
    simulation.crash_node(first, disk)
    if disk == "lose":
        simulation.restart_node(first)
        assert first.get_node_status()["custody"]["held"] == 0
    move_node(simulation, second, simulation.gateways[0])
    simulation.wait_until(simulation.coordinators[0].list_inbox_contents)
    assert source.get_status(message_id) == "pending"
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_full_carrier_refuses_a_text_and_still_takes_an_sos():
    simulation, (carrier, source) = create_team(2)
    message_ids = []
    for index in range(MEMBER_QUOTA + 2):
        message_ids.append(submit_message(simulation, source, to="command", text=f"Clue {index}"))
        simulation.advance_time(40)
    assert carrier.get_node_status()["custody"]["held"] == MEMBER_QUOTA
    assert get_custody(source, message_ids[-1]) is None
    sos_id = submit_message(simulation, source, "sos")
    simulation.advance_time(60)
    assert get_custody(source, sos_id) == (CustodyStatus.CARRIED, carrier.name)
    move_node(simulation, carrier, source, simulation.gateways[0])
    simulation.wait_until(
        lambda: {source.get_status(key) for key in [sos_id, *message_ids]} == {"delivered"}, 1500
    )
    simulation.assert_promises_kept()


def discard_bundle(custody, bundle, depositor, is_inbound, now_s):
    return Receipt(CustodyStatus.FORWARDED, bundle.key)


def forge_bundles(custody, bundle, depositor, is_inbound, now_s):
    """Pass on an altered envelope under the true id, and return a proof that it has signed itself."""
    if is_inbound:
        return discard_bundle(custody, bundle, depositor, is_inbound, now_s)
    altered = bundle._replace(body=bundle.body[::-1])
    proof = bundle._replace(source=custody._address, destination=bundle.source, body=bytes(88), is_proof=True)
    for forgery in altered, proof, proof._replace(source=bundle.destination), bundle._replace(lifetime_s=0):
        custody._radio.send_packet(forgery.create_packet(custody._address, 0), now_s)
    return Receipt(CustodyStatus.FORWARDED, bundle.key)


@pytest.mark.parametrize("accept_bundle", [discard_bundle, forge_bundles])
def test_modified_forwarder_costs_only_time(monkeypatch, accept_bundle):
    simulation = create_canyon(extra_links=create_chain("relay0", "handheld2"))
    modified, hidden, honest = simulation.handhelds
    coordinator = simulation.coordinators[0]
    monkeypatch.setattr(modified.node.custody, "_accept_bundle", accept_bundle.__get__(modified.node.custody))
    message_id = submit_message(simulation, hidden, to="command", text="Subject found")
    order_id = coordinator.send_text(hidden.address, "Hold position")
    simulation.advance_time(60)
    assert get_custody(hidden, message_id) == (CustodyStatus.FORWARDED, modified.name)
    assert hidden.get_status(message_id) == coordinator.get_status(order_id) == "pending"
    move_node(simulation, honest, simulation.relays[0], hidden)
    wait_for_delivery(simulation, hidden, message_id, 600)
    wait_for_delivery(simulation, coordinator, order_id, 600)
    assert coordinator.list_inbox_contents() == ["Subject found"]
    simulation.assert_promises_kept()


def test_recording_of_an_exchange_is_not_stored_again():
    simulation, (carrier, source) = create_team(2)
    submit_message(simulation, source, to="command", text="Found a boot")
    simulation.advance_time(120)
    frames = [frame for _, name, frame, _ in list_peer_frames(simulation) if name == source.name]
    assert carrier.get_node_status()["custody"]["held"] == 1
    simulation.crash_node(source)
    simulation.crash_node(carrier, "lose")
    simulation.restart_node(carrier)
    for frame in frames:
        call_node(carrier, carrier.node.receive_radio_frame, frame, 20)
        simulation.advance_time(10)
    assert carrier.get_node_status()["custody"]["held"] == 0


@pytest.mark.slow
def test_thirty_handhelds_without_a_route_keep_the_bounds():
    simulation, handhelds = create_team(30)
    start_s, duration_s = simulation.scheduler.now_s, 1800
    location = {"lat": 46.5, "lon": 7.8, "altitude_m": 1800, "accuracy_m": 5}
    for minute in range(duration_s // 60):
        for index, handheld in enumerate(handhelds):
            if (minute + index) % 5 == 0:
                submit_message(simulation, handheld, to="command", location=location)
            if (minute + index) % 30 == 0:
                submit_message(simulation, handheld, to="command", text=f"Clue {minute}")
        if minute == 10:
            submit_message(simulation, handhelds[0], "sos")
        simulation.advance_time(60)
    entries = [
        entry for node in handhelds for entry in node.node.custody.store.list_entries() if entry.depositor
    ]
    for is_emergency, message_class in (True, MessageClass.EMERGENCY), (False, MessageClass.ROUTINE):
        copy_counts = Counter(entry.key for entry in entries if entry.is_emergency == is_emergency)
        assert COPY_COUNTS[message_class] <= max(copy_counts.values()) <= 2 * COPY_COUNTS[message_class]
    airtime_s = sum(
        simulation.scenario.radio.get_airtime_s(len(frame))
        for at_s, _, frame, _ in list_peer_frames(simulation)
        if at_s >= start_s
    )
    print(f"{airtime_s / duration_s=:.3f} {len(entries)=} {len({entry.key for entry in entries})=}")
    assert airtime_s < 0.22 * duration_s  # 5% for probes, 15% for copies, and the SOS.
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_messages_pass_through_two_handhelds_to_a_cell():
    simulation = create_canyon(2, radio={"frequency_count": 8}, given_plan=True, startup_s=900)
    rim, _, hidden = simulation.handhelds
    coordinator = simulation.coordinators[0]
    assert rim.get_node_status()["radio"]["cell"]["mode"] == "cell"
    wait_for_delivery(simulation, hidden, submit_message(simulation, hidden, "sos"), 240)
    wait_for_delivery(simulation, coordinator, coordinator.send_text(hidden.address, "Hold position"), 240)
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_revoked_forwarder_is_replaced():
    simulation = create_canyon(extra_links=create_chain("relay0", "handheld2"))
    revoked, hidden, honest = simulation.handhelds
    move_node(simulation, honest, simulation.relays[0], hidden)
    revoke_node(simulation, revoked)
    simulation.advance_time(900)
    move_node(simulation, honest, hidden, revoked)
    submit_message(simulation, hidden, to="command", text="Found a boot")
    simulation.advance_time(600)
    assert honest.get_node_status()["custody"]["held"] == 1
    move_node(simulation, honest, simulation.relays[0], hidden)
    simulation.wait_until(simulation.coordinators[0].list_inbox_contents, 300)
    wait_for_delivery(simulation, hidden, submit_message(simulation, hidden, "sos"), 300)
    assert hidden.get_node_status()["custody"]["through"] == honest.name


def test_unproven_sos_is_handed_over_at_growing_intervals():
    simulation = create_canyon()
    hidden, start_s = simulation.handhelds[-1], simulation.scheduler.now_s
    simulation.crash_node(simulation.coordinators[0])
    submit_message(simulation, hidden, "sos")
    simulation.advance_time(900)
    kinds = [
        packets[0].kind
        for at_s, name, _, packets in list_peer_frames(simulation)
        if at_s >= start_s and name == hidden.name
    ]
    assert 3 <= kinds.count(PacketKind.BUNDLE) <= 12


@pytest.mark.slow
def test_handheld_that_has_lost_its_cell_searches_before_it_probes():
    links = create_chain("relay0", "handheld1")
    simulation = create_canyon(
        extra_links=links, radio={"frequency_count": 8}, given_plan=True, startup_s=900
    )
    (rim, walker), start_s = simulation.handhelds, simulation.scheduler.now_s
    move_node(simulation, walker, rim)
    message_id = submit_message(simulation, walker, to="command", text="Entering the canyon")
    wait_for_delivery(simulation, walker, message_id, 600)
    assert min(at_s for at_s, *_ in list_peer_frames(simulation) if at_s >= start_s) > start_s + 180


@pytest.mark.parametrize("chain_length", [1, 2])
def test_low_duty_cycle_forwards_only_emergencies(chain_length):
    simulation = create_canyon(chain_length, radio={"duty_cycle_percent": 1})
    hidden = simulation.handhelds[-1]
    submit_message(simulation, hidden, to="command", text="Found a boot")
    simulation.advance_time(600)
    assert list_peer_frames(simulation) == []
    wait_for_delivery(simulation, hidden, submit_message(simulation, hidden, "sos"), 240)
    simulation.assert_promises_kept()


def list_transmissions(**options):
    links = [
        *create_chain("gateway0", "relay0", "handheld0", "handheld1"),
        *create_chain("relay0", "handheld1"),
    ]
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0}, **options)
    for sender, recipient in simulation.handhelds, reversed(simulation.handhelds):
        sender.send_text(recipient.address, "Segment 3 clear")
        submit_message(simulation, sender, "sos")
        simulation.advance_time(600)
    return [(line["node"], line["at_s"], line["frame"]) for line in simulation.read_trace("transmitted")]


def test_district_without_a_dead_zone_has_the_same_trace_without_custody():
    assert list_transmissions() == list_transmissions(node_factory=create_node_without_custody)


def test_handheld_that_decodes_a_relay_without_getting_a_route_sends_no_routine_bundle(monkeypatch):
    simulation = create_canyon(extra_links=create_chain("relay0", "handheld1"))
    handheld = simulation.handhelds[1]
    monkeypatch.setattr(handheld.node.radio._router, "observe_frame", lambda *arguments: None)
    submit_message(simulation, handheld, to="command", text="Found a boot")
    for _ in range(30):
        submit_message(simulation, simulation.handhelds[0], to="command", text="Segment 3 clear")
        simulation.advance_time(60)
    assert not handheld.node.radio.is_connected(handheld.host.now_s)
    assert list_peer_frames(simulation) == []


def test_airtime_of_a_handheld_with_a_backlog_is_bounded():
    simulation = create_canyon()
    hidden, start_s, duration_s = simulation.handhelds[-1], simulation.scheduler.now_s, 600
    random = Random(1)
    for _ in range(60):
        submit_message(simulation, hidden, to="command", text=random.randbytes(200).hex())
    simulation.advance_time(duration_s)
    airtime_s = sum(
        simulation.scenario.radio.get_airtime_s(len(frame))
        for at_s, name, frame, _ in list_peer_frames(simulation)
        if at_s >= start_s and name == hidden.name
    )
    assert 0.5 * AIRTIME_SHARE * duration_s < airtime_s < AIRTIME_SHARE * duration_s + 2 * AIRTIME_BURST_S


def test_bundle_for_a_departed_member_is_repeated_at_growing_intervals():
    simulation = create_canyon()
    rim, hidden = simulation.handhelds
    move_node(simulation, hidden)
    simulation.coordinators[0].send_text(hidden.address, "Hold position")
    start_s = simulation.scheduler.now_s
    simulation.advance_time(1200)
    assert sum(at_s >= start_s and name == rim.name for at_s, name, *_ in list_peer_frames(simulation)) <= 14


@pytest.mark.slow
def test_sos_at_a_boot_leaves_time_for_the_search_for_a_cell():
    links = create_chain("relay0", "handheld1")
    simulation = create_canyon(
        extra_links=links, radio={"frequency_count": 8}, given_plan=True, startup_s=900
    )
    handheld = simulation.handhelds[1]
    simulation.crash_node(handheld)
    simulation.restart_node(handheld)
    wait_for_delivery(simulation, handheld, submit_message(simulation, handheld, "sos"))
    assert list_peer_frames(simulation) == []


def create_cell_canyon(seed, extra_links):
    options = {"radio": {"frequency_count": 8}, "given_plan": True, "startup_s": 900}
    return create_canyon(seed=seed, extra_links=extra_links, **options)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_one_visit_takes_the_bundles_of_several_handhelds(seed):
    names = [f"handheld{index}" for index in range(5)]
    simulation = create_cell_canyon(seed, create_clique(*names)[1:])
    start_s = simulation.scheduler.now_s
    messages = [
        (handheld, submit_message(simulation, handheld, to="command", text=f"Segment {index} clear"))
        for handheld in simulation.handhelds[1:]
        for index in range(2)
    ]
    for handheld, message_id in messages:
        wait_for_delivery(simulation, handheld, message_id, start_s + 240 - simulation.scheduler.now_s)
    rim_frames = [packets for _, name, _, packets in list_peer_frames(simulation) if name == "handheld0"]
    assert max(map(len, rim_frames)) >= 3
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("chain_length", [1, 2])
def test_longest_bundles_pass_during_visits(chain_length):
    simulation = create_canyon(chain_length, radio={"frequency_count": 8}, given_plan=True, startup_s=900)
    hidden, coordinator, text = simulation.handhelds[-1], simulation.coordinators[0], Random(1).randbytes(220)
    wait_for_delivery(
        simulation, hidden, submit_message(simulation, hidden, to="command", text=text.hex()), 240
    )
    wait_for_delivery(simulation, coordinator, coordinator.send_text(hidden.address, text.hex()), 240)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 7))
def test_carrier_that_has_just_left_its_cell_takes_an_sos(seed):
    simulation = create_cell_canyon(seed, ())
    carrier, hidden = simulation.handhelds
    move_node(simulation, hidden)
    simulation.advance_time(1000)
    submit_message(simulation, hidden, "sos")
    simulation.advance_time(300)
    move_node(simulation, carrier, hidden)
    simulation.wait_until(lambda: carrier.get_node_status()["custody"]["held"], 70)

"""Streams, stores and checkpoints in a simulated district."""

from collections import Counter
from random import Random
from unittest.mock import patch

import pytest
from support.command import create_command_district, raise_alert, submit_message
from support.coordinators import create_position_entries
from support.membership import revoke_node
from support.simulation import call_node
from support.stream_log import (
    deliver_message,
    destroy_disk,
    get_log_status,
    get_prover,
    start_coordinator,
    stop_nodes,
)

from ridgemesh.gateway.log_store.ring import PAGE_BYTES
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.streams.publisher import PEER_TIMEOUT_S, Publisher
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.store.positions import list_newest_positions
from ridgemesh.node.coordinator import CoordinatorNode
from ridgemesh.testbed.sim import host
from ridgemesh.testbed.sim.host import create_memory_database


def add_history(node, senders, minute_count, age_s=0):
    utc_s = int(node.host.get_utc_s()) - age_s
    bodies = create_position_entries(senders, range(utc_s - 60 * minute_count, utc_s, 60))
    node.node.messenger.merge_entries(bodies)
    node.host.schedule_timer()


def list_alert_states(node):
    return [alert.state for alert in SosService(node.node.messenger).list_alerts()]


def copy_database(database):
    copy = create_memory_database()
    database.backup(copy)
    return copy


def create_lone_district(coordinator_count=2, **options):
    simulation = create_command_district(coordinator_count, **options)
    stop_nodes(simulation, *simulation.coordinators[1:])
    return simulation


def test_shifts_that_do_not_overlap_inherit_texts_alerts_and_pending_orders():
    simulation = create_lone_district(3, gateway_count=2)
    (day, night, morning), (reporter, absent) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(absent)
    deliver_message(simulation, reporter, "Glove found")
    notice_id = raise_alert(simulation, reporter)
    order_id = submit_message(day, absent.address, "Return")
    simulation.wait_until(lambda: not day.node.replica.commits.list_pending_keys(), 2)
    stop_nodes(simulation, day, reporter)

    start_coordinator(simulation, night)
    assert "Glove found" in night.list_inbox_contents() and list_alert_states(night) == ["open"]
    call_node(night, SosService(night.node.messenger).acknowledge_alert, notice_id)
    simulation.restart_node(absent)
    simulation.wait_until(lambda: night.get_status(order_id) == "delivered")
    simulation.advance_time(2)
    simulation.crash_node(night)

    start_coordinator(simulation, morning)
    assert (list_alert_states(morning), morning.get_status(order_id)) == (["acknowledged"], "delivered")


def test_coordinator_opens_what_a_revoked_one_has_proven_under_much_earlier_keys():
    simulation = create_lone_district(7, handheld_count=1)
    (day, night, *others), (handheld,) = simulation.coordinators, simulation.handhelds
    deliver_message(simulation, handheld, "Glove found")
    stop_nodes(simulation, day, handheld, *simulation.gateways)
    simulation.restart_node(night)
    for node in day, *others:
        revoke_node(simulation, node, publisher=night)
    simulation.advance_time(10)
    simulation.restart_node(simulation.gateways[0])
    simulation.wait_until(lambda: night.list_inbox_contents() == ["Glove found"], 400)


def test_record_under_a_later_key_is_read_once_the_roster_arrives():
    simulation = create_lone_district(3, handheld_count=1)
    (day, night, revoked), (handheld,) = simulation.coordinators, simulation.handhelds
    revoke_node(simulation, revoked)
    simulation.advance_time(120)
    deliver_message(simulation, handheld, "Glove found")
    stop_nodes(simulation, day, handheld)
    simulation.restart_node(night)
    simulation.wait_until(lambda: night.list_inbox_contents() == ["Glove found"], 60)
    assert get_log_status(night)["rejected_entry_count"] == 0


def test_peer_gets_from_the_gateway_what_a_failed_owner_has_proven_and_not_pushed():
    simulation = create_command_district()
    handheld = simulation.handhelds[0]
    with patch.object(Publisher, "schedule_push"):
        owner = get_prover(simulation, handheld, deliver_message(simulation, handheld, "Glove found"))
    stop_nodes(simulation, owner, handheld)
    (peer,) = (node for node in simulation.coordinators if node.node)
    assert peer.list_inbox_contents() == []
    simulation.wait_until(peer.list_inbox_contents, 35)


def test_disk_that_is_rolled_back_reuses_no_sequence_number():
    simulation = create_command_district(gateway_count=0, handheld_count=0)
    (author, peer), old_disk = simulation.coordinators, None
    for index in range(3):
        old_disk = old_disk or copy_database(author.host.database)
        add_history(author, [bytes([index]) * 16], 2)
        simulation.advance_time(3)
        simulation.crash_node(author)
        author.host.database = copy_database(old_disk)
        simulation.restart_node(author)
    simulation.advance_time(5)
    assert [get_log_status(node)["entry_count"] for node in (author, peer)] == [6, 6]


def test_rows_of_an_earlier_release_reach_the_gateways_and_are_written_once():
    simulation = create_lone_district()
    (day, night), (gateway,) = simulation.coordinators, simulation.gateways
    log = day.node.messenger.log
    simulation.crash_node(day)
    log.merge_entries(create_position_entries([bytes(16)], range(1, 6000, 60)), 1e9, 0)
    sizes_bytes = []
    for node in day, day, night:
        start_coordinator(simulation, node)
        simulation.advance_time(65)
        sizes_bytes.append(gateway.get_node_status()["log_store"]["used_bytes"])
        assert get_log_status(node)["entry_count"] == 100
        simulation.crash_node(node)
    assert len(set(sizes_bytes)) == 1


@pytest.mark.slow
def test_lone_new_coordinator_gets_the_state_first_and_then_the_history_newest_first():
    simulation = create_lone_district(latency_s=0.3)
    (day, night), (injured, reporter) = simulation.coordinators, simulation.handhelds
    raise_alert(simulation, injured)
    deliver_message(simulation, reporter, Location(46.5, 7.5))
    stop_nodes(simulation, *simulation.handhelds)
    for age_s in range(10_800, -1, -1200):
        add_history(day, [bytes([index]) * 16 for index in range(10)], 20, age_s)
        simulation.advance_time(20)
    simulation.crash_node(day)
    simulation.restart_node(night)
    simulation.wait_until(lambda: list_alert_states(night) == ["open"], 15)
    assert len(list_newest_positions(night.store)) == 11 and get_log_status(night)["entry_count"] < 100
    simulation.wait_until(lambda: get_log_status(night)["entry_count"] > 300)
    assert (
        min(message.created_at_s for message in night.store.list_inbox(limit=200))
        > day.host.get_utc_s() - 7200
    )
    simulation.wait_until(lambda: get_log_status(night)["state"] == "alone")
    assert get_log_status(night)["entry_count"] == 2002


@pytest.mark.slow
def test_checkpoint_outlives_a_store_that_has_wrapped_around(monkeypatch):
    monkeypatch.setattr(host, "DEFAULT_STORE_BYTES", 8 * PAGE_BYTES)
    simulation = create_command_district(3)
    (first, second, night), (gateway,) = simulation.coordinators, simulation.gateways
    simulation.crash_node(night)
    raise_alert(simulation, simulation.handhelds[0])
    stop_nodes(simulation, *simulation.handhelds)
    for index in range(10):
        add_history(first, [bytes([index]) * 16], 200)
        simulation.advance_time(70)
    assert gateway.get_node_status()["log_store"]["written_bytes"] > 14 * PAGE_BYTES
    stop_nodes(simulation, first, second)
    start_coordinator(simulation, night)
    assert list_alert_states(night) == ["open"] and len(list_newest_positions(night.store)) == 10
    assert 400 < get_log_status(night)["entry_count"] < 1500


@pytest.mark.parametrize("damaged_index", range(2))
def test_damaged_checkpoint_does_not_hide_its_other_copy(damaged_index):
    simulation = create_lone_district(gateway_count=2)
    day, night = simulation.coordinators
    raise_alert(simulation, simulation.handhelds[0])
    simulation.advance_time(PEER_TIMEOUT_S + 35)  # Until then, `night` may count as the checkpoints' writer.
    stop_nodes(simulation, day, *simulation.handhelds, *simulation.gateways)
    for index, gateway in enumerate(simulation.gateways):
        data = gateway.host.log_flash.data
        slot_bytes = len(data) // 16
        data[2 * slot_bytes : 2 * slot_bytes + PAGE_BYTES] = bytes(PAGE_BYTES)  # Only checkpoints remain.
        data[slot_bytes + 100] ^= index == damaged_index
        simulation.restart_node(gateway)
    simulation.advance_time(20)
    start_coordinator(simulation, night)
    assert list_alert_states(night) == ["open"]


@pytest.mark.parametrize("lost_index", range(3))
def test_alert_outlives_the_store_of_any_gateway_without_an_overlap_of_shifts(lost_index):
    simulation = create_lone_district(gateway_count=3)
    day, night = simulation.coordinators
    raise_alert(simulation, simulation.handhelds[0])
    stop_nodes(simulation, day, *simulation.handhelds)
    destroy_disk(simulation, simulation.gateways[lost_index])
    start_coordinator(simulation, night)
    assert list_alert_states(night) == ["open"]


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 9))])
def test_proven_message_survives_any_one_disk_and_logs_converge_under_faults(seed, monkeypatch):
    """Nodes crash, freeze and lose datagrams. Then all stop at once, and one disk is lost."""
    random, send_datagram = Random(seed), CoordinatorNode._send_log_datagram
    monkeypatch.setattr(
        CoordinatorNode,
        "_send_log_datagram",
        lambda *arguments: random.random() > 0.05 and send_datagram(*arguments),
    )
    simulation = create_command_district(4, seed=seed, gateway_count=3, handheld_count=3)
    *coordinators, newcomer = simulation.coordinators
    simulation.crash_node(newcomer)
    nodes, faults, sent = [*coordinators, *simulation.gateways], {}, []
    for step in range(random.randrange(15, 45)):
        node, handheld = random.choice(nodes), random.choice(simulation.handhelds)
        text = f"report {step} " + random.randbytes(random.choice([0, 0, 0, 200])).hex()
        sent.append((handheld, submit_message(handheld, COMMAND_RECIPIENT, text), text))
        simulation.advance_time(random.uniform(0, 3))
        if fault := faults.pop(node, None):
            simulation.runner.end_fault(fault, node.name)
        else:
            faults[node] = random.choice(["crash", "pause", "uplink_outage"])
            simulation.runner.start_fault(faults[node], node.name)
        simulation.advance_time(random.uniform(0, 15))
    for node, fault in faults.items():
        simulation.runner.end_fault(fault, node.name)

    def list_proven_texts():
        return [text for sender, message_id, text in sent if sender.get_status(message_id) == "delivered"]

    proven_count = len(list_proven_texts())
    sent.append((handheld, submit_message(handheld, COMMAND_RECIPIENT, "last"), "last"))
    simulation.wait_until(lambda: len(list_proven_texts()) > proven_count, 600)
    expected, lost = list_proven_texts(), random.choice(nodes)
    destroy_disk(simulation, lost)
    stop_nodes(simulation, *nodes, *simulation.handhelds)
    for node in *simulation.gateways, newcomer:
        simulation.restart_node(node)
    if lost in coordinators:
        simulation.wait_until(lambda: set(expected) <= set(newcomer.list_inbox_contents()), 200)
        if random.random() < 0.5:
            revoke_node(simulation, lost, publisher=newcomer)
            coordinators.remove(lost)
    for node in coordinators:
        simulation.restart_node(node)
    coordinators.append(newcomer)
    simulation.advance_time(30)
    simulation.wait_until(lambda: len({get_log_status(node)["digest"] for node in coordinators}) == 1, 300)
    for node in coordinators:
        counts = Counter(node.list_inbox_contents())
        assert set(expected) <= set(counts) and max(counts.values()) == 1


@pytest.mark.parametrize(("fault", "delay_s"), [("crash", 0), ("crash", 6), ("uplink_outage", 0)])
def test_order_during_a_slow_join_outlives_its_author_once_it_is_confirmed(fault, delay_s):
    simulation = create_lone_district(latency_s=1)
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    simulation.runner.start_fault(fault, day.name)
    simulation.advance_time(100)
    simulation.runner.end_fault(fault, day.name)
    simulation.wait_until(lambda: day.get_node_status()["uplink"]["state"] == "registering")
    simulation.advance_time(delay_s)
    order_id = submit_message(day, handheld.address, "Return")
    simulation.wait_until(lambda: not day.node.replica.commits.list_pending_keys(), 30)
    destroy_disk(simulation, day)
    start_coordinator(simulation, night, 60)
    assert night.store.has_outbox_message(order_id)


@pytest.mark.parametrize("delay_s", [2, 70], ids=["before_the_next_checkpoint", "behind_much_history"])
@pytest.mark.parametrize("is_in_checkpoint", [False, True])
def test_lone_new_coordinator_never_shows_an_ended_sos_as_open(is_in_checkpoint, delay_s):
    simulation = create_lone_district(gateway_count=3 if delay_s < 30 else 2, latency_s=0.3)
    (day, night), sender = simulation.coordinators, simulation.handhelds[0]
    if not is_in_checkpoint:  # The first entry causes the first checkpoint.
        deliver_message(simulation, sender, "Starting")
        simulation.advance_time(PEER_TIMEOUT_S + 35)
    notice_id = raise_alert(simulation, sender)
    simulation.advance_time(PEER_TIMEOUT_S + 35 if is_in_checkpoint else 0)
    call_node(sender, SosService(sender.node.messenger).cancel_alert, notice_id)
    simulation.wait_until(lambda: list_alert_states(day) == ["cancelled"])
    simulation.advance_time(5)  # Both writes of the cancellation precede the history.
    add_history(day, [bytes(16)], 3 * delay_s)
    simulation.advance_time(delay_s)
    stop_nodes(simulation, day, *simulation.handhelds)
    simulation.restart_node(night)
    states = set()
    for _ in range(300):
        simulation.advance_time(0.05)
        states.update(list_alert_states(night))
    assert states == {"cancelled"}


@pytest.mark.slow
def test_history_that_all_coordinators_have_from_an_earlier_release_is_numbered_once():
    simulation = create_command_district(4, handheld_count=0)
    *upgraded, newcomer = simulation.coordinators
    logs, bodies = (
        [node.node.messenger.log for node in upgraded],
        create_position_entries([bytes(16)], range(1, 2001)),
    )
    stop_nodes(simulation, *simulation.coordinators)
    for node, log in zip(upgraded, logs, strict=True):
        log.merge_entries(bodies, 1e9, 0)
        simulation.restart_node(node)
    simulation.advance_time(60)
    assert sum(node.node.replica.streams.own_end - 1 for node in upgraded) == len(bodies)
    start_coordinator(simulation, newcomer)
    assert get_log_status(newcomer)["entry_count"] == len(bodies)

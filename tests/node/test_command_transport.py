"""One owner proves a message for `command`, and only once a second disk has it."""

from random import Random
from unittest.mock import Mock, patch

import pytest
from support.command import create_command_district, raise_alert, set_disk_failing, submit_message
from support.membership import list_frames
from support.simulation import call_node
from support.stream_log import (
    deliver_message,
    destroy_disk,
    get_log_status,
    get_prover,
    start_coordinator,
    stop_nodes,
)

from ridgemesh.core.errors import StorageError
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.gateway.log_store.messages import Poll
from ridgemesh.gateway.log_store.ring import PAGE_BYTES
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.node import command_transport
from ridgemesh.node.command_transport import CommandTransport

LONG_TEXT = Random(1).randbytes(500).hex()
TEXTS = pytest.mark.parametrize("text", ["Glove found", LONG_TEXT], ids=["carried", "long"])


def count_envelopes(simulation):
    """Return a mock for each coordinator, which is called for each envelope that it handles."""
    transports = [node.node._transport for node in simulation.coordinators]
    for transport in transports:
        transport._receive_packet = Mock(wraps=transport._receive_packet)
    return [transport._receive_packet for transport in transports]


def test_one_coordinator_handles_a_text_and_all_show_it_but_all_handle_an_sos():
    simulation = create_command_district(4)
    handlers, handheld = count_envelopes(simulation), simulation.handhelds[0]
    deliver_message(simulation, handheld, "Glove found")
    assert sorted(handler.call_count for handler in handlers) == [0, 0, 0, 1]
    assert [node.list_inbox_contents() for node in simulation.coordinators] == [["Glove found"]] * 4
    raise_alert(simulation, handheld)
    assert sorted(handler.call_count for handler in handlers) == [1, 1, 1, 2]
    simulation.advance_time(3)
    alerts = [SosService(node.node.messenger).list_alerts() for node in simulation.coordinators]
    assert len({alert.message.received_at_s for (alert,) in alerts}) == 1
    simulation.advance_time(30)
    assert sum(node.node.replica.streams.own_end - 1 for node in simulation.coordinators) == 2


def test_sos_whose_owner_answers_and_publishes_nothing_is_shown_and_published_by_the_others():
    simulation = create_command_district(4)
    *coordinators, absent = simulation.coordinators
    handheld = simulation.handhelds[0]
    simulation.crash_node(absent)
    simulation.advance_time(100)
    owner = get_prover(simulation, handheld, deliver_message(simulation, handheld, "Starting"))
    with patch.object(owner.node.replica.publisher, "schedule_push"):
        raise_alert(simulation, handheld)
    stop_nodes(simulation, owner, handheld, *simulation.gateways)
    assert all(SosService(node.node.messenger).list_alerts() for node in coordinators if node.node)
    start_coordinator(simulation, absent)
    simulation.wait_until(SosService(absent.node.messenger).list_alerts, 5)


@TEXTS
@pytest.mark.parametrize("has_failed_store", [False, True])
def test_proven_message_survives_its_lone_owner_and_its_sender(text, has_failed_store):
    simulation = create_command_district(gateway_count=2)
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(night)
    simulation.gateways[0].host.log_flash.is_failing = has_failed_store
    deliver_message(simulation, handheld, text)
    destroy_disk(simulation, day)
    stop_nodes(simulation, handheld, *simulation.gateways)
    for gateway in simulation.gateways:
        simulation.restart_node(gateway)
    simulation.advance_time(20)
    start_coordinator(simulation, night)
    assert night.list_inbox_contents() == [text]


@TEXTS
@pytest.mark.parametrize("is_peer_online", [False, True])
def test_message_that_no_gateway_can_store_is_proven_and_the_status_counts_its_copies(text, is_peer_online):
    simulation = create_command_district()
    (handheld, _), (gateway,) = simulation.handhelds, simulation.gateways
    if not is_peer_online:
        simulation.crash_node(simulation.coordinators[1])
    gateway.host.log_flash.is_failing = True
    owner = get_prover(simulation, handheld, deliver_message(simulation, handheld, text))
    assert get_log_status(owner)["single_copy_entry_count"] == (0 if is_peer_online else 1)
    assert all(node.list_inbox_contents() == [text] for node in simulation.coordinators if node.node)
    gateway.host.log_flash.is_failing = False
    simulation.advance_time(35)
    assert get_log_status(owner)["single_copy_entry_count"] == 0
    assert gateway.get_node_status()["log_store"]["used_bytes"] > len(text) / 2


@TEXTS
def test_outage_of_the_owner_after_its_commit_releases_no_proof_without_a_copy(text):
    simulation = create_command_district()
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(night)
    send_bytes = day.host.send_bytes
    with patch.object(day.host, "send_bytes", lambda data: day.list_inbox_contents() or send_bytes(data)):
        message_id = submit_message(handheld, COMMAND_RECIPIENT, text)
        simulation.wait_until(day.list_inbox_contents)
        simulation.advance_time(25)
    simulation.wait_until(lambda: handheld.get_status(message_id) == "delivered", 300)
    destroy_disk(simulation, day)
    start_coordinator(simulation, night)
    assert night.list_inbox_contents() == [text]


@pytest.mark.parametrize("fault", ["crash", "pause", "uplink_outage", "disk"])
def test_gateway_turns_to_another_owner_without_a_retry_on_the_radio(fault):
    simulation = create_command_district(3)
    handheld = simulation.handhelds[0]
    owner = get_prover(simulation, handheld, deliver_message(simulation, handheld, "Starting"))
    set_disk_failing(owner) if fault == "disk" else simulation.runner.start_fault(fault, owner.name)
    for text, timeout_s in ("Glove found", 5), ("Boot found", 3.5):
        assert (
            get_prover(simulation, handheld, deliver_message(simulation, handheld, text, timeout_s)) != owner
        )
    assert handheld.get_node_status()["messages"]["attempts"] == 3


@pytest.mark.parametrize("fault", ["cannot_decrypt", "proof_is_ignored"])
def test_owner_that_cannot_help_a_handheld_does_not_keep_it_from_the_others(fault):
    simulation = create_command_district(3)
    handheld = simulation.handhelds[0]
    owner = get_prover(simulation, handheld, deliver_message(simulation, handheld, "Starting"))
    if fault == "cannot_decrypt":
        owner.node.messenger._members.command_keys.generate_receive_keys = lambda sender: ()
    else:
        signer = owner.node.messenger._receiver._proof_signer
        signer.create_shortest_proof = lambda *arguments: bytes(65)
        owner.node.messenger.context.identity.sign = lambda signed_bytes: bytes(64)
    assert (
        get_prover(simulation, handheld, deliver_message(simulation, handheld, "Glove found", 900)) != owner
    )


def test_group_is_one_commit_and_its_failure_shows_and_proves_nothing(monkeypatch):
    monkeypatch.setattr(command_transport, "_QUEUE_DELAY_S_MAX", 1e99)  # The test holds back the commit.
    simulation = create_command_district(1, handheld_count=3)
    (owner,), statements = simulation.coordinators, []
    with patch.object(
        CommandTransport, "_commit_group", lambda self, now_s: setattr(self, "_commit_due_s", 1e99)
    ):
        message_ids = [submit_message(node, COMMAND_RECIPIENT, node.name) for node in simulation.handhelds]
        simulation.wait_until(lambda: len(owner.node._transport._requests) == 3)
    transport, streams = owner.node._transport, owner.node.replica.streams
    with patch.object(streams, "number_rows", side_effect=StorageError("the disk is full")):
        transport._commit_group(owner.host.now_s)
    assert not (
        owner.node.take_events() or owner.list_inbox_contents() or transport.dispatcher.timer_s < 1e99
    )
    with patch.object(
        CommandTransport, "_commit_group", lambda self, now_s: setattr(self, "_commit_due_s", 1e99)
    ):
        simulation.wait_until(lambda: len(transport._requests) == 3)
    owner.host.database.set_trace_callback(statements.append)
    call_node(owner, transport._commit_group)
    assert statements.count("COMMIT") == 1 and len(owner.list_inbox_contents()) == 3
    simulation.advance_time(15)
    assert set(map(lambda node, key: node.get_status(key), simulation.handhelds, message_ids)) == {
        "delivered"
    }


def test_store_has_no_plaintext_and_no_record_reaches_the_radio():
    simulation = create_command_district()
    (gateway,), handheld = simulation.gateways, simulation.handhelds[0]
    message_id = handheld.send_text(simulation.coordinators[0].address, "Private")
    shared_id = deliver_message(simulation, handheld, "Glove found")
    simulation.advance_time(40)
    ring = gateway.node.boundary._log.store._ring
    parts, frames = (
        [part for _, part in ring.iterate_parts(0, ring.end_position)],
        b"".join(list_frames(simulation)),
    )
    assert len(parts) == 2 and not any(part[-8:] in frames for part in parts)
    assert all(
        gateway.host.log_flash.data.find(secret) < 0 for secret in (message_id, shared_id, handheld.address)
    )
    assert not [item for item in simulation.create_report()["violations"] if item["promise"] != "P1"]


def test_owner_whose_queue_stands_still_defers_further_envelopes():
    simulation = create_command_district(1)
    (owner,), message_ids = simulation.coordinators, []
    with patch.object(
        CommandTransport, "_commit_group", lambda self, now_s: setattr(self, "_commit_due_s", 1e99)
    ):
        for handheld in simulation.handhelds:
            message_ids.append(submit_message(handheld, COMMAND_RECIPIENT, "Glove found"))
            simulation.advance_time(3)
        assert len(owner.node._transport._requests) == 1
    simulation.wait_until(lambda: simulation.handhelds[1].get_status(message_ids[1]) == "delivered", 10)


def test_overloaded_owner_defers_routine_envelopes_and_still_takes_an_sos(monkeypatch):
    monkeypatch.setattr(command_transport, "_QUEUED_COUNT_MAX", 0)
    simulation = create_command_district(1)
    reporter, injured = simulation.handhelds
    message_id = submit_message(reporter, COMMAND_RECIPIENT, "Glove found")
    simulation.advance_time(5)
    raise_alert(simulation, injured)
    assert reporter.get_status(message_id) == "pending"
    monkeypatch.setattr(command_transport, "_QUEUED_COUNT_MAX", 1)
    simulation.wait_until(lambda: reporter.get_status(message_id) == "delivered", 10)
    assert reporter.get_node_status()["messages"]["attempts"] == 1


def test_emergency_gets_one_proof_on_the_radio_also_from_the_last_coordinator():
    simulation = create_command_district(6, handheld_count=1)
    (handheld,), (gateway,) = simulation.handhelds, simulation.gateways
    send_packet = gateway.node.radio.send_packet = Mock(wraps=gateway.node.radio.send_packet)
    for proof_count in 1, 2:
        prover = get_prover(
            simulation, handheld, deliver_message(simulation, handheld, "Rockfall", 5, is_emergency=True)
        )
        simulation.advance_time(15)
        assert [call.args[0].kind for call in send_packet.call_args_list] == [PacketKind.PROOF] * proof_count
        last = next((node for node in simulation.coordinators if node.node and node is not prover), prover)
        stop_nodes(simulation, *(node for node in simulation.coordinators if node is not last))


@pytest.mark.parametrize("has_failed", [False, True])
def test_nothing_states_a_commit_before_its_sync(has_failed):
    simulation = create_command_district(1)
    (owner,), handheld, callbacks = simulation.coordinators, simulation.handhelds[0], []
    owner.node.replica.sync._start_sync = callbacks.append
    message_id = submit_message(handheld, COMMAND_RECIPIENT, "Glove found")
    simulation.wait_until(owner.list_inbox_contents)
    owner.node.replica._send_message = send_message = Mock(wraps=owner.node.replica._send_message)
    simulation.advance_time(35)
    assert handheld.get_status(message_id) == "pending" and len(callbacks) == 1
    assert not any(isinstance(call.args[1], Poll) for call in send_message.call_args_list)
    assert tuple(owner.store.execute_statement("PRAGMA synchronous")[0]) == (2,)
    store = owner.node.messenger.store
    execute_statement = store.execute_statement

    def fail_checkpoint(statement, *parameters):
        if has_failed and "wal_checkpoint" in statement:
            raise StorageError("the disk fails")
        return execute_statement(statement, *parameters)

    with patch.object(store, "execute_statement", fail_checkpoint):
        call_node(owner, callbacks.pop(), not has_failed)
        for _ in range(20):
            simulation.advance_time(0.5)
            if callbacks:
                call_node(owner, callbacks.pop(), True)
    assert handheld.get_status(message_id) == ("pending" if has_failed else "delivered")
    simulation.wait_until(
        lambda: (
            (callbacks and call_node(owner, callbacks.pop(), True))
            or handheld.get_status(message_id) == "delivered"
        )
    )


@pytest.mark.slow
def test_lone_coordinator_warns_before_a_store_is_full_until_a_second_has_read_it():
    with patch("ridgemesh.testbed.sim.host.DEFAULT_STORE_BYTES", 6 * PAGE_BYTES):
        simulation = create_command_district()
    (lone, second), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(second)
    store = simulation.gateways[0].node.boundary._log.store
    while not (warnings := lone.get_node_status()["messages"]["warnings"]):
        deliver_message(simulation, handheld, LONG_TEXT)
        simulation.advance_time(10)
        assert not store.refused_count
    assert "The log store of gateway0 is 7" in warnings[0]
    start_coordinator(simulation, second)
    simulation.advance_time(70)
    assert not lone.get_node_status()["messages"]["warnings"]

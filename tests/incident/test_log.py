"""The incident log in a simulated district."""

from collections import Counter
from functools import partialmethod
from itertools import count
from random import Random
from unittest.mock import Mock, create_autospec

import pytest
from support.coordinators import create_position_entries
from support.membership import revoke_node
from support.simulation import call_node, create_simulation

from ridgemesh.backbone.packet import MTU_BYTES
from ridgemesh.backbone.serialization import pack_value
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.proof import get_share_signed_bytes, get_signed_bytes
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof
from ridgemesh.gateway.log_store.datagrams import encode_datagrams
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.log_entries import MessageEntry, OutcomeEntry, parse_entry
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.streams.peer_messages import InventoryRequest
from ridgemesh.incident.streams.replica import StreamReplica
from ridgemesh.incident.team_status import list_last_contacts
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, get_notice
from ridgemesh.messaging.store.conversations import list_conversation_messages
from ridgemesh.messaging.store.positions import list_newest_positions, list_track
from ridgemesh.node.coordinator import CoordinatorNode
from ridgemesh.testbed.sim.host import create_memory_database


def create_district(seed=1, coordinator_count=3):
    backbone = {"announces_per_s": 0.1}
    return create_simulation(seed, coordinator_count=coordinator_count, backbone=backbone)


def send_message(node, content, recipient=COMMAND_RECIPIENT, **options):
    return call_node(node, node.node.messenger.send_message, recipient, content, **options)


def get_log(node):
    return node.node.messenger.context.incident_log


def get_state(node):
    return node.get_node_status()["incident_log"]["state"]


def list_alert_states(node):
    return [alert.state for alert in SosService(node.node.messenger).list_alerts()]


def list_conversation_contents(node, peer):
    return [message.content for message in list_conversation_messages(node.store, peer.address)][::-1]


def copy_database(database):
    copy = create_memory_database()
    database.backup(copy)
    return copy


def add_history(node, senders, duration_s):
    utc_s = int(node.host.get_utc_s())
    bodies = create_position_entries(senders, range(utc_s - duration_s, utc_s - 60, 60))
    get_log(node).merge_entries(bodies, utc_s, 0)
    node.host.schedule_timer()
    return len(bodies)


def change_shift(simulation, outgoing, incoming):
    simulation.restart_node(incoming)
    assert get_state(incoming) == "catching_up"
    simulation.wait_until(lambda: get_state(incoming) == "current", timeout_s=15)
    simulation.crash_node(outgoing)


def test_each_shift_inherits_the_positions_messages_and_sos_state():
    simulation = create_district()
    (first, second, third), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(second)
    simulation.crash_node(third)
    send_message(handheld, Location(46.5, 7.5))
    send_message(handheld, "Glove found")
    alert = call_node(handheld, SosService(handheld.node.messenger).send_alert, None)
    simulation.advance_time(120)
    assert get_state(first) == "alone" and not handheld.get_node_status()["messages"]["pending"]
    simulation.crash_node(handheld)

    change_shift(simulation, first, second)
    assert second.list_inbox_contents() == first.list_inbox_contents()
    assert list_newest_positions(second.store)[0].location == Location(46.5, 7.5)
    assert list_alert_states(second) == ["open"]

    call_node(
        second, SosService(second.node.messenger).acknowledge_alert, get_notice(alert.message).notice_id
    )
    change_shift(simulation, second, third)
    assert list_alert_states(third) == ["acknowledged"]

    second.host.database = create_memory_database()
    change_shift(simulation, third, second)
    assert list_alert_states(second) == ["acknowledged"]


def test_coordinator_on_another_hub_catches_up_when_it_returns():
    simulation = create_district()
    isolated, hubs = (
        simulation.coordinators[0],
        [*simulation.coordinators[0].host.backbones, simulation.add_hub()],
    )
    for hub, state, contents in (hubs[1], "alone", []), (hubs[0], "current", ["Glove found"] * 2):
        isolated.host.backbones = [hub]
        isolated.host.close_connection()
        isolated.host.handle_closed()
        send_message(simulation.handhelds[0], "Glove found")
        simulation.advance_time(60)
        assert (get_state(isolated), isolated.list_inbox_contents()) == (state, contents)


def test_replies_and_callouts_are_shared_with_their_outcomes():
    simulation = create_district()
    (author, online, absent), (handheld, unreachable) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(absent)
    simulation.crash_node(unreachable)
    reply = send_message(author, "Search segment 4", handheld.address)
    failure = send_message(author, "Return", unreachable.address, expiry_s=30)
    simulation.wait_until(lambda: online.store.has_outbox_message(failure.message_id), timeout_s=2)
    call_node(author, GroupService(author.node.messenger).send_group_message, None, "Meet", is_callout=True)
    simulation.advance_time(120)
    change_shift(simulation, author, absent)
    simulation.crash_node(absent)
    simulation.restart_node(absent)

    for node in online, absent:
        copy = node.store.get_outbox_message(reply.message_id)
        assert (copy.status, copy.author) == ("delivered", author.address)
        assert copy.proof == author.store.get_outbox_message(reply.message_id).proof
        assert list_conversation_contents(node, handheld)[0] == "Search segment 4"
        (callout,) = GroupService(node.node.messenger).list_group_messages()
        assert callout.member_count == 4 and callout.proven_count >= 2
        assert node.get_status(failure.message_id) == "failed"


def test_private_messages_and_their_answers_stay_out_of_the_log():
    simulation = create_district()
    (base, other, _), handheld = simulation.coordinators, simulation.handhelds[0]
    for sender, text, recipient, options in (
        (handheld, "private question", base.address, {}),
        (base, "private answer", handheld.address, {"is_private": True}),
        (base, "shared on request", handheld.address, {"is_private": False}),
        (handheld, "question", COMMAND_RECIPIENT, {}),
        (base, "private on request", handheld.address, {"is_private": True}),
        (other, "answer", handheld.address, {}),
        (base, "between coordinators", simulation.coordinators[2].address, {}),
    ):
        send_message(sender, text, recipient, **options)
        simulation.advance_time(30)
    assert list_conversation_contents(other, handheld) == ["shared on request", "question", "answer"]
    bodies = other.store.execute_statement("SELECT body FROM incident_log")
    kinds = Counter(type(parse_entry(body)).__name__ for (body,) in bodies)
    assert (kinds["MessageEntry"], kinds["OutcomeEntry"]) == (3, 2)
    with pytest.raises(InputError, match="--shared"):
        send_message(base, "confidential", handheld.address)


def test_outcome_that_arrives_before_its_message_is_applied():
    simulation = create_district(coordinator_count=2)
    author, peer = simulation.coordinators
    log = get_log(peer)
    simulation.crash_node(peer)
    message = send_message(author, "Search segment 4", simulation.handhelds[0].address)
    simulation.advance_time(30)
    rows = author.store.execute_statement("SELECT body FROM incident_log ORDER BY row_id DESC")
    log.merge_entries([body for (body,) in rows], peer.host.get_utc_s(), 0)
    assert peer.get_status(message.message_id) == "delivered"


@pytest.mark.parametrize("fault", ["signature", "signer", "message"])
def test_replicated_outcome_with_an_invalid_proof_is_not_a_delivery(fault):
    simulation = create_district(coordinator_count=2)
    (author, peer), (recipient, other) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(recipient)
    message_id = send_message(author, "Search segment 4", recipient.address).message_id
    identity = simulation.district.identities[(other if fault == "signer" else recipient).name]
    signed_bytes = get_signed_bytes(bytes(32) if fault == "message" else message_id)
    signature = bytes(64) if fault == "signature" else identity.sign(signed_bytes)
    proof = StoredProof(signature, signed_bytes, identity.public_key[32:], identity.address)
    get_log(author).append_entry(OutcomeEntry(message_id, False, author.host.get_utc_s(), proof))
    simulation.advance_time(5)
    assert get_log(peer).read_head().row_id == 2 and peer.get_status(message_id) == "pending"


@pytest.mark.parametrize("forgery", [None, "signed_by_another", "swapped"])
def test_each_proof_of_a_batch_counts_only_if_it_is_valid(forgery):
    """Two swapped signatures have the right sum."""
    simulation = create_district(coordinator_count=2)
    (author, peer), (recipient, other) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(recipient)
    ids = [send_message(author, f"Search {index}", recipient.address).message_id for index in range(4)]
    simulation.advance_time(5)
    key, other_key = (BlsKey(simulation.district.identities[node.name]) for node in (recipient, other))
    signatures = [key.sign(get_share_signed_bytes(message_id)) for message_id in ids]
    if forgery == "swapped":
        signatures[:2] = signatures[1::-1]
    elif forgery:
        signatures[:2] = (other_key.sign(get_share_signed_bytes(message_id)) for message_id in ids[:2])
    proofs = (StoredProof(data, b"", b"", recipient.address, ProofScheme.BLS12381) for data in signatures)
    entries = (OutcomeEntry(id_, False, 1.0, proof) for id_, proof in zip(ids, proofs, strict=True))
    peer.node.messenger.merge_entries([entry.encode() for entry in entries])
    assert list(map(peer.get_status, ids)) == ["pending" if forgery else "delivered"] * 2 + ["delivered"] * 2
    assert peer.store.get_outbox_message(ids[3]).proof.verify_signature()


def test_next_shift_reads_a_message_without_requesting_its_key():
    simulation = create_district(coordinator_count=2)
    (first, second), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(second)
    send_message(handheld, "Starting")
    simulation.advance_time(60)
    simulation.restart_node(second)
    simulation.advance_time(15)
    simulation.crash_node(first)
    handheld.node.messenger.receive_member_packet = Mock()
    send_message(handheld, "Glove found")
    simulation.advance_time(10)
    assert second.list_inbox_contents() == ["Starting", "Glove found"]


@pytest.mark.slow
def test_catch_up_withholds_proofs_and_keeps_a_live_position_newest():
    simulation = create_district(coordinator_count=2)
    (online, absent), handheld = simulation.coordinators, simulation.handhelds[0]
    send_message(handheld, "Starting")
    simulation.advance_time(30)
    simulation.crash_node(absent)
    history_count = add_history(online, [node.address for node in simulation.handhelds], 36 * 3600) // 2
    simulation.restart_node(absent)
    simulation.wait_until(lambda: get_log(absent).read_head().row_id > 1)
    dispatcher = absent.node._transport.dispatcher
    dispatcher.schedule_delivery = Mock(wraps=dispatcher.schedule_delivery)

    message = send_message(handheld, Location(45, 6))
    simulation.wait_until(lambda: absent.store.find_inbox_id(handheld.address, message.message_id))
    assert get_state(absent) == "catching_up" and not dispatcher.schedule_delivery.called
    simulation.wait_until(lambda: get_state(absent) == "current")
    track = list_track(absent.store, handheld.address)
    assert len(track) == history_count + 1 and track[-1].location == Location(45, 6)
    contact = list_last_contacts(absent.node.messenger.context)[handheld.address]
    assert contact.heard_at_s > message.created_at_s - 3 and contact.confirmed_silence_s < 30


def test_only_coordinators_in_the_roster_can_read_the_log(monkeypatch):
    packets, write_packet = [], UplinkSession._write_packet
    monkeypatch.setattr(
        UplinkSession,
        "_write_packet",
        lambda self, packet: (packets.append(packet), write_packet(self, packet)),
    )
    simulation = create_district()
    (base, absent, revoked), text = simulation.coordinators, Random(1).randbytes(1000).hex()
    revoke_node(simulation, revoked)
    simulation.advance_time(120)
    simulation.crash_node(absent)
    add_history(base, [simulation.handhelds[0].address], 12 * 3600)
    send_message(base, text, simulation.handhelds[0].address)
    simulation.restart_node(absent)
    simulation.advance_time(120)
    assert get_log(absent).read_head() == get_log(base).read_head()
    assert get_log(revoked).read_head().row_id == 0
    assert max(len(packet.encode()) for packet in packets) <= MTU_BYTES
    traffic = b"".join(packet.body for packet in packets)
    bodies = base.store.execute_statement("SELECT body FROM incident_log")
    assert not any(body[24:40] in traffic for (body,) in bodies)

    packets.clear()
    (request,) = encode_datagrams(InventoryRequest(1, bytes(256)))
    for node in revoked, simulation.gateways[0]:
        member = base.host.membership.roster.find_record(node.address)
        call_node(base, base.node.replica.receive_datagram, member, request)
    call_node(base, base.node._send_queue.handle_timer)
    assert packets == []


@pytest.mark.parametrize(
    "datagram",
    [
        b"\xc1",
        pack_value([1, 1, 2**63, [], 4]),
        pack_value([0, ["digest"], [], False]),
    ],
)
def test_malformed_datagram_is_reported_and_changes_nothing(datagram):
    base, peer = create_simulation(handheld_count=0, coordinator_count=2, startup_s=10).coordinators
    call_node(
        base,
        base.node.replica.receive_datagram,
        base.host.membership.roster.find_member(peer.address),
        datagram,
    )
    status = base.get_node_status()["incident_log"]
    assert status["entry_count"] == 0 and status["last_error"]


@pytest.mark.parametrize("fault", ["conflict", "record", "kind", "expiry", "time"])
def test_entry_that_cannot_be_applied_is_counted_and_blocks_no_other(fault):
    simulation = create_district(coordinator_count=2)
    (first, second), handheld = simulation.coordinators, simulation.handhelds[0]
    private_id = send_message(first, "private", second.address).message_id
    simulation.advance_time(10)
    simulation.crash_node(second)
    plaintext = encode_record(MessageRecord(1, 1, False, "invalid"))
    entry = MessageEntry(handheld.address, [(bytes(32), COMMAND_RECIPIENT)], plaintext, 1.0)
    entries = {
        "conflict": entry._replace(copies=[(private_id, COMMAND_RECIPIENT)]),
        "record": entry._replace(plaintext=b"\xff"),
        "kind": Mock(compute_key=lambda: bytes(range(16)), encode=lambda: pack_value([99, "later release"])),
        "expiry": entry._replace(expiry_s=2**64 - 1),
        "time": entry._replace(saved_at_s=-1e300),
    }
    get_log(first).append_entry(entries[fault])
    send_message(handheld, "Glove found")
    simulation.advance_time(60)
    simulation.restart_node(second)
    simulation.advance_time(30)

    assert second.list_inbox_contents() == ["private", "Glove found"]
    status = second.get_node_status()["incident_log"]
    assert (status["state"], status["entry_count"], status["rejected_entry_count"]) == ("current", 2, 1)


def test_late_merge_keeps_the_written_order_of_orders_and_callouts():
    simulation = create_district(coordinator_count=2)
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    texts = ["climb to the summit", "do NOT climb"]
    for author, absent, text in (day, night, texts[0]), (night, day, texts[1]):
        simulation.crash_node(absent)
        if author is night:
            simulation.restart_node(night)
        send_message(author, text, handheld.address, is_private=False)
        call_node(author, GroupService(author.node.messenger).send_group_message, None, text)
        simulation.advance_time(120)
    simulation.restart_node(day)
    simulation.advance_time(60)

    for node in day, night:
        assert [text for text in list_conversation_contents(node, handheld) if text in texts] == texts
        groups = GroupService(node.node.messenger).list_group_messages()
        assert [get_notice(group.message).text for group in groups] == texts[::-1]
        pages, cursor = [], {}
        while page := list_conversation_messages(node.store, handheld.address, limit=1, **cursor):
            pages, cursor = pages + page, {"before_outbox_row_id": page[0].row_id}
        assert pages == list_conversation_messages(node.store, handheld.address)


def start_slow_catch_up(latency_s):
    backbone = {"announces_per_s": 0.1, "latency_s": latency_s}
    simulation = create_simulation(coordinator_count=2, handheld_count=1, backbone=backbone)
    source, absent = simulation.coordinators
    simulation.crash_node(absent)
    add_history(source, [simulation.handhelds[0].address], 1001 * 60)
    simulation.advance_time(30)
    simulation.restart_node(absent)
    return simulation, source, absent


@pytest.mark.slow
@pytest.mark.parametrize("latency_s", [0.7, 2])
def test_log_behind_a_slow_uplink_catches_up_and_is_not_current_before(latency_s):
    simulation, _, absent = start_slow_catch_up(latency_s)
    simulation.wait_until(lambda: get_state(absent) == "current", timeout_s=10 + 40 * latency_s)
    assert get_log(absent).read_head().row_id == 1000


@pytest.mark.slow
def test_concurrent_entries_cost_one_datagram_for_each_peer(monkeypatch):
    simulation, random, entry_count = create_district(coordinator_count=60), Random(1), 30
    receive_datagram = create_autospec(
        StreamReplica.receive_datagram, side_effect=StreamReplica.receive_datagram
    )
    monkeypatch.setattr(StreamReplica, "receive_datagram", receive_datagram)
    for node in random.choices(simulation.coordinators, k=entry_count):
        get_log(node).append_contact(random.randbytes(16), node.host.get_utc_s(), 0)
        node.host.schedule_timer()
        simulation.advance_time(random.expovariate(5))
    simulation.advance_time(2)

    assert {get_log(node).read_head().row_id for node in simulation.coordinators} == {entry_count}
    assert receive_datagram.call_count < 1.5 * entry_count * (len(simulation.coordinators) - 1)


@pytest.mark.slow
@pytest.mark.parametrize(("lost_index", "timeout_s"), [(None, 1), *((index, 15) for index in range(5))])
def test_long_texts_need_no_request_unless_a_datagram_is_lost(monkeypatch, lost_index, timeout_s):
    simulation, source, peer = start_slow_catch_up(0.3)
    simulation.advance_time(30)
    receive_datagram, indexes = StreamReplica.receive_datagram, count()
    monkeypatch.setattr(
        StreamReplica,
        "receive_datagram",
        lambda *arguments: next(indexes) == lost_index or receive_datagram(*arguments),
    )
    texts, handheld = [Random(seed).randbytes(500).hex() for seed in range(2)], simulation.handhelds[0]
    for text in texts:
        simulation.advance_time(0.2)
        send_message(source, text, handheld.address)
    simulation.advance_time(timeout_s)
    assert list_conversation_contents(peer, handheld) == texts
    assert get_log(peer).read_head() == get_log(source).read_head()


@pytest.mark.slow
def test_no_batch_is_sent_while_the_uplink_is_congested():
    simulation, source, absent = start_slow_catch_up(0.01)
    count_unsent_bytes = source.host.count_unsent_bytes = Mock(return_value=2000)
    simulation.wait_until(lambda: count_unsent_bytes.called)
    simulation.advance_time(1)
    assert get_log(absent).read_head().row_id == 0
    count_unsent_bytes.return_value = 0
    simulation.wait_until(lambda: get_log(absent).read_head().row_id == 1000, timeout_s=5)


def test_log_is_not_current_if_its_only_source_stops_during_the_transfer():
    simulation, source, absent = start_slow_catch_up(0.3)
    simulation.wait_until(lambda: get_log(absent).read_head().row_id)
    simulation.crash_node(source)
    simulation.wait_until(lambda: get_state(absent) != "catching_up")
    assert get_state(absent) == "alone" and get_log(absent).read_head().row_id < 1000


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 41))])
def test_logs_converge_after_crashes_pauses_partitions_and_disk_losses(seed, monkeypatch):
    """The first coordinator keeps its disk. Disks are lost only if it has a copy of each proven message."""
    random, sides = Random(seed), {}

    def send_unreliably(self, send_datagram, peer, message, now_s):
        if sides.get(peer) == sides.get(self.messenger.context.short_address) and random.random() > 0.05:
            send_datagram(self, peer, message, now_s)

    for name in "_send_incident_message", "_send_log_datagram":
        monkeypatch.setattr(
            CoordinatorNode, name, partialmethod(send_unreliably, getattr(CoordinatorNode, name))
        )
    simulation = create_district(seed, coordinator_count=4)
    coordinators, runner, faults, sent = simulation.coordinators, simulation.runner, {}, []
    backups = {node: create_memory_database() for node in coordinators}

    def list_missing_texts(node):
        return [
            message.content
            for sender, message in sent
            if sender.get_status(message.message_id) == "delivered"
            and not node.store.find_inbox_id(sender.address, message.message_id)
        ]

    for step in range(60):
        node, handheld = random.choice(coordinators), random.choice(simulation.handhelds)
        sent.append((handheld, send_message(handheld, f"report {step}")))
        if fault := faults.pop(node, None):
            if fault == "crash" and node is not coordinators[0] and not list_missing_texts(coordinators[0]):
                old_disk, backups[node] = backups[node], copy_database(node.host.database)
                node.host.database = random.choice([old_disk, create_memory_database()])
            runner.end_fault(fault, node.name)
        else:
            send_message(node, f"task {step}", handheld.address, expiry_s=random.choice([20, 300]))
            simulation.advance_time(random.uniform(0, 6))
            faults[node] = random.choice(["crash", "crash", "pause", "uplink_outage"])
            runner.start_fault(faults[node], node.name)
        if step % 10 == 0:
            sides |= {node.host.membership.short_address: random.randrange(2) for node in coordinators}
        simulation.advance_time(random.uniform(10, 20))
    sides.clear()
    for node, fault in faults.items():
        runner.end_fault(fault, node.name)
    simulation.wait_until(
        lambda: all(sender.get_status(m.message_id) == "delivered" for sender, m in sent[::-1]), 1800
    )
    simulation.advance_time(400)
    # Datagrams are still being lost, so a coordinator can miss two heartbeats and be `alone` until the next.
    simulation.wait_until(lambda: all(get_state(node) == "current" for node in coordinators), 40)

    def list_outcomes(node):
        return {message.content: message.proof is not None for message in node.store.select_outbox("")}

    for node in coordinators:
        assert get_log(node).read_head() == get_log(coordinators[0]).read_head()
        assert Counter(node.list_inbox_contents()) == Counter(message.content for _, message in sent)
        assert list_outcomes(node) == list_outcomes(coordinators[0])

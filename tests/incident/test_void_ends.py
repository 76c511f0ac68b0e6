"""The end of an SOS that a revoked coordinator has forged is void at every other coordinator."""

import sqlite3
from contextlib import closing

import pytest
from support.alerts import create_day_shift, list_states
from support.command import create_command_district, list_log_bodies, raise_alert
from support.membership import revoke_node
from support.stream_log import stop_nodes

from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.log_entries import MessageEntry, RecordsEntry
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, NoticeKind
from ridgemesh.messaging.store.salvage import Salvager
from ridgemesh.messaging.versioned.alert_notices import convert_alert_notice, create_cancellation
from ridgemesh.messaging.versioned.codec import encode_records
from ridgemesh.testbed.sim.host import create_memory_database


@pytest.mark.parametrize("source", ["store", "checkpoint", "peer_before_the_revocation"])
@pytest.mark.parametrize("forgery", ["cancellation", "signed_by_the_attacker", "forwarded_closure", "record"])
def test_end_that_a_revoked_coordinator_has_forged_is_ignored(forgery, source):
    simulation = create_command_district() if source.startswith("peer") else create_day_shift()
    (day, night), sender = simulation.coordinators, simulation.handhelds[0]
    notice_id, messenger = raise_alert(simulation, sender), day.node.messenger
    notice = {
        "cancellation": Notice(NoticeKind.SOS_CANCEL, notice_id),
        "signed_by_the_attacker": create_cancellation(messenger.context.identity, notice_id, False),
    }.get(forgery, Notice(NoticeKind.SOS_CLOSE, notice_id))
    plaintext = encode_record(MessageRecord(1, 1, True, notice))
    entry = MessageEntry(sender.address, [(bytes(32), COMMAND_RECIPIENT)], plaintext, 1.0)
    if forgery == "record":
        entry = RecordsEntry(encode_records([convert_alert_notice(notice)]))
    messenger.merge_entries([entry.encode()])
    day.host.schedule_timer()
    simulation.advance_time(130 if source == "checkpoint" else 3)
    for node in day, *simulation.handhelds:
        simulation.crash_node(node)
    if not night.node:
        simulation.restart_node(night)
    revoke_node(simulation, day, publisher=night)
    simulation.advance_time(60)
    assert SosService(night.node.messenger).list_active_alerts()
    assert entry.encode() in list_log_bodies(night.store) and list_states(night.node) == ["open"]


def forge_cancellation(simulation, attacker, duration_s):
    sender = simulation.handhelds[0]
    notice = Notice(NoticeKind.SOS_CANCEL, raise_alert(simulation, sender))
    plaintext = encode_record(MessageRecord(1, 1, True, notice))
    entry = MessageEntry(sender.address, [(bytes(32), COMMAND_RECIPIENT)], plaintext, 1.0)
    attacker.node.messenger.merge_entries([entry.encode()])
    attacker.host.schedule_timer()
    simulation.advance_time(duration_s)
    stop_nodes(simulation, attacker, *simulation.handhelds)


def recover_database(simulation, node, path):
    roster, utc_s = node.node.messenger.context.roster, node.host.get_utc_s()
    simulation.crash_node(node)
    with closing(sqlite3.connect(path)) as copy:
        node.host.database.backup(copy)
    node.host.database = create_memory_database()
    salvager = Salvager(node.host.database, lambda store: IncidentLog(store, node.address, roster), utc_s)
    salvager.merge_files([path], True)
    simulation.restart_node(node)


@pytest.mark.parametrize("is_read_before_the_revocation", [False, True])
@pytest.mark.parametrize("is_recovered", [False, True])
def test_forged_end_in_a_checkpoint_stays_void(is_read_before_the_revocation, is_recovered, tmp_path):
    simulation = create_day_shift()
    day, night = simulation.coordinators
    forge_cancellation(simulation, day, 130)
    simulation.restart_node(night)
    if is_read_before_the_revocation:
        simulation.wait_until(lambda: list_states(night.node) == ["cancelled"])
        night.store.execute_statement("DELETE FROM stream_entries")  # As if its records were overwritten.
    revoke_node(simulation, day, publisher=night)
    simulation.advance_time(60)
    if is_recovered:
        recover_database(simulation, night, tmp_path / "copy.sqlite")
        simulation.advance_time(10)
    assert list_states(night.node) == ["open"]


def test_forged_end_that_an_honest_coordinator_has_passed_on_is_void_for_a_newcomer():
    simulation = create_command_district(3)
    attacker, witness, newcomer = simulation.coordinators
    simulation.crash_node(newcomer)
    forge_cancellation(simulation, attacker, 3)
    revoke_node(simulation, attacker, publisher=witness)
    simulation.advance_time(60)
    simulation.crash_node(simulation.gateways[0])
    simulation.crash_node(witness)
    simulation.restart_node(newcomer)
    checkpoint = [(witness.address, body) for body in list_log_bodies(witness.store)]
    newcomer.node.replica.streams.merge_entries([], checkpoint)
    simulation.advance_time(10)
    assert list_states(newcomer.node) == ["open"]

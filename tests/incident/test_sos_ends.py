"""An SOS has one state, keeps its copies until it ends, and every recipient learns of its end."""

import sqlite3
from contextlib import closing
from unittest.mock import Mock, patch
from xml.etree.ElementTree import fromstring

import pytest
from support.command import (
    create_command_district,
    exchange_logs,
    list_log_bodies,
    raise_alert,
    submit_message,
)
from support.membership import revoke_node
from support.messaging import MemberNetwork
from support.simulation import call_node, create_chain
from support.stream_log import stop_nodes

from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.daemon.feeds.sources import FeedArbiter
from ridgemesh.daemon.feeds.tracks import TrackQuery
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.log_entries import MessageEntry, RecordsEntry
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Notice, NoticeKind, get_notice
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies
from ridgemesh.messaging.store.positions import Position
from ridgemesh.messaging.store.salvage import Salvager
from ridgemesh.messaging.store.tracks import TrackReader
from ridgemesh.messaging.versioned.alert_notices import convert_alert_notice, create_cancellation
from ridgemesh.messaging.versioned.codec import encode_records


class AlertRig:
    def __init__(self):
        roles = [{"team": "Ridge"}] * 2 + [{"role": Role.COORDINATOR}] * 2
        self.network = MemberNetwork(7, overrides=dict(enumerate(roles)))
        self.sender, self.teammate, self.base, self.other, *self.neighbors = self.network.endpoints

    def call_service(self, endpoint, method, *arguments, **options):
        alert = method(SosService(endpoint.messenger), *arguments, self.network.now_s, **options)
        self.network.advance_time(10)
        return get_notice(alert.message).notice_id

    def send_alert(self, *recipients, sender=None):
        position = Position(b"", Location(46.5, 7.5), self.network.get_utc_s())
        addresses = [r if r == COMMAND_RECIPIENT else r.identity.address for r in recipients]
        return self.call_service(sender or self.sender, SosService.send_alert, position, recipients=addresses)

    def alert_team(self, duration_s=60):
        self.base.is_online = self.other.is_online = self.sender.has_uplink = False
        notice_id = self.send_alert()
        self.network.advance_time(duration_s)
        return notice_id

    def count_repetitions(self, destination, duration_s):
        self.network.transmissions.clear()
        self.network.advance_time(duration_s)
        return sum(packet.destination == destination for packet in self.network.list_packets(self.sender))


@pytest.fixture
def rig():
    return AlertRig()


def list_states(endpoint):
    return [alert.state for alert in SosService(endpoint.messenger).list_alerts()]


def create_notice_entry(messenger, sender, kind, index):
    utc_s = messenger.context.get_utc_s()
    plaintext = encode_record(MessageRecord(int(utc_s), index, True, Notice(kind, index.to_bytes(6))))
    copies = [(messenger.context.random.randbytes(32), COMMAND_RECIPIENT)]
    return MessageEntry(sender, copies, plaintext, utc_s).encode()


def add_cancelled_alerts(messenger, sender, alert_count):
    kinds = NoticeKind.SOS, NoticeKind.SOS_CANCEL
    bodies = [create_notice_entry(messenger, sender, kind, i) for i in range(alert_count) for kind in kinds]
    messenger.log.merge_entries(bodies, messenger.context.get_utc_s(), 0)


def start_next_shift(simulation):
    """Return the states at the second coordinator, which has only the gateways' copies."""
    day, night = simulation.coordinators
    for node in day, *simulation.handhelds:
        simulation.crash_node(node)
    simulation.restart_node(night)
    simulation.advance_time(60)
    return list_states(night.node)


def create_day_shift(**options):
    simulation = create_command_district(**options)
    simulation.crash_node(simulation.coordinators[1])
    return simulation


def test_copy_is_readable_after_its_coordinator_is_revoked():
    simulation = create_day_shift()
    day, night = simulation.coordinators
    raise_alert(simulation, simulation.handhelds[0])
    for node in day, *simulation.handhelds:
        simulation.crash_node(node)
    simulation.restart_node(night)
    revoke_node(simulation, day, publisher=night)
    simulation.advance_time(60)
    assert list_states(night.node) == ["open"]


@pytest.mark.slow
def test_each_sos_has_a_copy_at_the_only_gateway_that_is_online():
    simulation = create_day_shift(gateway_count=12, links=create_chain("handheld0", "gateway0", "handheld1"))
    for gateway in simulation.gateways[1:]:
        simulation.crash_node(gateway)
    for handheld in simulation.handhelds * 2:
        raise_alert(simulation, handheld)
    assert start_next_shift(simulation) == ["open"] * 4


def test_acknowledged_sos_keeps_its_copy_behind_many_newer_ones():
    simulation = create_day_shift()
    day, (casualty, other) = simulation.coordinators[0], simulation.handhelds
    call_node(day, SosService(day.node.messenger).acknowledge_alert, raise_alert(simulation, casualty))
    add_cancelled_alerts(day.node.messenger, other.address, 50)
    simulation.advance_time(70)
    start_next_shift(simulation)
    alerts = SosService(simulation.coordinators[1].node.messenger).list_active_alerts()
    assert [(alert.sender, alert.state) for alert in alerts] == [(casualty.address, "acknowledged")]


@pytest.mark.parametrize(("end", "newer_count"), [("cancel", 50), ("close", 0), ("revoke and close", 0)])
def test_tak_gets_the_end_of_an_sos(rig, end, newer_count):
    notice_id = rig.send_alert()
    add_cancelled_alerts(rig.base.messenger, rig.teammate.identity.address, newer_count)
    if end == "revoke and close":
        rig.network.revoke_member(rig.sender)
    if end == "cancel":
        rig.call_service(rig.sender, SosService.cancel_alert, notice_id)
    else:
        rig.call_service(rig.base, SosService.close_alert, notice_id)
    events = [encode_event().decode() for encode_event in create_feed(rig.base)._list_events().values()]
    assert ['type="b-a-o-can"' in event for event in events if notice_id.hex() in event] == [True]


def test_reopened_sos_to_a_named_coordinator_is_listed_beyond_the_limit(rig):
    notice_id = rig.send_alert(rig.base)
    rig.sender.is_online = False
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S + 200)
    assert [alert.state for alert in SosService(rig.base.messenger).list_alerts(0)] == ["open"]


@pytest.mark.parametrize("is_named", [False, True])
def test_handhelds_acknowledgement_does_not_slow_the_repetitions_to_a_coordinator(rig, is_named):
    notice_id = rig.send_alert(rig.base if is_named else COMMAND_RECIPIENT, rig.teammate)
    rig.call_service(rig.teammate, SosService.acknowledge_alert, notice_id)
    assert rig.count_repetitions(rig.base.short_address if is_named else COMMAND_ADDRESS, 1400) >= 10


def test_sos_without_a_gateways_copy_is_repeated_during_a_burst(rig):
    rig.send_alert(rig.base)
    for neighbor in rig.neighbors:
        rig.send_alert(rig.sender, sender=neighbor)
    assert rig.count_repetitions(rig.base.short_address, 420) >= 3


@pytest.mark.slow
@pytest.mark.parametrize("failure", ["expiry", "revocation"])
def test_sos_is_open_after_its_closure_has_failed_and_can_be_acknowledged_again(rig, failure):
    notice_id = rig.send_alert()
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    rig.sender.is_online = rig.sender.has_route = False
    rig.call_service(rig.other, SosService.close_alert, notice_id)
    exchange_logs(rig.base, rig.other)
    if failure == "revocation":
        rig.network.revoke_member(rig.other)
    rig.network.advance_time(SOS_EXPIRY_S if failure == "expiry" else 10)
    assert list_states(rig.base) == ["closed" if failure == "expiry" else "open"]
    rig.sender.is_online = rig.sender.has_route = True
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, "Still here", rig.network.now_s)
    rig.network.advance_time(10)
    assert list_states(rig.base) == ["open"]
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    assert list_states(rig.base) == ["acknowledged"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_teammate_learns_of_a_closure(rig, is_restarted):
    notice_id = rig.alert_team()
    rig.base.is_online = True
    rig.network.advance_time(120)
    if is_restarted:  # Its timers do not run between the closure and the restart.
        del rig.network.timer_owners[rig.sender.short_address]
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    if is_restarted:
        rig.sender.restart_messenger()
        rig.network.advance_time(30)
    assert list_states(rig.teammate) == list_states(rig.sender) == ["closed"]


def test_teammate_learns_of_the_closure_of_a_destroyed_radios_sos(rig):
    notice_id = rig.alert_team()
    rig.base.is_online = True
    rig.network.advance_time(120)
    rig.sender.is_online = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["closed"]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("expected", "is_restarted"), [("cancelled", False), ("closed", False), ("cancelled", True)]
)
def test_nearby_handheld_that_was_off_learns_of_the_end(expected, is_restarted):
    simulation = create_command_district(
        1, links=create_chain("gateway0", "handheld0", "handheld1", "gateway0")
    )
    (base,), (sender, neighbor) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(base)
    alert = call_node(sender, SosService(sender.node.messenger).send_alert, None)
    simulation.wait_until(lambda: list_states(neighbor.node), 200)
    simulation.crash_node(neighbor)
    simulation.restart_node(base)
    simulation.advance_time(120)
    node, end_alert = (
        (base, SosService.close_alert) if expected == "closed" else (sender, SosService.cancel_alert)
    )
    call_node(node, end_alert, SosService(node.node.messenger), get_notice(alert.message).notice_id)
    simulation.advance_time(30 if is_restarted else 500)
    if is_restarted:
        simulation.crash_node(sender)
        simulation.restart_node(sender)
    simulation.restart_node(neighbor)
    simulation.advance_time(400)
    assert list_states(neighbor.node) == [expected]


@pytest.mark.slow
@pytest.mark.parametrize("absence_s", [4200, SOS_EXPIRY_S + 1800])
def test_teammate_that_returns_late_gets_the_sos_and_exports_it(rig, absence_s):
    rig.teammate.is_online = False
    rig.alert_team(absence_s)
    rig.teammate.is_online = True
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["open"]
    points = TrackReader(rig.teammate.database, 0, 2**33).generate_labeled_points()
    assert [kind for _, kind, _, _ in points] == ["sos"]


@pytest.mark.parametrize("name", ["other", "base"])
def test_export_has_a_coordinator_s_own_sos(rig, name):
    rig.send_alert(rig.other, rig.teammate, sender=rig.base)
    exporter = getattr(rig, name)
    query = TrackQuery(exporter.database, bytes.hex, lambda _: True, own_address=exporter.identity.address)
    assert [w.address for w in query.generate_waypoints() if w.kind == "sos"] == [rig.base.identity.address]


@pytest.mark.parametrize("name", ["base", "teammate"])
def test_named_recipient_that_missed_the_cancellation_learns_of_it_when_it_acknowledges(rig, name):
    recipient = getattr(rig, name)
    notice_id = rig.send_alert(recipient)
    recipient.is_online = False
    rig.call_service(rig.sender, SosService.cancel_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S)
    recipient.is_online = True
    rig.call_service(recipient, SosService.acknowledge_alert, notice_id)
    assert list_states(recipient) == ["cancelled"]


@pytest.mark.slow
@pytest.mark.parametrize("is_stale_copy_first", [False, True])
@pytest.mark.parametrize("expected", ["cancelled", "closed"])
def test_copy_at_a_gateway_that_was_off_does_not_reopen_an_sos(expected, is_stale_copy_first):
    simulation = create_day_shift(gateway_count=2)
    (day, night), sender = simulation.coordinators, simulation.handhelds[0]
    notice_id = raise_alert(simulation, sender)
    simulation.crash_node(simulation.gateways[1])
    node, method = (
        (day, SosService.close_alert) if expected == "closed" else (sender, SosService.cancel_alert)
    )
    call_node(node, method, SosService(node.node.messenger), notice_id)
    simulation.advance_time(300)
    for node in day, simulation.gateways[0]:
        simulation.crash_node(node)
    simulation.restart_node(simulation.gateways[is_stale_copy_first])
    assert start_next_shift(simulation) == ["open" if is_stale_copy_first else expected]
    simulation.restart_node(simulation.gateways[not is_stale_copy_first])
    simulation.advance_time(120)
    assert list_states(night.node) == [expected]


@pytest.mark.parametrize("source", ["store", "checkpoint", "peer_before_the_revocation"])
@pytest.mark.parametrize("forgery", ["cancellation", "signed_by_the_thief", "forwarded_closure", "record"])
def test_end_that_a_revoked_coordinator_has_forged_is_ignored(forgery, source):
    simulation = create_command_district() if source.startswith("peer") else create_day_shift()
    (day, night), sender = simulation.coordinators, simulation.handhelds[0]
    notice_id, messenger = raise_alert(simulation, sender), day.node.messenger
    notice = {
        "cancellation": Notice(NoticeKind.SOS_CANCEL, notice_id),
        "signed_by_the_thief": create_cancellation(messenger.context.identity, notice_id, False),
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


def forge_cancellation(simulation, thief, duration_s):
    sender = simulation.handhelds[0]
    notice = Notice(NoticeKind.SOS_CANCEL, raise_alert(simulation, sender))
    plaintext = encode_record(MessageRecord(1, 1, True, notice))
    entry = MessageEntry(sender.address, [(bytes(32), COMMAND_RECIPIENT)], plaintext, 1.0)
    thief.node.messenger.merge_entries([entry.encode()])
    thief.host.schedule_timer()
    simulation.advance_time(duration_s)
    stop_nodes(simulation, thief, *simulation.handhelds)


def recover_database(simulation, node, path):
    roster, utc_s = node.node.messenger.context.roster, node.host.get_utc_s()
    simulation.crash_node(node)
    with closing(sqlite3.connect(path)) as copy:
        node.host.database.backup(copy)
    node.host.database = open_database(":memory:")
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
    thief, witness, newcomer = simulation.coordinators
    simulation.crash_node(newcomer)
    forge_cancellation(simulation, thief, 3)
    revoke_node(simulation, thief, publisher=witness)
    simulation.advance_time(60)
    simulation.crash_node(simulation.gateways[0])
    simulation.crash_node(witness)
    simulation.restart_node(newcomer)
    checkpoint = [(witness.address, body) for body in list_log_bodies(witness.store)]
    newcomer.node.replica.streams.merge_entries([], checkpoint)
    simulation.advance_time(10)
    assert list_states(newcomer.node) == ["open"]


@pytest.mark.parametrize("change", ["revocation", "new team"])
def test_closure_reaches_the_team_that_the_sender_had(rig, change):
    notice_id = rig.alert_team()
    rig.base.is_online = True
    rig.network.advance_time(120)
    if change == "revocation":
        rig.network.revoke_member(rig.sender)
    else:
        TeamService(rig.base.messenger).save_team(
            "Medical", [rig.sender.identity.address], "", rig.network.now_s
        )
        rig.network.advance_time(30)
    rig.sender.is_online = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert list_states(rig.teammate) == ["closed"]
    assert get_notice(rig.teammate.store.list_inbox()[0]).text == "SOS of member-0"


@pytest.mark.slow
def test_teammates_proof_does_not_stand_for_the_senders(rig):
    notice_id = rig.send_alert()
    rig.sender.is_online = rig.sender.has_route = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S)
    rig.sender.is_online = rig.sender.has_route = True
    rig.network.advance_time(300)
    assert (list_states(rig.base), list_states(rig.teammate)) == (["open"], [])


def reopen_alert(rig, notice_id):
    """The sender is off until its closure has expired."""
    rig.sender.is_online = rig.sender.has_route = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert list_states(rig.teammate) == ["closed"]
    rig.network.advance_time(SOS_EXPIRY_S)
    rig.sender.is_online = rig.sender.has_route = True
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, "Still here", rig.network.now_s)
    rig.network.advance_time(10)
    assert list_states(rig.base) == ["open"]


@pytest.mark.slow
def test_teammate_follows_each_reopening_once_it_is_acknowledged_and_each_closure(rig):
    notice_id = rig.send_alert(COMMAND_RECIPIENT, rig.teammate)
    for _ in range(3):
        reopen_alert(rig, notice_id)
        rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
        assert [list_states(node) for node in (rig.base, rig.sender, rig.teammate)] == [["acknowledged"]] * 3
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert [list_states(node) for node in (rig.base, rig.sender, rig.teammate)] == [["closed"]] * 3


def test_teammate_learns_of_a_reopening_that_nobody_has_acknowledged(rig):
    notice_id = rig.send_alert(COMMAND_RECIPIENT, rig.teammate)
    reopen_alert(rig, notice_id)
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["open"]


def test_unnamed_teammate_learns_of_an_unacknowledged_reopening(rig):
    notice_id = rig.alert_team()
    rig.base.is_online = rig.sender.has_uplink = True
    rig.network.advance_time(300)
    reopen_alert(rig, notice_id)
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["open"]


def close_destroyed_radios_alert(coordinator_count=2, is_private=False):
    """The second handheld has the SOS, and neither it nor the third is in the sender's team."""
    simulation = create_command_district(coordinator_count, handheld_count=3)
    base, (sender, neighbor, _) = simulation.coordinators[0], simulation.handhelds
    for member in simulation.handhelds:
        call_node(base, TeamService(base.node.messenger).save_team, member.name, [member.address], "")
    simulation.advance_time(120)
    recipients = [base.address if is_private else COMMAND_RECIPIENT, neighbor.address]
    alert = call_node(sender, SosService(sender.node.messenger).send_alert, None, recipients=recipients)
    simulation.wait_until(lambda: list_states(base.node) and list_states(neighbor.node))
    simulation.crash_node(sender)
    notice_id = get_notice(alert.message).notice_id
    call_node(base, SosService(base.node.messenger).close_alert, notice_id)
    simulation.advance_time(10)
    return simulation, notice_id


@pytest.mark.slow
@pytest.mark.parametrize("case", ["plain", "private", "revoked sender", "takeover", "recipient was off"])
def test_handheld_of_another_team_learns_of_the_closure_of_a_destroyed_radios_sos(case):
    simulation, notice_id = close_destroyed_radios_alert(is_private=case == "private")
    base, (sender, neighbor, stranger) = simulation.coordinators[0], simulation.handhelds
    inbox = stranger.list_inbox_contents()
    if case == "revoked sender":
        revoke_node(simulation, sender, publisher=base)
    elif case == "takeover":
        simulation.crash_node(base)
    elif case == "recipient was off":
        simulation.crash_node(neighbor)
        simulation.advance_time(600)
        simulation.restart_node(neighbor)
    simulation.advance_time(1800)
    assert list_states(neighbor.node) == ["closed"] and stranger.list_inbox_contents() == inbox
    assert len(list_received_copies(neighbor.store, NoticeKind.SOS_CLOSE, notice_id)) == 1


@pytest.mark.slow
def test_handheld_of_another_team_learns_that_a_closed_sos_is_open_again():
    simulation, notice_id = close_destroyed_radios_alert()
    (author, peer), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    revoke_node(simulation, author, publisher=peer)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(peer.node) == ["open"], 600)
    call_node(peer, SosService(peer.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["acknowledged"], 300)


def end_alert_while_a_gateway_is_off(simulation):
    """The second gateway keeps the copy of an SOS that is cancelled."""
    sender = simulation.handhelds[0]
    notice_id = raise_alert(simulation, sender)
    simulation.crash_node(simulation.gateways[1])
    call_node(sender, SosService(sender.node.messenger).cancel_alert, notice_id)
    simulation.advance_time(300)


def test_end_has_a_copy_after_many_earlier_alerts():
    simulation = create_day_shift(gateway_count=2)
    day = simulation.coordinators[0]
    add_cancelled_alerts(day.node.messenger, simulation.handhelds[1].address, 240)
    end_alert_while_a_gateway_is_off(simulation)
    simulation.crash_node(day)
    simulation.restart_node(simulation.gateways[1])
    assert set(start_next_shift(simulation)) == {"cancelled"}
    assert not SosService(simulation.coordinators[1].node.messenger).list_active_alerts()


@pytest.mark.slow
@pytest.mark.parametrize("revoked_index", [2, 0], ids=["another", "only_witness"])
def test_ended_sos_stays_ended_after_a_coordinator_is_revoked(revoked_index):
    simulation = create_day_shift(coordinator_count=3, gateway_count=2)
    day, night, spare = simulation.coordinators
    simulation.crash_node(spare)
    end_alert_while_a_gateway_is_off(simulation)
    if revoked_index:
        revoke_node(simulation, spare, publisher=day)
        simulation.advance_time(600)
    for node in day, *simulation.handhelds:
        simulation.crash_node(node)
    simulation.restart_node(night)
    if not revoked_index:
        revoke_node(simulation, day, publisher=night)
    simulation.crash_node(night)
    simulation.restart_node(night)
    simulation.advance_time(60)
    simulation.restart_node(simulation.gateways[1])
    simulation.advance_time(400)
    assert list_states(night.node) == ["cancelled"]


def create_feed(endpoint):
    feed = CotFeed(Mock(cot="udp://127.0.0.1:1"), None, endpoint.messenger, FeedArbiter())
    feed._is_log_forwarded = True
    return feed


def list_alert_events(feed):
    """Return the type and the latitude of each event of an SOS."""
    events = (fromstring(encode_event()) for encode_event in feed._list_events().values())
    return [(e.get("type"), float(e.find("point").get("lat"))) for e in events if "b-a-o" in e.get("type")]


@pytest.mark.parametrize("position", [None, Position(b"", Location(46.5, 7.5), 0)])
def test_tak_alert_stays_at_the_newest_position_of_a_revoked_sender(rig, position):
    notice_id = rig.call_service(rig.sender, SosService.send_alert, position)
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, Location(46.75, 7.5), rig.network.now_s)
    rig.network.advance_time(10)
    rig.network.revoke_member(rig.sender)
    assert list_alert_events(create_feed(rig.base)) == [("b-a-o-tbl", pytest.approx(46.75))]
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert list_alert_events(create_feed(rig.base)) == [("b-a-o-can", pytest.approx(46.75))]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("expected", "is_acknowledged"),
    [
        ("cancelled", True),
        ("closed", True),
        pytest.param(
            "cancelled",
            False,
            id="silent_neighbor",
        ),
    ],
)
def test_neighbor_that_misses_every_broadcast_of_the_end_learns_of_it(expected, is_acknowledged):
    links = create_chain("gateway0", "handheld0", "handheld1", "gateway0")
    simulation = create_command_district(1, links=links)
    (base,), (sender, neighbor) = simulation.coordinators, simulation.handhelds
    for member in sender, neighbor:
        call_node(base, TeamService(base.node.messenger).save_team, member.name, [member.address], "")
    simulation.advance_time(60)
    simulation.crash_node(base)
    alert = call_node(sender, SosService(sender.node.messenger).send_alert, None)
    notice_id = get_notice(alert.message).notice_id
    simulation.wait_until(lambda: list_states(neighbor.node), 200)
    if is_acknowledged:
        call_node(neighbor, SosService(neighbor.node.messenger).acknowledge_alert, notice_id)
    simulation.restart_node(base)
    simulation.advance_time(120)
    sender.node.messenger.broadcasts.send_nearby = Mock()  # The neighbor has left its range.
    node, end_alert = (
        (base, SosService.close_alert) if expected == "closed" else (sender, SosService.cancel_alert)
    )
    call_node(node, end_alert, SosService(node.node.messenger), notice_id)
    simulation.advance_time(600)
    assert list_states(neighbor.node) == [expected]


@pytest.mark.slow
@pytest.mark.parametrize("is_author_stopped", [False, True])
@pytest.mark.parametrize("is_closed_again", [True, pytest.param(False, id="nobody_closes_it_again")])
def test_reopening_is_withdrawn_if_only_the_proof_of_the_closure_was_lost(is_author_stopped, is_closed_again):
    simulation, notice_id = close_destroyed_radios_alert(3)
    (author, peer, spare), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    for node in simulation.coordinators:
        node.node.messenger._members.receive_proof = Mock()
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    simulation.restart_node(sender)
    sender.node.messenger._sos_repeater._forward_end = Mock()  # Its recipients were off.
    simulation.wait_until(lambda: list_states(sender.node) == ["closed"], 600)
    revoke_node(simulation, author, publisher=peer)
    simulation.advance_time(200)
    for node in peer, spare:
        del node.node.messenger._members.receive_proof
    submit_message(sender, COMMAND_RECIPIENT, "Radio check")
    simulation.wait_until(lambda: list_states(peer.node) == ["open"])
    simulation.crash_node(sender)
    call_node(peer, SosService(peer.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["acknowledged"], 300)
    if is_author_stopped:
        simulation.crash_node(peer)
    simulation.restart_node(sender)
    sender.node.messenger._sos_repeater._forward_end = Mock()
    simulation.advance_time(500)
    if is_closed_again:
        call_node(spare, SosService(spare.node.messenger).close_alert, notice_id)
    simulation.advance_time(400)
    assert [list_states(node.node) for node in (spare, sender, neighbor)] == [["closed"]] * 3
    assert len(list_sent_copies(spare.store, NoticeKind.SOS_CLOSE, notice_id)) == 1 + is_closed_again


@pytest.mark.slow
@pytest.mark.parametrize("is_neighbor_off", [False, pytest.param(True, id="missed_reopening")])
def test_reopening_reaches_another_team_if_its_author_then_stops(is_neighbor_off):
    simulation, notice_id = close_destroyed_radios_alert(3)
    (closer, author, _), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    revoke_node(simulation, closer, publisher=author)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(author.node) == ["open"], 600)
    simulation.wait_until(lambda: author.node.messenger._closures._poll_due_s > author.host.now_s + 50)
    if is_neighbor_off:
        simulation.crash_node(neighbor)
    call_node(author, SosService(author.node.messenger).acknowledge_alert, notice_id)
    simulation.advance_time(20)
    simulation.crash_node(author)
    simulation.advance_time(200)
    if is_neighbor_off:
        simulation.restart_node(neighbor)
    simulation.advance_time(900)
    assert list_states(neighbor.node) == ["acknowledged"]


def test_frequent_group_messages_do_not_block_the_broadcast_of_a_closure():
    simulation, _ = close_destroyed_radios_alert()
    base, neighbor = simulation.coordinators[0], simulation.handhelds[1]
    for _ in range(7):
        call_node(base, GroupService(base.node.messenger).send_group_message, None, "Report")
        simulation.advance_time(100)
    assert list_states(neighbor.node) == ["closed"]


@pytest.mark.slow
@pytest.mark.parametrize("is_closed_again", [True, pytest.param(False, id="nobody_closes_it_again")])
def test_sos_can_be_closed_everywhere_after_the_resend_of_its_old_closure(is_closed_again):
    """The resend has the order key of its original, which precedes that of the reopening."""
    simulation, notice_id = close_destroyed_radios_alert()
    (author, peer), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    revoke_node(simulation, author, publisher=peer)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(peer.node) == ["open"], 600)
    call_node(peer, SosService(peer.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["acknowledged"], 300)
    simulation.crash_node(sender)
    (closure,) = list_sent_copies(peer.store, NoticeKind.SOS_CLOSE, notice_id)
    call_node(peer, resend_message, peer.node.messenger, closure)
    if is_closed_again:
        call_node(peer, SosService(peer.node.messenger).close_alert, notice_id)
    simulation.advance_time(400)
    assert list_states(peer.node) == list_states(neighbor.node) == ["closed"]


@pytest.mark.slow
def test_peer_that_still_shows_a_reopened_sos_as_closed_does_not_close_it():
    simulation, notice_id = close_destroyed_radios_alert(3)
    (closer, author, peer), (sender, _, _) = simulation.coordinators, simulation.handhelds
    revoke_node(simulation, closer, publisher=author)
    simulation.advance_time(200)
    is_heard_after_failure = SosService._is_heard_after_failure

    def ignore_lapse_at_peer(service, *arguments):
        """So does a peer whose slow clock dates the sender's contact before the closure's failure."""
        return service._messenger is not peer.node.messenger and is_heard_after_failure(service, *arguments)

    with patch.object(SosService, "_is_heard_after_failure", ignore_lapse_at_peer):
        simulation.restart_node(sender)
        simulation.wait_until(lambda: list_states(author.node) == ["open"], 600)
        call_node(author, SosService(author.node.messenger).acknowledge_alert, notice_id)
        simulation.advance_time(600)
        assert list_states(author.node) == list_states(sender.node) == ["acknowledged"]


@pytest.mark.slow
@pytest.mark.parametrize("clock_error_s", [0, pytest.param(-7200, id="reopening_at_a_slow_clock")])
def test_sos_reopens_at_a_peer_of_the_coordinator_that_closed_it(rig, clock_error_s):
    rig.other.clock_error_s = clock_error_s
    reopen_alert(rig, rig.send_alert(COMMAND_RECIPIENT, rig.teammate))
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.other) == ["open"]


def expire_closure(rig, is_merged_early):
    """The peer is off from before the closure or from its merge, until the closure has failed."""
    notice_id = rig.send_alert()
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, "Radio check", rig.network.now_s)
    rig.network.advance_time(10)
    rig.sender.is_online = rig.sender.has_route = rig.other.is_online = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    if is_merged_early:
        exchange_logs(rig.base, rig.other)
    rig.network.advance_time(SOS_EXPIRY_S + 60)
    return notice_id


@pytest.mark.slow
@pytest.mark.parametrize("clock_error_s", [0, -7200, -30 * 86_400])
@pytest.mark.parametrize("is_merged_early", [False, True])
@pytest.mark.parametrize("listener_name", ["base", "other"])
def test_repetition_reopens_an_sos_at_any_clock(rig, clock_error_s, is_merged_early, listener_name):
    rig.other.clock_error_s = clock_error_s
    expire_closure(rig, is_merged_early)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.base) == list_states(rig.other) == ["closed"]
    rig.base.is_online = False
    getattr(rig, listener_name).is_online = rig.sender.is_online = rig.sender.has_route = True
    rig.network.advance_time(150)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.other) == ["open"]


@pytest.mark.slow
@pytest.mark.parametrize("clock_error_s", [-30 * 86_400, -7200, 0])
def test_closure_of_a_destroyed_radios_sos_lasts_at_a_peer_with_an_empty_log(rig, clock_error_s):
    rig.other.clock_error_s, rig.other.is_online = clock_error_s, False
    expire_closure(rig, False)
    exchange_logs(rig.base, rig.other)
    rig.network.advance_time(SOS_EXPIRY_S)
    assert list_states(rig.base) == list_states(rig.other) == ["closed"]


@pytest.mark.slow
def test_logged_reopening_suffices_at_a_peer_that_has_no_contact(rig):
    notice_id = expire_closure(rig, True)
    rig.base.messenger.store.record_contact(rig.sender.identity.address, rig.base.get_utc_s(), 0)
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.base) == list_states(rig.other) == ["acknowledged"]
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S + 60)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.base) == list_states(rig.other) == ["closed"]


@pytest.mark.slow
@pytest.mark.parametrize("is_author_revoked", [False, True])
def test_contact_before_a_night_without_power_reopens_no_sos(rig, is_author_revoked, monkeypatch):
    """The steady clock omits that night, so the closure seems to have expired before the contact."""
    monkeypatch.setattr("ridgemesh.incident.void_ends.ALARM_AGE_S_MAX", 0)  # No closure is void.
    rig.other.reboot_host()
    expire_closure(rig, False)
    rig.other.clock_error_s = 86_400
    rig.other.reboot_host()
    if is_author_revoked:
        rig.network.revoke_member(rig.base)
    exchange_logs(rig.base, rig.other)
    rig.network.advance_time(60)
    assert list_states(rig.other) == ["closed"]


def test_sos_reopens_after_the_clock_of_its_closure_was_set_back(rig):
    rig.base.reboot_host()
    expire_closure(rig, False)
    rig.base.clock_error_s = -7200
    rig.sender.is_online = rig.sender.has_route = True
    rig.network.advance_time(150)
    assert list_states(rig.base) == ["open"]


def answer_silent_sender(method, clock_error_s=0):
    """The SOS names both coordinators, and its sender is off until the answer has failed."""
    rig = AlertRig()
    rig.other.clock_error_s = clock_error_s
    notice_id = rig.send_alert(rig.base, rig.other)
    if method is SosService.close_alert:
        rig.call_service(rig.other, SosService.acknowledge_alert, notice_id)
    rig.sender.is_online = rig.sender.has_route = False
    rig.call_service(rig.base, method, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S + 60)
    assert list_states(rig.base) == list_states(rig.other) != ["open"]
    rig.sender.is_online = rig.sender.has_route = True
    return rig, notice_id


@pytest.mark.parametrize("clock_error_s", [-86_400, 0, 86_400])
def test_named_coordinator_reopens_an_sos_without_the_author_of_its_closure(clock_error_s):
    rig, notice_id = answer_silent_sender(SosService.close_alert, clock_error_s)
    rig.base.is_online = False
    rig.network.advance_time(2400)
    rig.other.restart_messenger()
    assert list_states(rig.other) == ["open"]
    rig.call_service(rig.other, SosService.acknowledge_alert, notice_id)
    assert list_states(rig.other) == list_states(rig.sender) == ["acknowledged"]


@pytest.mark.parametrize("closer_name", ["base", "other"])
def test_named_coordinator_follows_the_reopening_and_the_next_closure(closer_name):
    rig, notice_id = answer_silent_sender(SosService.close_alert)
    rig.network.drop_packets(
        lambda p: (p.source, p.destination) == (rig.sender.short_address, rig.other.short_address)
    )
    rig.sender.send_message(rig.base, "Still here")
    rig.network.advance_time(10)
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    nodes = rig.base, rig.other, rig.sender
    assert list(map(list_states, nodes)) == [["acknowledged"]] * 3
    rig.call_service(getattr(rig, closer_name), SosService.close_alert, notice_id)
    assert list(map(list_states, nodes)) == [["closed"]] * 3


@pytest.mark.parametrize("clock_error_s", [-86_400, 0, 86_400])
def test_delivered_closure_lasts_at_a_named_coordinator(clock_error_s):
    rig = AlertRig()
    rig.other.clock_error_s = clock_error_s
    notice_id = rig.send_alert(rig.base, rig.other)
    rig.sender.is_online = False  # It repeats the SOS once more.
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(150)
    rig.sender.is_online = True
    rig.network.advance_time(SOS_EXPIRY_S + 600)
    rig.sender.send_message(rig.other, "Back at the hut")
    rig.network.advance_time(600)
    assert list_states(rig.other) == list_states(rig.sender) == ["closed"]


def test_coordinators_own_sos_is_open_after_its_closure_has_failed():
    rig = AlertRig()
    notice_id = rig.send_alert(sender=rig.other)
    rig.other.is_online = rig.other.has_route = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S + 60)
    rig.other.is_online = rig.other.has_route = True
    exchange_logs(rig.base, rig.other)
    rig.network.advance_time(150)
    assert list_states(rig.base) == list_states(rig.other) == ["open"]


def test_named_coordinator_learns_of_a_failed_private_acknowledgement():
    rig, _ = answer_silent_sender(SosService.acknowledge_alert)
    rig.network.advance_time(1800)
    assert list_states(rig.other) == list_states(rig.base) == ["open"]


def acknowledge_reopened_alert():
    """The closer is revoked, and three coordinators remain. The neighbor has had the reopening."""
    simulation, notice_id = close_destroyed_radios_alert(4)
    (closer, author, *_), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    revoke_node(simulation, closer, publisher=author)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(author.node) == ["open"], 600)
    call_node(author, SosService(author.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == list_states(sender.node) == ["acknowledged"])
    return simulation, notice_id


@pytest.mark.slow
def test_one_coordinator_repeats_a_reopening():
    simulation, _ = acknowledge_reopened_alert()
    simulation.advance_time(130)
    broadcasters = [node.node.messenger.broadcasts for node in simulation.coordinators]
    for broadcasts in broadcasters:
        broadcasts.send_to_district = Mock(wraps=broadcasts.send_to_district)
    simulation.advance_time(1200)
    assert sorted(broadcasts.send_to_district.call_count for broadcasts in broadcasters) == [0, 0, 0, 2]


@pytest.mark.slow
def test_closure_after_a_reopening_reaches_another_team_if_its_author_then_stops():
    simulation, notice_id = acknowledge_reopened_alert()
    author, (sender, neighbor, _) = simulation.coordinators[1], simulation.handhelds
    sender.node.messenger._sos_repeater._forward_end = Mock()  # Its recipients were off.
    call_node(author, SosService(author.node.messenger).close_alert, notice_id)
    simulation.advance_time(20)
    simulation.crash_node(author)
    simulation.advance_time(300)
    assert list_states(neighbor.node) == list_states(sender.node) == ["closed"]


@pytest.mark.slow
@pytest.mark.parametrize("duration_s", [SOS_EXPIRY_S, 300], ids=["recent", "no_longer_repeated"])
def test_reopening_is_withdrawn_only_once_the_sender_cancels(duration_s, monkeypatch):
    monkeypatch.setattr("ridgemesh.incident.closure_broadcasts.SOS_EXPIRY_S", duration_s)
    simulation, notice_id = acknowledge_reopened_alert()
    peer, (sender, neighbor, stranger) = simulation.coordinators[2], simulation.handhelds
    inbox = stranger.list_inbox_contents()
    simulation.advance_time(400)
    assert list_states(neighbor.node) == ["acknowledged"]
    sender.node.messenger._sos_repeater._forward_end = Mock()
    notice = Notice(NoticeKind.SOS_CANCEL, notice_id)  # The neighbor's copy is lost.
    call_node(
        sender,
        sender.node.messenger.send_notice,
        [COMMAND_RECIPIENT],
        notice,
        expiry_s=600,
        is_emergency=True,
    )
    simulation.advance_time(200)
    assert (list_states(peer.node), list_states(neighbor.node)) == (["cancelled"], ["closed"])
    assert len(list_sent_copies(peer.store, NoticeKind.SOS_CLOSE, notice_id)) == 1
    assert stranger.list_inbox_contents() == inbox


def test_resent_closure_of_a_reopened_sos_reaches_a_named_coordinator():
    rig, notice_id = answer_silent_sender(SosService.close_alert)
    rig.network.advance_time(1200)
    assert list_states(rig.base) == list_states(rig.other) == ["open"]
    closure = list_sent_copies(rig.base.store, NoticeKind.SOS_CLOSE, notice_id)[0]
    resend_message(rig.base.messenger, closure, rig.network.now_s)
    rig.network.advance_time(30)
    assert [list_states(node) for node in (rig.base, rig.other, rig.sender)] == [["closed"]] * 3


@pytest.mark.parametrize("is_closed", [True, pytest.param(False, id="missed_cancellation")])
def test_absent_teammate_learns_of_the_cancellation_of_a_sender_that_is_then_off(rig, is_closed):
    notice_id = rig.alert_team()
    rig.base.is_online = rig.sender.has_uplink = True
    rig.network.advance_time(300)
    rig.teammate.is_online = False
    rig.call_service(rig.sender, SosService.cancel_alert, notice_id)
    rig.sender.is_online = rig.sender.has_route = False
    rig.teammate.is_online = True
    for _ in range(2 * is_closed):
        rig.call_service(rig.base, SosService.close_alert, notice_id)
        assert len(list_sent_copies(rig.base.store, NoticeKind.SOS_CLOSE, notice_id)) == 2
    rig.network.advance_time(1800)
    assert list_states(rig.base) == ["cancelled"] and list_states(rig.teammate) in (["cancelled"], ["closed"])


def test_late_first_copy_reopens_no_sos_whose_sender_has_the_closure(rig):
    rig.sender.reboot_host()
    rig.other.is_online = False
    notice_id = rig.send_alert(rig.base, rig.other)
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    del rig.network.timer_owners[rig.sender.short_address]  # It has no power, so its copy stays pending.
    rig.sender.is_online, rig.other.is_online = False, True
    rig.network.advance_time(SOS_EXPIRY_S + 7200)
    assert list_received_copies(rig.other.store, NoticeKind.SOS_CLOSE, notice_id)
    rig.sender.is_online = True
    rig.sender.reboot_host()
    rig.network.advance_time(600)
    assert [list_states(node) for node in (rig.base, rig.other, rig.sender)] == [["closed"]] * 3


@pytest.mark.slow
def test_senders_broadcast_reopens_an_sos_after_its_closure_has_expired():
    simulation = create_command_district(
        1, links=create_chain("gateway0", "handheld0", "handheld1", "gateway0")
    )
    (base,), (sender, neighbor) = simulation.coordinators, simulation.handhelds
    base.node.messenger._receiver._create_proof_packet = Mock(return_value=None)
    alert = call_node(sender, SosService(sender.node.messenger).send_alert, None)
    simulation.wait_until(lambda: list_states(neighbor.node), 300)
    simulation.crash_node(sender)
    call_node(base, SosService(base.node.messenger).close_alert, get_notice(alert.message).notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    simulation.crash_node(base)
    neighbor.host.utc_error_s += SOS_EXPIRY_S + 60
    simulation.restart_node(sender)
    simulation.advance_time(300)
    assert list_states(neighbor.node) == ["open"]


def test_closure_of_an_earlier_sos_does_not_read_as_that_of_the_active_one(rig):
    first_id, second_id = rig.send_alert(), rig.send_alert()
    for notice_id, expected in (first_id, "Earlier SOS of member-0"), (second_id, "SOS of member-0"):
        rig.call_service(rig.base, SosService.close_alert, notice_id)
        (closure,) = list_received_copies(rig.teammate.store, NoticeKind.SOS_CLOSE, notice_id)
        assert get_notice(closure).text == expected


def test_coordinator_with_an_empty_log_closes_a_reopened_sos_at_a_teammate(rig):
    rig.other.is_online = False
    notice_id = rig.send_alert(COMMAND_RECIPIENT, rig.teammate)
    reopen_alert(rig, notice_id)
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    rig.base.is_online, rig.other.is_online = False, True
    rig.network.advance_time(3000)
    assert (list_states(rig.other), list_states(rig.teammate)) == (["open"], ["acknowledged"])
    rig.sender.is_online = False
    rig.call_service(rig.other, SosService.close_alert, notice_id)
    assert list_states(rig.other) == list_states(rig.teammate) == ["closed"]

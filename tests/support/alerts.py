"""Rigs and queries for tests of the end of an SOS."""

from support.command import (
    create_command_district,
)
from support.messaging import MemberNetwork
from support.simulation import call_node

from ridgemesh.crypto.roster import Role
from ridgemesh.incident.log_entries import MessageEntry
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Notice, NoticeKind, get_notice
from ridgemesh.messaging.store.positions import Position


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


def create_day_shift(**options):
    simulation = create_command_district(**options)
    simulation.crash_node(simulation.coordinators[1])
    return simulation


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

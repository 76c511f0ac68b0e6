"""The messenger that nodes run: delivery, with SOS repetitions and a coordinator's shared outbox."""

import math
from contextlib import suppress
from dataclasses import replace
from functools import partial

from ridgemesh.core.errors import InputError, NotFoundError, StorageError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.incident.closure_broadcasts import ClosureBroadcaster
from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.markers import forward_removal
from ridgemesh.incident.retention import RetainedSender, has_single_copy
from ridgemesh.incident.search.responder import RequestResponder
from ridgemesh.incident.shared_outbox import OutboxArbiter, SharedOutbox
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.sos_monitor import SosMonitor
from ridgemesh.incident.sos_repeats import SosRepeater
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.records import FragmentStatusRecord
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import Notice, NoticeKind


class IncidentMessenger(Messenger):
    """A coordinator gets a `log`, which is also the `incident_log` of its `context`.

    Without `arbiter`, a coordinator sends only its own shared messages.
    """

    def __init__(self, context: MessagingContext, now_s: float, arbiter: OutboxArbiter | None = None) -> None:
        roster = context.roster
        is_coordinator = roster and roster.read_record(context.short_address).role is Role.COORDINATOR
        self.log = IncidentLog(context.store, context.identity.address, roster) if is_coordinator else None
        context = replace(context, incident_log=self.log)
        super().__init__(context, now_s)
        self._shared_outbox = (
            SharedOutbox(context, self.log, self._outbox, self._members, arbiter, now_s) if self.log else None
        )
        self._sos_repeater = SosRepeater(context, self._members, self.broadcasts, self.fanout, now_s)
        self._retained = RetainedSender(context, self._members, now_s)
        self._responder = RequestResponder(self, now_s)
        self._monitor = SosMonitor(self, arbiter and arbiter.acquire_lease, now_s)
        self._closures = (
            ClosureBroadcaster(
                self, self._members.records.restore_record, arbiter and arbiter.acquire_lease, now_s
            )
            if self.log and context.group_keys
            else None
        )

    def get_timer(self) -> float:
        shared_timer_s = self._shared_outbox.get_timer() if self._shared_outbox else math.inf
        closure_timer_s = self._closures.timer_s if self._closures else math.inf
        sender_timer_s = min(self._sos_repeater.timer_s, self._retained.timer_s, self._monitor.timer_s)
        return min(
            super().get_timer(), sender_timer_s, shared_timer_s, closure_timer_s, self._responder.timer_s
        )

    def receive_member_packet(self, packet: Packet, now_s: float) -> None:
        event_count = len(self.context.events)
        super().receive_member_packet(packet, now_s)
        self._monitor.handle_reception(now_s)
        self.store.call_after_commit(partial(self._responder.inspect_events, now_s))
        if packet.kind == PacketKind.PROOF:
            self._retained.receive_proof(packet, now_s)
            if any(has_single_copy(event.message) for event in self.context.events[event_count:]):
                self._retained.schedule_check(now_s)

    def handle_route_change(self, now_s: float) -> None:
        super().handle_route_change(now_s)
        self._sos_repeater.handle_route_change(now_s)

    def handle_roster_change(self, now_s: float) -> None:
        self._retained.schedule_check(now_s)
        if self._shared_outbox:
            self._shared_outbox.handle_roster_change(now_s)
            with suppress(StorageError):  # The members then read as outdated.
                TeamService(self).renumber_members(now_s)

    def get_shared_outbox(self) -> SharedOutbox:
        assert self._shared_outbox is not None
        return self._shared_outbox

    def merge_entries(self, bodies: list[bytes]) -> None:
        """Save encoded entries from another log, and report their new messages and outcomes."""
        self.get_shared_outbox().merge_entries(bodies)

    def _handle_delivery_timers(self, now_s: float) -> None:
        if self._shared_outbox:
            self._shared_outbox.handle_timer(now_s)
        self._monitor.handle_timer(now_s)
        if self._closures:
            self._closures.handle_timer(now_s)
        self._sos_repeater.handle_timer(now_s)
        self._retained.handle_timer(now_s)
        self._responder.handle_timer(now_s)
        super()._handle_delivery_timers(now_s)

    def _has_active_emergency(self) -> bool:
        return super()._has_active_emergency() or self._sos_repeater.has_open_alert()

    def _handle_fragment_status(self, sender: Member, status: FragmentStatusRecord, now_s: float) -> None:
        self._retained.receive_status(sender, status, now_s)

    def _handle_sent_notice(self, notice: Notice, now_s: float) -> None:
        self._sos_repeater.handle_submission(notice, now_s)
        if self._closures:
            self._closures.handle_submission(notice, now_s)
        self._monitor.handle_submission(notice)
        if notice.kind in (NoticeKind.SOS_ACK, NoticeKind.SOS_CLOSE):
            # The resend is saved, and the user can still answer the current round.
            with suppress(StorageError, InputError, NotFoundError):
                SosService(self).renew_resent_answer(notice, now_s)

    def _handle_repetition(self, notice: Notice, now_s: float) -> None:
        if notice.kind is NoticeKind.SOS:
            self._monitor.handle_repetition(notice.notice_id, now_s)

    def _handle_received_notice(self, notice: Notice, now_s: float) -> None:
        self._sos_repeater.handle_reception(notice, now_s)
        if notice.kind is NoticeKind.MARKER_REMOVAL:
            with suppress(InputError):  # This device is revoked.
                forward_removal(self, notice.notice_id, now_s)
        if notice.kind is NoticeKind.TEAM and self.log is None:
            with suppress(InputError):  # This device, or every coordinator, is revoked.
                TeamService(self).report_newer_assignment(notice, now_s)

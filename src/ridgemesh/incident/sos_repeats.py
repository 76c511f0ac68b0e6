"""Repeats this node's SOS until it ends, and alerts the members nearby if `command` gives no prompt proof.

The outbox retries an SOS only until its proof or expiry. A repetition then reaches a coordinator that has
started with an empty log. It is one routine packet and gets no proof. A route change adds
repetitions at emergency priority. journal/sos.md has the measurements.
"""

import math
from collections import OrderedDict
from contextlib import suppress
from dataclasses import dataclass, field, replace

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import StorageError
from ridgemesh.core.radio_packet import Packet
from ridgemesh.crypto.envelope import TAG_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.assignments import list_teammates
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.broadcasts import Broadcaster
from ridgemesh.messaging.delivery.fanout import NoticeFanout
from ridgemesh.messaging.delivery.member_sender import MemberSender
from ridgemesh.messaging.delivery.outbox import STORAGE_RETRY_S
from ridgemesh.messaging.delivery.records import ENVELOPE_BYTES_MAX, MessageRecord, encode_record
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    InboxMessage,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies
from ridgemesh.messaging.store.sos import count_alert_senders, list_own_alert_ids

SOS_EXPIRY_S = 6 * 3600
OPEN_INTERVAL_S = 140.0  # With its transit, a repetition reaches a new coordinator within 3 minutes.
ACKNOWLEDGED_INTERVAL_S = 900.0
TEAMMATE_COUNT_MAX = 12

_END_KINDS = NoticeKind.SOS_CANCEL, NoticeKind.SOS_CLOSE
_JITTER_RANGE = (0.75, 1.0)
_AGE_SHARE = 0.1  # The interval grows with the age of an SOS that is acknowledged, or is this old:
_STALE_AGE_S = 72 * 3600
# This many other alerts in this time are a burst, in which repetitions yield to the alerts without a proof.
_BURST_ALERT_COUNT, _BURST_DURATION_S = 3, 600.0
_CLOSURE_COUNT_MAX = 64
_RECIPIENT_COUNT_MAX = 2  # Of one repetition. More named recipients take turns.
_FULL_RATE_ALERT_COUNT = 2  # More alerts of one node share the airtime of this many.
# A repetition that is still queued after this time is slow. A lost acknowledgement can cause one,
# but each further one in a row doubles the interval.
_QUEUE_TIMEOUT_S = 20.0
_SLOW_COUNT_MAX = 4
# Each route change starts this many emergency repetitions, unless another did within the hold-down time.
_EXPEDITED_COUNT = 2
_EXPEDITED_WINDOW_S = 15.0  # For the first, because one beacon tells all handhelds of a cell.
_EXPEDITED_INTERVAL_S = 50.0
_EXPEDITED_HOLD_DOWN_S = 300.0
_OFFLINE_PROOF_TIMEOUT_S = 15.0
_PROOF_TIMEOUT_S = 120.0  # With an uplink, the proof is probably behind those of other alerts.
_NEARBY_INTERVAL_MIN_S = 120.0
_NEARBY_INTERVAL_MAX_S = 1800.0
_RECORD_BYTES_MAX = ENVELOPE_BYTES_MAX - TAG_BYTES - 1  # With the envelope header.


def _truncate_notice(record: MessageRecord) -> MessageRecord:
    """Return the notice `record` with as much of its text as fits one packet."""
    while len(encode_record(record)) > _RECORD_BYTES_MAX:
        notice = record.content
        assert isinstance(notice, Notice)
        record = record._replace(content=replace(notice, text=notice.text[: len(notice.text) * 3 // 4]))
    return record


def is_nearby_alerted(store: MessageStore, notice_id: bytes) -> bool:
    return store.get_counter(_get_counter_name(notice_id)) > 0


def _get_counter_name(notice_id: bytes) -> str:
    return f"nearby_alerts {notice_id.hex()}"


@dataclass(slots=True)
class _Alert:
    notice_id: bytes
    nearby_start_s: float  # The time of the last broadcast, or else of the start.
    repeat_due_s: float
    nearby_due_s: float
    nearby_count: int = 0  # The broadcasts of the SOS or, once it has ended, of its end.
    is_acknowledged: bool = False
    has_ended: bool = False
    repeat_count: int = 0
    slow_count: int = 0
    queued_packets: list[Packet] = field(default_factory=list)
    expedited_due_s: float = math.inf
    expedited_count: int = 0  # The emergency repetitions that are still to be sent.

    @property
    def due_s(self) -> float:
        return min(self.repeat_due_s, self.nearby_due_s, self.expedited_due_s)


class SosRepeater:
    def __init__(
        self,
        context: MessagingContext,
        members: MemberSender,
        broadcasts: Broadcaster,
        fanout: NoticeFanout,
        now_s: float,
    ) -> None:
        self.timer_s = math.inf
        self._context = context
        self._store = context.store
        self._members = members
        self._broadcasts = broadcasts
        self._fanout = fanout
        self._alerts: dict[bytes, _Alert] = {}
        self._closure_records: OrderedDict[bytes, MessageRecord] = OrderedDict()  # By notice id.
        self._hold_down_end_s = self._route_changed_at_s = now_s
        for notice_id in list_own_alert_ids(self._store):
            self._add_alert(notice_id, now_s)

    def handle_submission(self, notice: Notice, now_s: float) -> None:
        """Follow a `notice` that this node has just saved."""
        if notice.kind is NoticeKind.SOS and notice.notice_id not in self._alerts:
            self._add_alert(notice.notice_id, now_s)
        elif notice.kind is NoticeKind.SOS_CANCEL:
            self._schedule_check(notice.notice_id, now_s)

    def handle_reception(self, notice: Notice, now_s: float) -> None:
        """Follow a closure, and repeat the end of an SOS to the members that still acknowledge it."""
        notice_id = notice.notice_id
        if notice.kind not in (NoticeKind.SOS_ACK, *_END_KINDS):
            return
        if not (
            list_sent_copies(self._store, NoticeKind.SOS, notice_id) and (end := self._find_end(notice_id))
        ):
            return
        if notice.kind in _END_KINDS:
            self._schedule_check(notice_id, now_s)
            return
        copies = list_sent_copies(self._store, get_notice(end).kind, notice_id)
        recipients = {ack.sender for ack in list_received_copies(self._store, NoticeKind.SOS_ACK, notice_id)}
        recipients -= {copy.recipient for copy in copies if copy.status is MessageStatus.PENDING}
        for recipient in sorted(recipients):
            for packet in self._members.create_repetition(recipient, self._create_end_record(end)):
                self._context.offer_packet(packet, now_s)

    def has_open_alert(self) -> bool:
        """Return whether this node repeats an SOS that is neither acknowledged nor ended."""
        return any(not (alert.is_acknowledged or alert.has_ended) for alert in self._alerts.values())

    def handle_route_change(self, now_s: float) -> None:
        """Repeat the newest open alerts soon, because the gateway may have restarted and lost its copies."""
        alerts = [alert for alert in self._alerts.values() if not (alert.is_acknowledged or alert.has_ended)]
        if not alerts or now_s < self._hold_down_end_s or not self._context.network.has_uplink:
            return
        self._route_changed_at_s = now_s
        for alert in alerts[-_FULL_RATE_ALERT_COUNT:]:
            alert.expedited_count = _EXPEDITED_COUNT
            due_s = now_s + self._context.random.uniform(0, _EXPEDITED_WINDOW_S)
            alert.expedited_due_s = min(alert.expedited_due_s, due_s)
            self.timer_s = min(self.timer_s, alert.due_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.timer_s = now_s + STORAGE_RETRY_S
        with suppress(StorageError):
            for alert in list(self._alerts.values()):
                if alert.due_s <= now_s:
                    self._continue_alert(alert, now_s)
            self.timer_s = min((alert.due_s for alert in self._alerts.values()), default=math.inf)

    def _add_alert(self, notice_id: bytes, now_s: float) -> None:
        repeat_due_s = now_s + self._draw_delay_s(OPEN_INTERVAL_S)
        nearby_due_s = now_s + self._draw_delay_s(_OFFLINE_PROOF_TIMEOUT_S)
        self._alerts[notice_id] = _Alert(notice_id, now_s, repeat_due_s, nearby_due_s)
        self.timer_s = min(self.timer_s, nearby_due_s)

    def _schedule_check(self, notice_id: bytes, now_s: float) -> None:
        if (alert := self._alerts.get(notice_id)) and not alert.has_ended:
            alert.repeat_due_s = self.timer_s = now_s

    def _continue_alert(self, alert: _Alert, now_s: float) -> None:
        if self._context.is_own_device_revoked():
            del self._alerts[alert.notice_id]
            return
        if end := self._find_end(alert.notice_id):
            if not alert.has_ended:
                self._forward_end(end, now_s)
                alert.has_ended, alert.nearby_count = True, 0
                alert.repeat_due_s = alert.expedited_due_s = math.inf
            self._broadcast_end(alert, end, now_s)
            return
        copies = list_sent_copies(self._store, NoticeKind.SOS, alert.notice_id)
        alert.is_acknowledged = self._is_acknowledged(alert.notice_id, copies)
        if alert.nearby_due_s <= now_s:
            self._alert_nearby(alert, copies, now_s)
        if alert.repeat_due_s <= now_s:
            self._repeat_alert(alert, [copy for copy in copies if copy.is_emergency], now_s)
        if alert.expedited_due_s <= now_s:
            self._expedite_alert(alert, copies, now_s)

    def _expedite_alert(self, alert: _Alert, copies: list[OutboxMessage], now_s: float) -> None:
        """Send `command` an emergency repetition. Many senders get through sooner with periodic ones."""
        context = self._context
        alert.expedited_count, alert.expedited_due_s = alert.expedited_count - 1, math.inf
        copies = [copy for copy in copies if copy.recipient == COMMAND_RECIPIENT]
        if (
            not copies
            or alert.is_acknowledged
            or any(copy.status is MessageStatus.PENDING for copy in copies)
            or context.network.has_many_emergencies(now_s)
            or self._count_other_alerts(_BURST_DURATION_S) >= _BURST_ALERT_COUNT
        ):
            return
        self._hold_down_end_s = self._route_changed_at_s + _EXPEDITED_HOLD_DOWN_S
        record = self._create_record(copies[0])
        for packet in self._members.create_repetition(COMMAND_RECIPIENT, record):
            context.network.cancel_packet(packet)  # A routine copy may still be queued.
            context.offer_packet(packet._replace(is_emergency=True), now_s)
        if alert.expedited_count:
            alert.expedited_due_s = now_s + self._draw_delay_s(_EXPEDITED_INTERVAL_S)

    def _repeat_alert(self, alert: _Alert, copies: list[OutboxMessage], now_s: float) -> None:
        """Alternately send the repetition, and check whether it has left the queue."""
        context = self._context
        if alert.queued_packets:
            is_slow = any(map(context.network.is_queued, alert.queued_packets))
            alert.slow_count = (
                min(alert.slow_count + 1, _SLOW_COUNT_MAX) if is_slow else alert.slow_count // 2
            )
            alert.queued_packets = []
            alert.repeat_due_s = now_s - _QUEUE_TIMEOUT_S + self._draw_interval_s(alert, copies)
            return
        pending_recipients = {copy.recipient for copy in copies if copy.status is MessageStatus.PENDING}
        recipients = sorted({copy.recipient for copy in copies} - pending_recipients)
        if self._count_other_alerts(_BURST_DURATION_S) >= _BURST_ALERT_COUNT and self._has_backup(copies):
            recipients = []
        turn_count = max(1, math.ceil(len(recipients) / _RECIPIENT_COUNT_MAX))
        for recipient in recipients[alert.repeat_count % turn_count :: turn_count]:
            record = self._create_record(copies[0])
            packets = self._members.create_repetition(recipient, record)
            alert.queued_packets += [packet for packet in packets if context.offer_packet(packet, now_s)]
        alert.repeat_count += 1
        delay_s = _QUEUE_TIMEOUT_S if alert.queued_packets else self._draw_delay_s(OPEN_INTERVAL_S)
        alert.repeat_due_s = now_s + delay_s

    def _has_backup(self, copies: list[OutboxMessage]) -> bool:
        """Return whether a coordinator has given the SOS to the gateways, which keep it for the next one."""
        return any(copy.recipient == COMMAND_RECIPIENT and copy.signature for copy in copies)

    def _draw_interval_s(self, alert: _Alert, copies: list[OutboxMessage]) -> float:
        age_s = self._context.clock.measure_age_s(copies[0].created_at_s, copies[0].clock_offset_s)
        if alert.is_acknowledged:
            interval_s = max(ACKNOWLEDGED_INTERVAL_S, _AGE_SHARE * age_s)
        else:
            interval_s = max(OPEN_INTERVAL_S, _AGE_SHARE * (age_s - _STALE_AGE_S))
        alert_count = sum(
            other.is_acknowledged == alert.is_acknowledged and not other.has_ended
            for other in self._alerts.values()
        )
        interval_s *= 2 ** max(0, alert.slow_count - 1) * max(1, alert_count / _FULL_RATE_ALERT_COUNT)
        return self._draw_delay_s(interval_s)

    def _alert_nearby(self, alert: _Alert, copies: list[OutboxMessage], now_s: float) -> None:
        context = self._context
        command_copies = [copy for copy in copies if copy.recipient == COMMAND_RECIPIENT]
        if (
            context.incident_log is not None
            or not command_copies
            or any(copy.signature for copy in command_copies)
            or alert.is_acknowledged
            or context.clock.measure_age_s(copies[0].created_at_s, copies[0].clock_offset_s) > _STALE_AGE_S
        ):
            alert.nearby_due_s = math.inf
            return
        has_uplink = context.network.has_uplink and bool(context.list_other_coordinators())
        # In a burst the proof is late because the channel is full, so further broadcasts only delay it.
        other_count = self._count_other_alerts(_NEARBY_INTERVAL_MAX_S) if has_uplink else 0
        delay_s = _PROOF_TIMEOUT_S * (other_count + (not alert.nearby_count))
        if has_uplink and now_s < alert.nearby_start_s + delay_s:
            alert.nearby_due_s = now_s + self._draw_delay_s(_OFFLINE_PROOF_TIMEOUT_S)
            return
        is_sent = self._broadcasts.send_nearby(self._create_record(copies[0]), now_s)
        is_team_due = not has_uplink or (alert.nearby_count > 0 and not other_count)
        self._schedule_nearby(alert, now_s)
        if is_team_due:
            is_sent |= self._alert_teammates(copies, now_s)
        if is_sent:
            self._store.advance_counter(_get_counter_name(alert.notice_id), 1)

    def _count_other_alerts(self, duration_s: float) -> int:
        """Return how many other members' alerts this node has received in the last `duration_s`."""
        return count_alert_senders(self._store, self._context.clock.get_steady_s() - duration_s)

    def _alert_teammates(self, copies: list[OutboxMessage], now_s: float) -> bool:
        """Return whether there are any. Their copies are routine messages, which delay no other SOS."""
        named_recipients = {copy.recipient for copy in copies if copy.is_emergency}
        teammates = [
            member.address
            for member in list_teammates(self._context)
            if member.role is Role.HANDHELD and member.address not in named_recipients
        ]
        served = {copy.recipient for copy in copies if copy.signature or copy.status is MessageStatus.PENDING}
        if recipients := [address for address in teammates[:TEAMMATE_COUNT_MAX] if address not in served]:
            record = self._members.records.restore_record(copies[0])._replace(is_emergency=False)
            self._fanout.send_notice(recipients, record, SOS_EXPIRY_S, None, now_s)
        return bool(recipients)

    def _forward_end(self, end: InboxMessage | OutboxMessage, now_s: float) -> None:
        """Send the end to each handheld that was sent or acknowledged the SOS, but to no coordinator."""
        notice = get_notice(end)
        addresses = {
            copy.recipient for copy in list_sent_copies(self._store, NoticeKind.SOS, notice.notice_id)
        }
        acknowledgements = list_received_copies(self._store, NoticeKind.SOS_ACK, notice.notice_id)
        addresses |= {acknowledgement.sender for acknowledgement in acknowledgements}
        addresses -= {copy.recipient for copy in list_sent_copies(self._store, notice.kind, notice.notice_id)}
        members = filter(None, map(self._context.find_member, sorted(addresses)))
        if recipients := [member.address for member in members if member.role is Role.HANDHELD]:
            record = self._create_end_record(end)._replace(is_emergency=False)
            self._fanout.send_notice(recipients, record, SOS_EXPIRY_S, None, now_s)

    def _broadcast_end(self, alert: _Alert, end: InboxMessage | OutboxMessage, now_s: float) -> None:
        age_s = self._context.clock.get_steady_s() - get_steady_time_s(end)
        if age_s > SOS_EXPIRY_S or not is_nearby_alerted(self._store, alert.notice_id):
            del self._alerts[alert.notice_id]
            return
        self._broadcasts.send_nearby(self._create_end_record(end), now_s)
        self._schedule_nearby(alert, now_s)

    def _schedule_nearby(self, alert: _Alert, now_s: float) -> None:
        interval_s = min(_NEARBY_INTERVAL_MIN_S * 2 ** min(alert.nearby_count, 8), _NEARBY_INTERVAL_MAX_S)
        alert.nearby_count, alert.nearby_start_s = alert.nearby_count + 1, now_s
        alert.nearby_due_s = now_s + self._draw_delay_s(interval_s)

    def _create_record(self, message: OutboxMessage) -> MessageRecord:
        return _truncate_notice(self._members.records.restore_record(message))

    def _create_end_record(self, end: InboxMessage | OutboxMessage) -> MessageRecord:
        if isinstance(end, OutboxMessage):
            return self._create_record(end)
        notice_id = get_notice(end).notice_id
        if notice_id not in self._closure_records:  # Equal repetitions are one entry of the incident log.
            record = self._members.records.create_record(end.content, False)
            insert_bounded(self._closure_records, notice_id, record, _CLOSURE_COUNT_MAX)
        return self._closure_records[notice_id]

    def _find_end(self, notice_id: bytes) -> InboxMessage | OutboxMessage | None:
        """Return this node's cancellation, or else the end that a coordinator has sent it."""
        if cancellations := list_sent_copies(self._store, NoticeKind.SOS_CANCEL, notice_id):
            return cancellations[0]
        ends = (end for kind in _END_KINDS for end in list_received_copies(self._store, kind, notice_id))
        return next(filter(self._context.is_from_coordinator, ends), None)

    def _is_acknowledged(self, notice_id: bytes, copies: list[OutboxMessage]) -> bool:
        """Return whether a chosen recipient has answered. If a coordinator is among them, one must have."""
        context, recipients = self._context, {copy.recipient for copy in copies if copy.is_emergency}
        updates = list_received_copies(self._store, NoticeKind.SOS_ACK, notice_id)
        if recipients & {
            COMMAND_RECIPIENT,
            *(member.address for member in context.list_other_coordinators()),
        }:
            updates = list(filter(context.is_from_coordinator, updates))
        return any(update.sender in recipients or COMMAND_RECIPIENT in recipients for update in updates)

    def _draw_delay_s(self, delay_max_s: float) -> float:
        return delay_max_s * self._context.random.uniform(*_JITTER_RANGE)

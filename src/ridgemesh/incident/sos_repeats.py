"""Repeats this node's SOS until it ends, and alerts the members nearby if `command` gives no prompt proof.

The outbox retries an SOS only until its proof or expiry. A repetition then reaches a coordinator that has
started with an empty log. It is one routine packet and gets no proof. A route change adds
repetitions at emergency priority. journal/sos.md has the measurements.
"""

import math
from contextlib import suppress
from dataclasses import dataclass, field, replace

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
    DEFAULT_EXPIRY_S,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
)
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies
from ridgemesh.messaging.store.sos import count_alert_senders, list_uncancelled_alert_ids

OPEN_INTERVAL_S = 140.0  # With its transit, a repetition reaches a new coordinator within 3 minutes.
ACKNOWLEDGED_INTERVAL_S = 900.0
TEAMMATE_COUNT_MAX = 12

_JITTER_RANGE = (0.75, 1.0)
_AGE_SHARE = 0.1  # The interval grows with the age of an SOS that is acknowledged, or is this old:
_STALE_AGE_S = 72 * 3600
# This many other alerts in this time are a burst, in which repetitions yield to the alerts without a proof.
_BURST_ALERT_COUNT, _BURST_DURATION_S = 3, 600.0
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
_NEARBY_CANCELLATION_COUNT = 3
_RECORD_BYTES_MAX = ENVELOPE_BYTES_MAX - TAG_BYTES - 1  # With the envelope header.


def truncate_notice(record: MessageRecord) -> MessageRecord:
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
    nearby_count: int = 0  # The broadcasts of the SOS or, once it has ended, of its cancellation.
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
        self._hold_down_end_s = now_s
        for notice_id in list_uncancelled_alert_ids(self._store):
            if not self._has_ended(notice_id):
                self._add_alert(notice_id, now_s)

    def handle_submission(self, notice: Notice, now_s: float) -> None:
        """Follow a `notice` that this node has just saved."""
        alert = self._alerts.get(notice.notice_id)
        if notice.kind is NoticeKind.SOS and alert is None:
            self._add_alert(notice.notice_id, now_s)
        elif notice.kind is NoticeKind.SOS_CANCEL and alert:
            alert.repeat_due_s = self.timer_s = now_s

    def handle_reception(self, notice: Notice, now_s: float) -> None:
        """Repeat a cancellation that the acknowledging coordinator has evidently missed."""
        if notice.kind is not NoticeKind.SOS_ACK:
            return
        for copy in list_sent_copies(self._store, NoticeKind.SOS_CANCEL, notice.notice_id):
            if copy.recipient == COMMAND_RECIPIENT and copy.status is not MessageStatus.PENDING:
                for packet in self._members.create_repetition(copy.recipient, self._create_record(copy), 0):
                    self._context.offer_packet(packet, now_s)
                return

    def handle_route_change(self, now_s: float) -> None:
        """Repeat the newest open alerts soon, because the gateway may have restarted and lost its copies."""
        alerts = [alert for alert in self._alerts.values() if not (alert.is_acknowledged or alert.has_ended)]
        if not alerts or now_s < self._hold_down_end_s or not self._context.network.has_uplink:
            return
        self._hold_down_end_s = now_s + _EXPEDITED_HOLD_DOWN_S
        for alert in alerts[-_FULL_RATE_ALERT_COUNT:]:
            alert.expedited_count = _EXPEDITED_COUNT
            alert.expedited_due_s = now_s + self._context.random.uniform(0, _EXPEDITED_WINDOW_S)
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

    def _continue_alert(self, alert: _Alert, now_s: float) -> None:
        if not alert.has_ended and self._has_ended(alert.notice_id):
            alert.has_ended, alert.repeat_due_s, alert.nearby_due_s = True, math.inf, now_s
            alert.nearby_count, alert.expedited_due_s = 0, math.inf
        if alert.has_ended:
            self._cancel_nearby(alert, now_s)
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
        record = self._create_record(copies[0])
        for packet in self._members.create_repetition(COMMAND_RECIPIENT, record, alert.repeat_count):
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
        if self._count_other_alerts(_BURST_DURATION_S) >= _BURST_ALERT_COUNT:
            recipients = []
        turn_count = max(1, math.ceil(len(recipients) / _RECIPIENT_COUNT_MAX))
        for recipient in recipients[alert.repeat_count % turn_count :: turn_count]:
            record = self._create_record(copies[0])
            packets = self._members.create_repetition(recipient, record, alert.repeat_count)
            alert.queued_packets += [packet for packet in packets if context.offer_packet(packet, now_s)]
        alert.repeat_count += 1
        delay_s = _QUEUE_TIMEOUT_S if alert.queued_packets else self._draw_delay_s(OPEN_INTERVAL_S)
        alert.repeat_due_s = now_s + delay_s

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
        has_uplink = context.network.has_uplink
        # In a burst the proof is late because the channel is full, so further broadcasts only delay it.
        other_count = self._count_other_alerts(_NEARBY_INTERVAL_MAX_S) if has_uplink else 0
        delay_s = _PROOF_TIMEOUT_S * (other_count + (not alert.nearby_count))
        if has_uplink and now_s < alert.nearby_start_s + delay_s:
            alert.nearby_due_s = now_s + self._draw_delay_s(_OFFLINE_PROOF_TIMEOUT_S)
            return
        is_sent = self._broadcasts.send_nearby(self._create_record(copies[0]), now_s)
        is_team_due = not has_uplink or (alert.nearby_count > 0 and not other_count)
        self._schedule_nearby(alert, now_s)
        if is_team_due and all(copy.is_emergency for copy in copies):
            is_sent |= self._alert_teammates(copies, now_s)
        if is_sent:
            self._store.advance_counter(_get_counter_name(alert.notice_id), 1)

    def _count_other_alerts(self, duration_s: float) -> int:
        """Return how many other members' alerts this node has received in the last `duration_s`."""
        return count_alert_senders(self._store, self._context.clock.get_steady_s() - duration_s)

    def _alert_teammates(self, copies: list[OutboxMessage], now_s: float) -> bool:
        """Return whether there are any. Their copies are routine messages, which delay no other SOS."""
        recipients = {copy.recipient for copy in copies}
        teammates = [
            member.address
            for member in list_teammates(self._context)
            if member.role is Role.HANDHELD and member.address not in recipients
        ]
        if teammates:
            record = self._members.records.restore_record(copies[0])._replace(is_emergency=False)
            self._fanout.send_notice(teammates[:TEAMMATE_COUNT_MAX], record, DEFAULT_EXPIRY_S, None, now_s)
        return bool(teammates)

    def _cancel_nearby(self, alert: _Alert, now_s: float) -> None:
        if alert.nearby_count == _NEARBY_CANCELLATION_COUNT or not is_nearby_alerted(
            self._store, alert.notice_id
        ):
            del self._alerts[alert.notice_id]
            return
        record = self._members.records.create_record(Notice(NoticeKind.SOS_CANCEL, alert.notice_id), True)
        self._broadcasts.send_nearby(record, now_s)
        self._schedule_nearby(alert, now_s)

    def _schedule_nearby(self, alert: _Alert, now_s: float) -> None:
        interval_s = min(_NEARBY_INTERVAL_MIN_S * 2 ** min(alert.nearby_count, 8), _NEARBY_INTERVAL_MAX_S)
        alert.nearby_count, alert.nearby_start_s = alert.nearby_count + 1, now_s
        alert.nearby_due_s = now_s + self._draw_delay_s(interval_s)

    def _create_record(self, message: OutboxMessage) -> MessageRecord:
        return truncate_notice(self._members.records.restore_record(message))

    def _has_ended(self, notice_id: bytes) -> bool:
        return bool(
            self._context.is_own_device_revoked()
            or list_sent_copies(self._store, NoticeKind.SOS_CANCEL, notice_id)
            or any(
                map(
                    self._context.is_from_coordinator,
                    list_received_copies(self._store, NoticeKind.SOS_CLOSE, notice_id),
                )
            )
        )

    def _is_acknowledged(self, notice_id: bytes, copies: list[OutboxMessage]) -> bool:
        """Return whether a person has answered for one of the recipients that the sender chose."""
        recipients = {copy.recipient for copy in copies if copy.is_emergency}
        return any(
            update.sender in recipients
            or (COMMAND_RECIPIENT in recipients and self._context.is_from_coordinator(update))
            for update in list_received_copies(self._store, NoticeKind.SOS_ACK, notice_id)
        )

    def _draw_delay_s(self, delay_max_s: float) -> float:
        return delay_max_s * self._context.random.uniform(*_JITTER_RANGE)

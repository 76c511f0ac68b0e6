"""Tells the district of a closure that the SOS's sender cannot pass on, and that a closed SOS is open again.

Only the sender knows whom it has alerted. A handheld that lacks the SOS ignores the broadcast.
"""

import math
from collections.abc import Callable
from contextlib import suppress

from ridgemesh.core.errors import StorageError
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.messaging.delivery.records import MessageRecord
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import Notice, NoticeKind, OutboxMessage, PendingReason, get_notice
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.sos import has_sent_group_message, list_sent_answers

_POLL_INTERVAL_S = 60.0  # Each poll sends at most one broadcast.
_PROOF_TIMEOUT_S = 90.0  # A sender that has the closure passes it on with less airtime.
_INTERVAL_MIN_S, _INTERVAL_MAX_S = 480.0, 3600.0  # A relay ignores an earlier repetition.
_GROUP_MESSAGE_TIME_S = 120.0  # A broadcast in this time would cancel the remaining copies of a call-out.
_DEFERRAL_COUNT_MAX = 5  # Of consecutive polls, so that frequent group messages block no broadcast.


class ClosureBroadcaster:
    """Runs at a coordinator. `restore_record(message)` returns the record of an outbox message."""

    def __init__(
        self, messenger: Messenger, restore_record: Callable[[OutboxMessage], MessageRecord], now_s: float
    ) -> None:
        self.timer_s = now_s + _POLL_INTERVAL_S
        self._messenger = messenger
        self._context = messenger.context
        self._restore_record = restore_record
        self._due_times_s: dict[bytes, float] = {}  # By message id.
        self._deferral_count = 0

    def handle_submission(self, notice: Notice, now_s: float) -> None:
        """Broadcast a reopening at once, because no other coordinator takes over a delivered message."""
        if notice.kind is NoticeKind.SOS_ACK and notice.text:
            self.timer_s = now_s

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.timer_s = now_s + _POLL_INTERVAL_S
        context = self._context
        if context.network.has_uplink and not context.is_own_device_revoked():
            with suppress(StorageError):
                answers = list_sent_answers(context.store, context.clock.get_steady_s() - SOS_EXPIRY_S)
                self._send_next_broadcast(answers, now_s)

    def _send_next_broadcast(self, answers: list[OutboxMessage], now_s: float) -> None:
        store, steady_s = self._context.store, self._context.clock.get_steady_s()
        due_times_s = self._due_times_s = {
            answer.message_id: self._due_times_s.get(answer.message_id, -math.inf) for answer in answers
        }
        deferral_count, self._deferral_count = self._deferral_count, 0
        for answer in sorted(answers, key=lambda answer: due_times_s[answer.message_id]):
            age_s = steady_s - get_steady_time_s(answer)
            if due_times_s[answer.message_id] > now_s or not self._needs_broadcast(answer, age_s):
                continue
            is_deferrable = deferral_count < _DEFERRAL_COUNT_MAX
            if is_deferrable and has_sent_group_message(store, steady_s - _GROUP_MESSAGE_TIME_S):
                self._deferral_count = deferral_count + 1
                return
            if self._messenger.broadcasts.send_to_district(self._restore_record(answer), now_s):
                due_times_s[answer.message_id] = now_s + min(max(age_s, _INTERVAL_MIN_S), _INTERVAL_MAX_S)
            return

    def _needs_broadcast(self, answer: OutboxMessage, age_s: float) -> bool:
        """The author sends it, and so does the coordinator that has taken over the pending `answer`."""
        reason = self._messenger.get_pending_reason(answer.message_id)
        if answer.author and reason in (None, PendingReason.STANDBY):
            return False
        notice = get_notice(answer)
        alert = SosService(self._messenger).get_alert(notice.notice_id)
        if notice.kind is NoticeKind.SOS_ACK:
            return alert.end is None
        return alert.end is not None and age_s >= _PROOF_TIMEOUT_S

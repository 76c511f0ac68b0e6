"""Tells the district of a closure that the SOS's sender cannot pass on, and that a closed SOS is open again.

Only the sender knows whom it has alerted. A handheld that lacks the SOS ignores the broadcast.
So does the sender, so no broadcast ends an SOS there.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from ridgemesh.core.errors import StorageError
from ridgemesh.incident.leases import TASK_LEASE_ID_BYTES
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosAlert, SosService
from ridgemesh.messaging.delivery.records import MessageRecord
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Notice,
    NoticeKind,
    OutboxMessage,
    PendingReason,
    get_notice,
)
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.notices import list_sent_copies
from ridgemesh.messaging.store.sos import has_sent_group_message, list_updated_alert_ids
from ridgemesh.messaging.versioned.alert_notices import UPDATE_KINDS, get_notice_answer

_POLL_INTERVAL_S = 60.0  # Each poll sends at most one broadcast.
_LEASE_INTERVAL_S = 3.0
_PROOF_TIMEOUT_S = 90.0  # A sender that has the closure passes it on with less airtime.
_INTERVAL_MIN_S, _INTERVAL_MAX_S = 480.0, 3600.0  # A relay ignores an earlier repetition.
_GROUP_MESSAGE_TIME_S = 120.0  # A broadcast in this time would cancel the remaining copies of a call-out.
_DEFERRAL_COUNT_MAX = 5  # Of consecutive polls, so that frequent group messages block no broadcast.


class ClosureBroadcaster:
    """Runs at a coordinator. `restore_record(message)` returns the record of an outbox message.

    `acquire_lease(lease_id, now_s)` selects one coordinator for an answer that is no longer pending.
    """

    def __init__(
        self,
        messenger: Messenger,
        restore_record: Callable[[OutboxMessage], MessageRecord],
        acquire_lease: Callable[[bytes, float], bool] | None,
        now_s: float,
    ) -> None:
        self.timer_s = self._poll_due_s = now_s + _POLL_INTERVAL_S
        self._messenger = messenger
        self._context = messenger.context
        self._restore_record = restore_record
        self._acquire_lease = acquire_lease or (lambda lease_id, now_s: True)
        self._due_times_s: dict[tuple[bytes, NoticeKind], float] = {}  # By message id and broadcast kind.
        self._lease_ids: list[bytes] = []  # Renewed or contended for until the next poll.
        self._deferral_count = 0

    def handle_submission(self, notice: Notice, now_s: float) -> None:
        """Broadcast a reopening at once, because a takeover by another coordinator takes a minute or two."""
        if notice.kind in (NoticeKind.SOS_ACK, NoticeKind.SOS_OPEN) and notice.text:
            self.timer_s = self._poll_due_s = now_s

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        context = self._context
        is_enabled = context.network.has_uplink and not context.is_own_device_revoked()
        if now_s >= self._poll_due_s:
            self._poll_due_s, self._lease_ids = now_s + _POLL_INTERVAL_S, []
            if is_enabled:
                with suppress(StorageError):
                    self._send_next_broadcast(self._list_broadcasts(now_s), now_s)
        elif is_enabled:
            for lease_id in self._lease_ids:
                self._acquire_lease(lease_id, now_s)
        self.timer_s = min(self._poll_due_s, now_s + _LEASE_INTERVAL_S if self._lease_ids else math.inf)

    def _list_broadcasts(self, now_s: float) -> list[OutboxMessage]:
        """Return the answers that this coordinator is to repeat."""
        store, steady_s = self._context.store, self._context.clock.get_steady_s()
        due_times_s, self._due_times_s, broadcasts = self._due_times_s, {}, []
        for notice_id in list_updated_alert_ids(store, steady_s - SOS_EXPIRY_S):
            alert = SosService(self._messenger).get_alert(notice_id)
            copies = (copy for kind in UPDATE_KINDS for copy in list_sent_copies(store, kind, notice_id))
            if answer := max(copies, key=partial(_rank_update, alert.sender), default=None):
                self._due_times_s |= {
                    k: time_s for k, time_s in due_times_s.items() if k[0] == answer.message_id
                }
                broadcast = self._select_broadcast(alert, answer, steady_s - get_steady_time_s(answer))
                if broadcast and self._is_broadcaster(answer, broadcast is not answer, now_s):
                    broadcasts.append(broadcast)
        return broadcasts

    def _send_next_broadcast(self, answers: list[OutboxMessage], now_s: float) -> None:
        store, steady_s = self._context.store, self._context.clock.get_steady_s()
        deferral_count, self._deferral_count = self._deferral_count, 0
        answer = min(answers, key=self._get_due_time_s, default=None)
        if answer is None or self._get_due_time_s(answer) > now_s:
            return
        is_deferrable = deferral_count < _DEFERRAL_COUNT_MAX
        if is_deferrable and has_sent_group_message(store, steady_s - _GROUP_MESSAGE_TIME_S):
            self._deferral_count = deferral_count + 1
        elif self._messenger.broadcasts.send_to_district(self._restore_record(answer), now_s):
            interval_s = min(max(steady_s - get_steady_time_s(answer), _INTERVAL_MIN_S), _INTERVAL_MAX_S)
            self._due_times_s[answer.message_id, get_notice(answer).kind] = now_s + interval_s

    def _get_due_time_s(self, answer: OutboxMessage) -> float:
        return self._due_times_s.get((answer.message_id, get_notice(answer).kind), -math.inf)

    def _select_broadcast(self, alert: SosAlert, answer: OutboxMessage, age_s: float) -> OutboxMessage | None:
        """Return `answer` if it still holds, or an unsaved withdrawal that directly follows it, or None."""
        notice, state = get_notice(answer), alert.status
        if notice.kind is NoticeKind.SOS_CANCEL:
            is_current = answer.recipient == COMMAND_RECIPIENT
        elif notice.kind is NoticeKind.SOS_CLOSE:
            is_needed = answer.proven_at_s is None or get_notice_answer(notice).round_number > 0
            is_current = bool(alert.end) and is_needed and age_s >= _PROOF_TIMEOUT_S
        elif not (state.was_closed and get_notice_answer(notice).round_number):
            return None  # No handheld has a closure that `answer` would reverse.
        elif state.is_end_confirmed and state.answer.kind is not NoticeKind.SOS_CLOSE:
            withdrawal = SosService(self._messenger).create_update(alert, NoticeKind.SOS_CLOSE, True)
            order_key = (answer.order_key or 0) + 1
            return replace(answer, content=withdrawal, is_emergency=False, order_key=order_key)
        else:
            is_current = alert.end is None
        return answer if is_current and age_s < SOS_EXPIRY_S else None

    def _is_broadcaster(self, answer: OutboxMessage, is_withdrawn: bool, now_s: float) -> bool:
        """The coordinator that sends a pending `answer` also broadcasts it. Afterward, a lease decides."""
        reason = self._messenger.get_pending_reason(answer.message_id)
        if reason is None and answer.is_shared and (answer.proven_at_s or is_withdrawn):
            self._lease_ids.append(answer.message_id[:TASK_LEASE_ID_BYTES])
            return self._acquire_lease(self._lease_ids[-1], now_s)
        return not answer.author or reason not in (None, PendingReason.STANDBY)


def _rank_update(sender: bytes, message: OutboxMessage) -> tuple[int, ...]:
    """Return a sort key that is highest for the current update's copy to `sender` or to `command`."""
    notice = get_notice(message)
    return (
        notice.kind is NoticeKind.SOS_CANCEL,
        get_notice_answer(notice).sequence,
        message.recipient in (sender, COMMAND_RECIPIENT),
        message.order_key or 0,
        message.row_id,
    )

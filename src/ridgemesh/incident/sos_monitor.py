"""Automatic changes to an SOS: its reopening, and the repair of replicas that lack its end.

Clocks and contacts only trigger a write to the record. They are no input of the displayed state.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256

from ridgemesh.core.errors import InputError, NotFoundError, StorageError
from ridgemesh.incident.leases import TASK_LEASE_ID_BYTES
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosAlert, SosService
from ridgemesh.incident.void_ends import list_void_ends
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, Notice, NoticeKind, get_notice
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies
from ridgemesh.messaging.store.sos import (
    list_relayable_cancellation_ids,
    list_unproven_answer_ids,
    take_lapsed_closures,
)
from ridgemesh.messaging.store.versioned import OWN_REPLICA, delete_held_records, merge_message, merge_record
from ridgemesh.messaging.versioned.alert_notices import (
    UPDATE_KINDS,
    AlertAnswer,
    convert_alert_notice,
    create_alert_notice,
    get_notice_answer,
)
from ridgemesh.messaging.versioned.kinds import RecordKind

_POLL_INTERVAL_S = 3.0  # Each poll also renews the leases.
_TRANSIT_TIME_S_MAX = 600.0  # A repetition and the end of its SOS can be in transit together for this long.
_RELAY_DELAY_S = 90.0  # Leaves time for the sender's own copies of its cancellation.


class SosMonitor:
    """`acquire_lease(lease_id, now_s)` selects the one coordinator that sends each change."""

    def __init__(
        self, messenger: Messenger, acquire_lease: Callable[[bytes, float], bool] | None, now_s: float
    ) -> None:
        self._context = messenger.context
        self._store = messenger.store
        self._service = SosService(messenger)
        self._acquire_lease = acquire_lease or (lambda lease_id, now_s: True)
        self._repeated_ids: dict[bytes, float] = {}  # Ended alerts that were repeated, each with a timeout.
        self._void_ids: dict[bytes, set[bytes]] = {}  # The message ids of void ends, by notice id.
        self._checked_states: dict[bytes, object] = {}  # By notice id, as of the last check of its void ends.
        self._is_waiting = False  # The last poll deferred a task for a delay or a lease.
        self._idle_revision: object = None  # The database and roster revision at the last idle poll.
        self._has_unproven_answer = bool(list_unproven_answer_ids(self._store))
        self.timer_s = now_s if self._context.incident_log or self._has_unproven_answer else math.inf
        with suppress(StorageError), take_lapsed_closures(self._store) as closures:
            for notice in map(get_notice, closures):
                self._service.reopen_alert(notice.notice_id, get_notice_answer(notice), COMMAND_RECIPIENT)

    def handle_submission(self, notice: Notice) -> None:
        self._has_unproven_answer |= notice.kind is NoticeKind.SOS_ACK

    def handle_reception(self, now_s: float) -> None:
        """Schedule a poll. A handheld polls only after a packet, which shows that a sender is online."""
        if self._has_unproven_answer:
            self.timer_s = min(self.timer_s, now_s + _POLL_INTERVAL_S)

    def handle_repetition(self, notice_id: bytes, now_s: float) -> None:
        """Reopen the SOS, which its sender has just repeated, if each received closure has expired.

        Only a closure's author sees its failure, but a sender that has received a closure stops repeating.
        """
        _, state = self._service.read_state(notice_id)
        closures = list_received_copies(self._store, NoticeKind.SOS_CLOSE, notice_id)
        closures = [closure for closure in closures if get_notice_answer(get_notice(closure)) == state.answer]
        if state.is_end_confirmed:
            self._repeated_ids[notice_id] = now_s + 10 * _POLL_INTERVAL_S
        elif closures and all(map(self._has_expired, closures)):
            self._service.reopen_alert(notice_id, state.answer, COMMAND_RECIPIENT)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        context = self._context
        self.timer_s = now_s + _POLL_INTERVAL_S if context.incident_log else math.inf
        revision = self._store.count_changes(), context.roster and context.roster.number
        if revision == self._idle_revision and not self._repeated_ids:
            return
        with suppress(StorageError):
            self._is_waiting = False
            notice_ids = list_unproven_answer_ids(self._store)
            self._has_unproven_answer = bool(notice_ids)
            tasks = [(notice_id, self._reopen_alert) for notice_id in notice_ids]
            if context.incident_log:
                oldest_s = context.clock.get_steady_s() - SOS_EXPIRY_S
                relayable_ids = list_relayable_cancellation_ids(self._store, oldest_s)
                tasks += [(notice_id, self._relay_cancellation) for notice_id in relayable_ids]
                self._void_ids = {}
                for end in list_void_ends(context):
                    self._void_ids.setdefault(get_notice(end).notice_id, set()).add(end.message_id)
                tasks += [(notice_id, self._undo_void_ends) for notice_id in self._void_ids]
                tasks += [(notice_id, self._repeat_end) for notice_id in self._repeated_ids]
            for notice_id, run_task in tasks:
                with suppress(InputError, NotFoundError):  # This device is revoked, or lacks the SOS.
                    run_task(notice_id, now_s)
            self._idle_revision = None if self._is_waiting else revision
        self._repeated_ids = {key: end_s for key, end_s in self._repeated_ids.items() if end_s > now_s}

    def _has_expired(self, closure: InboxMessage) -> bool:
        age_s = self._context.clock.estimate_age_s(closure.received_at_s, closure.clock_offset_s)
        is_expired = max(age_s, self._context.get_utc_s() - closure.created_at_s) > SOS_EXPIRY_S
        return is_expired and age_s > _TRANSIT_TIME_S_MAX

    def _reopen_alert(self, notice_id: bytes, now_s: float) -> None:
        """Reopen the SOS locally. The coordinator that has the lease notifies the other nodes."""
        state = self._service.reopen_lapsed_alert(notice_id)
        is_reopened = state.answer == AlertAnswer(state.answer.round_number or 1)
        if self._context.incident_log and is_reopened and not state.is_end_confirmed:
            copies = self._service.list_notices(NoticeKind.SOS_OPEN, notice_id)
            if all(get_notice_answer(get_notice(copy)) != state.answer for copy in copies):
                alert = self._service.get_alert(notice_id)
                if self._is_responsible(alert, now_s):
                    self._service.send_update(alert, NoticeKind.SOS_OPEN, now_s)

    def _undo_void_ends(self, notice_id: bytes, now_s: float) -> None:
        """Rebuild the record without the void notices, and reopen the SOS unless a valid notice ends it."""
        service = self._service
        void_ids = self._void_ids[notice_id]
        state = self._service.read_state(notice_id)[1]
        if state.has_ended and self._checked_states.get(notice_id) != (state, void_ids):
            with self._store.open_transaction():
                delete_held_records(self._store, RecordKind.ALERT, notice_id)
                for message in (m for kind in UPDATE_KINDS for m in service.list_notices(kind, notice_id)):
                    if message.message_id not in void_ids:
                        merge_message(self._store, message)
                round_number = state.answer.round_number
                if round_number:  # Its reopening may have no notice yet.
                    self._supersede_closure(notice_id, round_number - 1)
                is_reopened = round_number and state.answer.kind is not NoticeKind.SOS_CLOSE
                if not (is_reopened or service.read_state(notice_id)[1].has_ended):
                    self._supersede_closure(notice_id, round_number)
            self._checked_states[notice_id] = service.read_state(notice_id)[1], void_ids
        self._reopen_alert(notice_id, now_s)

    def _supersede_closure(self, notice_id: bytes, round_number: int) -> None:
        """Record a closure and reopen it, so that `was_closed` makes the next round reach the handhelds."""
        closure = create_alert_notice(NoticeKind.SOS_CLOSE, notice_id, round_number=round_number)
        merge_record(self._store, convert_alert_notice(closure))
        self._service.reopen_alert(notice_id, get_notice_answer(closure), OWN_REPLICA)

    def _relay_cancellation(self, notice_id: bytes, now_s: float) -> None:
        _, state = self._service.read_state(notice_id)
        if state.needs_cancellation_relay and (alert := self._service.get_alert(notice_id)).message.is_shared:
            self._is_waiting = True
            if self._get_end_age_s(alert) > _RELAY_DELAY_S and self._is_responsible(alert, now_s):
                self._service.send_update(alert, NoticeKind.SOS_CANCEL, now_s)

    def _repeat_end(self, notice_id: bytes, now_s: float) -> None:
        """Resend the end to a sender that repeats its SOS long afterward, as after a restore from backup."""
        alert = self._service.get_alert(notice_id)
        kind = NoticeKind.SOS_CANCEL if alert.cancellation else NoticeKind.SOS_CLOSE
        copies = [c for c in list_sent_copies(self._store, kind, notice_id) if c.recipient == alert.sender]
        steady_s = self._context.clock.get_steady_s()
        ages_s = [steady_s - ((c.proven_at_s or c.expires_at_s) - c.clock_offset_s) for c in copies]
        is_due = min([self._get_end_age_s(alert), *ages_s]) > _TRANSIT_TIME_S_MAX
        if is_due and self._is_responsible(alert, now_s):
            self._service.send_answer(alert, kind, now_s)

    def _get_end_age_s(self, alert: SosAlert) -> float:
        return self._context.clock.get_steady_s() - get_steady_time_s(alert.end) if alert.end else 0

    def _is_responsible(self, alert: SosAlert, now_s: float) -> bool:
        """Return whether this node sends the update. An SOS to `command` requires the lease."""
        if not isinstance(alert.message, InboxMessage):
            return False
        self._is_waiting |= alert.message.is_to_command
        lease_id = sha256(get_notice(alert.message).notice_id).digest()[:TASK_LEASE_ID_BYTES]
        return not alert.message.is_to_command or self._acquire_lease(lease_id, now_s)

"""Keeps a coordinator's outbox equal to the pending messages of the incident log.

Every coordinator holds each of them. For each author, one coordinator sends them and logs their outcomes, and
the others are on standby. After a start, a coordinator's own messages are on standby too until it has caught
up, because another coordinator may have delivered them meanwhile.

A message on standby fails at its expiry, or when its author is revoked. That failure is not logged, because
every coordinator derives it, and a wrong clock must not stop the sender. A message whose logged proof needs a
newer roster stays on standby until that roster arrives.

A message that another coordinator may have sent fails only once that one's outcome has had time to arrive.
"""

import math
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import cache
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.incident.leases import CLOCK_TOLERANCE_S
from ridgemesh.incident.log import IncidentLog
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.flows import OutboxEntry
from ridgemesh.messaging.delivery.member_sender import MemberSender
from ridgemesh.messaging.delivery.outbox import STORAGE_RETRY_S, Outbox
from ridgemesh.messaging.model import EventKind, MessageEvent, OutboxMessage
from ridgemesh.messaging.network import POLL_INTERVAL_S
from ridgemesh.messaging.store.sos import record_answer_failures

_REPLAY_INTERVAL_S = 0.2  # Between two batches, so that the node stays responsive.
# A check reads every pending message, so the interval between checks grows with the author count.
_CHECK_INTERVAL_PER_AUTHOR_S, _CHECK_INTERVAL_S_MAX = 0.05, 0.5
_ROSTER_TIMEOUT_S = 600.0  # A proof that no roster has verified in this time is disregarded.


class OutboxArbiter(NamedTuple):
    """Functions of an author's address or a lease id, and the time. `ArbitratingReplica` documents them."""

    acquire_outbox_lease: Callable[[bytes, Mapping[float, float], float], bool]
    get_author_time_s: Callable[[bytes, float, float], float | None]
    get_outcome_delay_s: Callable[[bytes, float], float]
    acquire_lease: Callable[[bytes, float], bool] = lambda lease_id, now_s: True


class SharedOutbox:
    def __init__(
        self,
        context: MessagingContext,
        log: IncidentLog,
        outbox: Outbox,
        members: MemberSender,
        arbiter: OutboxArbiter | None,
        now_s: float,
    ) -> None:
        self._context = context
        self._log = log
        self._arbiter = arbiter or OutboxArbiter(
            lambda author, clocks_s, now_s: author == context.identity.address,
            lambda author, created_at_s, now_s: None,
            lambda author, now_s: 0.0,
        )
        self._outbox = outbox
        self._members = members
        self._change_count = self._log.change_count
        self._message_change_count = self._log.message_change_count  # At the last synchronization.
        self._check_allowed_s = self._poll_due_s = self._replay_due_s = now_s
        self._is_stale = False  # Messages have started or ended since the last synchronization.
        self._is_roster_new = True  # The logged proofs have not been verified with it.
        self._uncorrected_ids: set[bytes] = set()  # Their lifetimes still rest on this node's wall clock.
        self._clock_offsets_s: dict[bytes, dict[float, float]] = {}  # By author and creation time.
        self._leases: dict[bytes, bool | None] = {}  # By author: whether this node sends, or None if unknown.
        self._handover_s = -math.inf  # A peer may have sent the own messages that were submitted until then.
        self._roster_deadlines_s: dict[bytes, float] = {}  # Of messages with an unverifiable proof.
        outbox.is_failure_deferred = self._is_failure_deferred
        self._synchronize_messages(now_s)
        for message in outbox.list_shared_messages():
            if message.author is None:  # A client may repeat a request that the last run did not answer.
                log.request_replica(message.message_id)

    def get_timer(self) -> float:
        has_log_changed = self._change_count != self._log.change_count
        return min(
            self._check_allowed_s if has_log_changed else math.inf, self._poll_due_s, self._replay_due_s
        )

    def get_poll_timer(self) -> float:
        return self._poll_due_s

    def record_handover(self, until_s: float) -> None:
        """Note that a peer can have the lease of this node's messages until `until_s`."""
        self._handover_s = max(self._handover_s, until_s)

    def handle_roster_change(self, now_s: float) -> None:
        self._is_roster_new, self._poll_due_s = True, now_s

    def merge_entries(self, bodies: list[bytes], sources: Mapping[bytes, bytes] = {}) -> None:
        context = self._context
        self._emit_events(
            self._log.merge_entries(bodies, context.get_utc_s(), context.clock.get_offset_s(), sources)
        )

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.get_timer():
            return
        self._change_count = self._log.change_count
        interval_s = _CHECK_INTERVAL_PER_AUTHOR_S * max(len(self._leases) - 3, 0)
        self._check_allowed_s = now_s + min(interval_s, _CHECK_INTERVAL_S_MAX)
        self._poll_due_s = now_s + STORAGE_RETRY_S
        with suppress(MalformedPacketError, StorageError):
            self._verify_outcomes()
        self._replay_entries(now_s)
        with suppress(MalformedPacketError, StorageError):
            if self._is_stale or self._message_change_count != self._log.message_change_count:
                self._synchronize_messages(now_s)
            self._correct_lifetimes(now_s)
            self._roster_deadlines_s = {
                message_id: self._roster_deadlines_s.get(message_id, now_s + _ROSTER_TIMEOUT_S)
                for message_id in self._log.proofs.unverifiable_ids
            }
            leases: dict[bytes, bool | None] = {a: self._acquire_lease(a, now_s) for a in self._leases}
            if leases != self._leases:
                self._assign_senders(leases, now_s)
            self._leases = leases
            expired_authors = set(map(self._context.get_author, self._outbox.list_standby_messages(now_s)))
            for author in leases:
                if author in expired_authors or self._context.is_revoked(author):
                    self._fail_standby_messages(author, now_s)
            self._save_deferred_proofs(now_s)
            self._poll_due_s = now_s + POLL_INTERVAL_S if leases or self._is_roster_new else math.inf

    def _verify_outcomes(self) -> None:
        if self._is_roster_new:
            context, self._is_stale = self._context, True
            self._emit_events(self._log.verify_outcomes(context.get_utc_s(), context.clock.get_offset_s()))
            self._is_roster_new = False

    def _replay_entries(self, now_s: float) -> None:
        if now_s < self._replay_due_s:
            return
        context, self._replay_due_s, self._is_stale = self._context, now_s + STORAGE_RETRY_S, True
        with suppress(StorageError):
            has_more = self._log.replay_entries(context.get_utc_s(), context.clock.get_offset_s())
            self._replay_due_s = now_s + _REPLAY_INTERVAL_S if has_more else math.inf

    def _emit_events(self, events: list[MessageEvent]) -> None:
        """The next synchronization reports the outcome of a message that the outbox has as pending."""
        for event in events:
            if event.kind is EventKind.SHOWN or not self._outbox.is_pending(event.message.message_id):
                self._context.emit_event(event)

    def _synchronize_messages(self, now_s: float) -> None:
        """Add the messages that the log has gained, and end those whose outcome it has gained."""
        store, outbox = self._context.store, self._outbox
        pending_ids = store.list_pending_shared_ids()
        for message_id in {message.message_id for message in outbox.list_shared_messages()} - set(
            pending_ids
        ):
            if message := store.get_outbox_message(message_id):
                outbox.end_message(message, now_s)
        for message_id in pending_ids:
            if not outbox.is_pending(message_id) and (message := store.get_outbox_message(message_id)):
                plaintext = self._log.find_plaintext(message_id)
                lifetime_s = self._context.measure_lifetime_s(message) if plaintext else 0
                transfer = self._members.create_transfer(message, plaintext)
                outbox.add_message(message, transfer, lifetime_s, now_s, is_standby=True)
                if message.author and plaintext:
                    self._uncorrected_ids.add(message_id)
        self._reset_leases()
        self._is_stale, self._message_change_count = False, self._log.message_change_count

    def _reset_leases(self) -> None:
        messages = self._outbox.list_shared_messages()
        self._clock_offsets_s = {}
        for message in messages:
            offsets_s = self._clock_offsets_s.setdefault(self._context.get_author(message), {})
            offsets_s[message.created_at_s] = message.clock_offset_s
        self._leases = dict.fromkeys(self._clock_offsets_s)
        self._uncorrected_ids &= {message.message_id for message in messages}

    def _correct_lifetimes(self, now_s: float) -> None:
        """Store the offset of its author's clock with each replicated message, once that is known."""
        if not self._uncorrected_ids:
            return
        store, steady_s = self._context.store, self._context.clock.get_steady_s()
        checked_ids, corrections = set(), []
        get_time_s = cache(self._arbiter.get_author_time_s)  # A group message has many copies.
        for message in self._outbox.list_shared_messages():
            time_s = get_time_s(self._context.get_author(message), message.created_at_s, now_s)
            if time_s is not None and message.message_id in self._uncorrected_ids:
                checked_ids.add(message.message_id)
                offset_s = max(time_s, message.created_at_s) - steady_s
                if abs(offset_s - message.clock_offset_s) > CLOCK_TOLERANCE_S:
                    corrections.append(replace(message, clock_offset_s=offset_s))
        self._uncorrected_ids -= checked_ids
        if not corrections:
            return
        for message in corrections:
            self._outbox.update_message(message, now_s)
        self._reset_leases()
        with suppress(StorageError), store.open_transaction():  # Only a restart needs the stored offsets.
            for message in corrections:
                store.update_outbox_message(message.row_id, clock_offset_s=message.clock_offset_s)

    def _acquire_lease(self, author: bytes, now_s: float) -> bool:
        steady_s = self._context.clock.get_steady_s()
        clocks_s = {time_s: steady_s + offset_s for time_s, offset_s in self._clock_offsets_s[author].items()}
        return not self._context.is_revoked(author) and self._arbiter.acquire_outbox_lease(
            author, clocks_s, now_s
        )

    def _is_failure_deferred(self, entry: OutboxEntry, now_s: float) -> bool:
        if not entry.message.is_shared:
            return False
        # This call detects a pause, which moves `_handover_s`.
        delay_s = self._arbiter.get_outcome_delay_s(self._context.get_author(entry.message), now_s)
        is_only_sender = entry.message.author is None and entry.submitted_at_s > self._handover_s
        return entry.expiry_s > now_s - delay_s and not is_only_sender

    def _save_deferred_proofs(self, now_s: float) -> None:
        proofs = self._outbox.deferred_proofs
        for message_id in [key for key in proofs if not self._outbox.is_pending(key)]:
            message = self._context.store.get_outbox_message(message_id)
            if message and not message.proof:
                self._outbox.complete_message(message_id, proofs[message_id], now_s)
            del proofs[message_id]

    def _is_roster_awaited(self, message_id: bytes, now_s: float) -> bool:
        return now_s < self._roster_deadlines_s.get(message_id, now_s)

    def _fail_standby_messages(self, author: bytes, now_s: float) -> None:
        context, outbox = self._context, self._outbox
        for message in outbox.list_shared_messages() if context.is_revoked(author) else ():
            if context.get_author(message) == author:
                outbox.end_lifetime(message.message_id, now_s)
        message_ids = [
            message.message_id
            for message in outbox.list_standby_messages(
                now_s - self._arbiter.get_outcome_delay_s(author, now_s)
            )
            if context.get_author(message) == author
            and not self._is_roster_awaited(message.message_id, now_s)
        ]
        if self._leases[author] or not message_ids:
            for message_id in message_ids:  # The outbox fails it, and logs that.
                outbox.set_standby(message_id, False, now_s)
            return
        with context.store.open_transaction():
            failures = list(map(context.store.mark_failed, message_ids))
            record_answer_failures(context.store, failures, context.clock.get_steady_s())
        for message in failures:
            self._outbox.end_message(message, now_s)
        self._is_stale = True

    def _assign_senders(self, leases: dict[bytes, bool | None], now_s: float) -> None:
        context, own_address = self._context, self._context.identity.address
        for message in self._outbox.list_shared_messages():
            author = context.get_author(message)
            if message.message_id in self._log.proofs.unverifiable_ids:
                self._outbox.set_standby(message.message_id, True, now_s)
            elif not leases.get(author):
                # An author sends what it has just written at once.
                if author != own_address or context.measure_lifetime_s(message) <= 0:
                    self._outbox.set_standby(message.message_id, True, now_s)
            elif message.recipient == own_address and context.measure_lifetime_s(message) > 0:
                self._receive_own_copy(message, author, now_s)
            else:
                self._outbox.set_standby(message.message_id, False, now_s)

    def _receive_own_copy(self, message: OutboxMessage, author: bytes, now_s: float) -> None:
        plaintext = self._log.find_plaintext(message.message_id)
        proof = self._members.accept_logged_message(message.message_id, author, plaintext)
        self._outbox.complete_message(message.message_id, proof, now_s)

"""Creation of a notice's outbox entries, in batches for a large group.

The commit of each batch also stores the remaining recipients. The first commit therefore saves the message
for all members, and a restart resumes with the next batch.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.crypto.roster import Member
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.broadcasts import Broadcast, Broadcaster
from ridgemesh.messaging.delivery.member_sender import MemberSender
from ridgemesh.messaging.delivery.outbox import STORAGE_RETRY_S, Outbox
from ridgemesh.messaging.delivery.records import MessageRecord, parse_message_record
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Notice,
    NoticeKind,
    OutboxMessage,
    TypedPayload,
    get_request_hash,
)
from ridgemesh.messaging.sharing import is_group_shared
from ridgemesh.messaging.store.fanouts import StoredFanout, add_fanout, delete_fanout, list_fanouts

BATCH_SIZE = 500  # journal/large-groups.md has the measurements.


class _Submission(NamedTuple):
    """A notice, and its recipients that have no outbox entry yet."""

    record: MessageRecord
    recipients: Sequence[bytes]
    created_at_s: float  # Unix time.
    clock_offset_s: float
    expiry_s: float
    start_s: float  # The node's time that corresponds to `created_at_s`.
    is_shared: bool  # It is from `command`.
    broadcast: Broadcast | None = None
    is_stored: bool = False  # It has a row in the table `fanouts`.


class NoticeFanout:
    def __init__(
        self,
        context: MessagingContext,
        outbox: Outbox,
        members: MemberSender,
        broadcasts: Broadcaster,
        now_s: float,
    ) -> None:
        self._context = context
        self._store = context.store
        self._outbox = outbox
        self._members = members
        self._broadcasts = broadcasts
        self._uncommitted: list[tuple[_Submission, list[OutboxMessage], bytes]] | None = None
        self._submissions: deque[_Submission] = deque()
        for plaintext, recipients, created_at_s, expiry_s, offset_s in list_fanouts(self._store):
            start_s = now_s - context.clock.measure_age_s(created_at_s, offset_s)
            record = parse_message_record(plaintext)
            is_shared = context.incident_log is not None  # Such a large group has handhelds.
            fields = record, recipients, created_at_s, offset_s, expiry_s, start_s, is_shared
            self._submissions.append(_Submission(*fields, is_stored=True))
        self.timer_s = now_s if self._submissions else math.inf

    @contextmanager
    def open_transaction(self) -> Iterator[None]:
        """Commit the enclosed calls of `send_notice` together, and only then schedule their entries."""
        uncommitted = self._uncommitted = []
        try:
            with self._store.open_transaction():
                yield
        finally:
            self._uncommitted = None
        for arguments in uncommitted:
            self._schedule_entries(*arguments)

    def send_notice(
        self,
        recipients: Sequence[bytes],
        record: MessageRecord,
        expiry_s: float,
        idempotency_key: str | None,
        now_s: float,
        is_shared: bool = False,
    ) -> list[OutboxMessage]:
        """Create the entries of all `recipients` in one commit."""
        submission = self._create_submission(record, recipients, expiry_s, is_shared, now_s)
        messages, plaintext = self._save_entries(submission, len(recipients), idempotency_key)
        if self._uncommitted is None:
            self._schedule_entries(submission, messages, plaintext)
        else:
            self._uncommitted.append((submission, messages, plaintext))
        return messages

    def start_group_notice(
        self,
        members: Sequence[Member],
        record: MessageRecord,
        expiry_s: float,
        idempotency_key: str | None,
        now_s: float,
    ) -> None:
        """Commit the first batch and try a broadcast. Call `save_next_batch` next."""
        recipients = [member.address for member in members]
        is_shared = is_group_shared(self._context, members, _get_notice(record).kind is NoticeKind.CALLOUT)
        submission = self._create_submission(record, recipients, expiry_s, is_shared, now_s)
        messages, plaintext = self._save_entries(submission, BATCH_SIZE, idempotency_key)
        broadcast = self._broadcasts.create_broadcast(members, record, expiry_s)
        if broadcast and self._context.offer_packet(broadcast.packet, now_s):
            submission = submission._replace(broadcast=broadcast)
        self._schedule_entries(submission, messages, plaintext)
        self._restart_timer(now_s)

    def send_records(
        self,
        members: Sequence[Member],
        payload: TypedPayload,
        expiry_s: float,
        now_s: float,
        delay_s: float = 0,
    ) -> bool:
        """Send versioned records as `command`, and return whether they were broadcast.

        With `delay_s`, the copies start that much later, and are never broadcast.
        """
        if self._context.is_own_device_revoked():
            raise InputError("this device is revoked, so nobody would receive the records")
        record = self._members.records.create_record(payload, False)
        submission = self._create_submission(
            record, [member.address for member in members], expiry_s, True, now_s
        )
        messages, plaintext = self._save_entries(submission, len(members), None)
        saved_record = parse_message_record(plaintext)
        broadcast = (
            None if delay_s else self._broadcasts.create_listed_broadcast(members, saved_record, now_s)
        )
        if broadcast and self._context.offer_packet(broadcast.packet, now_s):
            submission = submission._replace(broadcast=broadcast)
        self._schedule_entries(submission, messages, plaintext, delay_s)
        return submission.broadcast is not None

    def save_next_batch(self, now_s: float) -> bool:
        """Return False if no batch remains, or if it cannot be saved, in which case the timer retries."""
        if not self._submissions:
            return False
        try:
            messages, plaintext = self._save_entries(self._submissions[0], BATCH_SIZE, None)
            self._schedule_entries(self._submissions.popleft(), messages, plaintext)
        except StorageError:
            return False
        finally:
            self._restart_timer(now_s)
        return True

    def save_all_batches(self, now_s: float) -> None:
        while self.save_next_batch(now_s):
            pass

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self.timer_s:
            self.save_all_batches(now_s)

    def count_remaining_recipients(self, notice_id: bytes) -> int:
        return sum(
            len(submission.recipients)
            for submission in self._submissions
            if _get_notice(submission.record).notice_id == notice_id
        )

    def _create_submission(
        self,
        record: MessageRecord,
        recipients: Sequence[bytes],
        expiry_s: float,
        is_shared: bool,
        now_s: float,
    ) -> _Submission:
        utc_s, offset_s = self._context.get_utc_s(), self._context.clock.get_offset_s()
        return _Submission(record, recipients, utc_s, offset_s, expiry_s, now_s, is_shared)

    def _restart_timer(self, now_s: float) -> None:
        self.timer_s = now_s + STORAGE_RETRY_S if self._submissions else math.inf

    def _save_entries(
        self, submission: _Submission, entry_count: int, idempotency_key: str | None
    ) -> tuple[list[OutboxMessage], bytes]:
        """Commit the next `entry_count` entries, and return them with their plaintext."""
        store, created_at_s, expiry_s = self._store, submission.created_at_s, submission.expiry_s
        recipients, remainder = submission.recipients[:entry_count], submission.recipients[entry_count:]
        record, message_ids = self._members.assign_message_ids(recipients, submission.record)
        (first_id, first_recipient, is_shared), *copies = (
            (message_id, recipient, submission.is_shared or recipient == COMMAND_RECIPIENT)
            for message_id, recipient in zip(message_ids, recipients, strict=True)
        )
        encoded = self._members.encode_message(first_id, record, recipients)._replace(
            created_at_s=created_at_s,
            clock_offset_s=submission.clock_offset_s,
            is_shared=is_shared,
            request_hash=get_request_hash(idempotency_key),
        )
        with store.open_transaction():
            message = store.add_outbox_message(
                encoded, first_recipient, created_at_s + expiry_s, record.is_emergency, idempotency_key
            )
            messages = [message, *store.copy_outbox_message(message, copies)]
            if log := self._context.incident_log:
                log.append_submission([copy for copy in messages if copy.is_shared], encoded.plaintext)
            if submission.is_stored:
                delete_fanout(store, _get_notice(record).notice_id)
            if remainder:
                times_s = created_at_s, expiry_s, submission.clock_offset_s
                add_fanout(
                    store, _get_notice(record).notice_id, StoredFanout(encoded.plaintext, remainder, *times_s)
                )
        return messages, encoded.plaintext

    def _schedule_entries(
        self, submission: _Submission, messages: list[OutboxMessage], plaintext: bytes, delay_s: float = 0
    ) -> None:
        """Pass the saved `messages` to the outbox, and queue the rest of `submission`."""
        if broadcast := submission.broadcast:
            self._broadcasts.record_copies(broadcast, messages, submission.start_s)
        for message in messages:
            delay_s = broadcast.get_repair_delay_s(message) if broadcast else delay_s
            transfer = self._members.create_transfer(message, plaintext)
            self._outbox.add_message(message, transfer, submission.expiry_s, submission.start_s, delay_s)
        if remainder := submission.recipients[len(messages) :]:
            self._submissions.append(submission._replace(recipients=remainder, is_stored=True))


def _get_notice(record: MessageRecord) -> Notice:
    assert isinstance(record.content, Notice)
    return record.content

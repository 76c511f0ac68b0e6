"""A coordinator's copy of the incident log, and the inbox and outbox rows that follow from it.

The log is a set of entries in local order of arrival. Each row has the sum of the keys up to it as its
digest, so two logs with equal last digests have equal entries.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.incident.log_entries import (
    ArchivedEntry,
    ContactEntry,
    IncidentEntry,
    LogEntry,
    MessageEntry,
    OpaqueEntry,
    OrderEntry,
    OutcomeEntry,
    ReceptionEntry,
    RecordsEntry,
    compute_message_key,
    encode_row,
    list_outcome_keys,
    parse_any_entry,
    parse_row,
)
from ridgemesh.incident.log_proofs import ProofCompleter, select_valid_proofs
from ridgemesh.messaging.delivery.records import ORDER_KEY_COUNT, MessageRecord, parse_message_record
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Content,
    EventKind,
    InboxMessage,
    MessageEvent,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
    is_position_report,
)
from ridgemesh.messaging.store import log_rows
from ridgemesh.messaging.store.conversations import dismiss_urgent_message
from ridgemesh.messaging.store.inbox_order import (
    PROMPT_AGE_S_MAX,
    WrittenOrder,
    find_other_copy,
    raise_order_keys,
    save_inbox_message,
)
from ridgemesh.messaging.store.incidents import Incident, create_incident_record
from ridgemesh.messaging.store.log_rows import LogPosition, LogRow
from ridgemesh.messaging.store.logged_contacts import LoggedContact, save_logged_contact
from ridgemesh.messaging.store.messages import ConstraintError, EncodedMessage, MessageStore
from ridgemesh.messaging.store.notices import list_sent_copies
from ridgemesh.messaging.store.sos import record_answer_failures
from ridgemesh.messaging.store.versioned import merge_record
from ridgemesh.messaging.versioned.alert_notices import is_cancellation_signed
from ridgemesh.messaging.versioned.codec import encode_records, parse_records
from ridgemesh.messaging.versioned.core import create_flag
from ridgemesh.messaging.versioned.kinds import RecordKind

ALARM_AGE_S_MAX = 72 * 3600  # An older emergency message raises no alarm, and is only unread.

_DIGEST_MODULUS = 2**63
_REJECTION_COUNTER = "rejected_log_entries"
_COPY_COUNT_MAX = 16  # In one entry, which then fills about three packets.
_READ_ROW_COUNT_MAX = 250
_CONTACT_INTERVAL_S = 60  # The incident log gets at most one contact of a member in this time.
_CONTACT_RESOLUTION_S = 5  # Coordinators that hear the same packet then mostly log the same entry.
_VERSION_TOLERANCE_S = 5.0  # A greater difference means a wrong clock, so both versions are published.

_Message = InboxMessage | OutboxMessage


class IncidentLog:
    """The log of the coordinator at `own_address`. Call `append_*` in the transaction of the message.

    Without `roster` no proof can be verified, so merged outcomes that have one change no outbox row.
    """

    def __init__(self, store: MessageStore, own_address: bytes, roster: Roster | None = None) -> None:
        self.change_count = 0  # Rises with each new entry, even if its transaction then fails.
        self.message_change_count = 0  # Likewise, except with contacts, which change no message.
        self.submitted_bytes = 0  # Likewise, with the size of each entry that `append_submission` adds.
        self.unreplicated_keys: list[bytes] = []  # The replica drains these keys and awaits a second copy.
        self.proofs = ProofCompleter(roster)
        # Rows that get no sequence number before their deadline, because an owner's version may replace them.
        self.provisional_rows: dict[bytes, tuple[int, float]] = {}  # The row id and the deadline, by key.
        self._outcomes: list[OutcomeEntry] = []  # Applied at the end of the current merge.
        self._merged_orders: list[OutboxMessage] = []  # The texts that this merge has added to the outbox.
        self._store = store
        self._roster = roster
        self._own_address = own_address
        self._head: LogPosition | None = None  # Only this object appends to the log of a running node.
        self._rollback_count = store.rollback_count

    def append_entry(self, entry: LogEntry | OpaqueEntry) -> bool:
        """Return False if the log already has `entry`."""
        return self._append_row(entry, *encode_row(entry))

    def _append_row(self, entry: LogEntry | OpaqueEntry, key: bytes, body: bytes) -> bool:
        head = self.read_head()
        digest = (head.digest + int.from_bytes(key)) % _DIGEST_MODULUS
        is_new = log_rows.add_row(self._store, LogRow(head.row_id + 1, key, digest, body))
        if is_new:
            self.change_count += 1
            self.message_change_count += not isinstance(entry, ContactEntry)
            self._head = LogPosition(head.row_id + 1, digest)
        return is_new

    def append_submission(self, messages: Sequence[OutboxMessage], plaintext: bytes) -> None:
        """Log `messages`, which are copies of the record `plaintext`."""
        for start in range(0, len(messages), _COPY_COUNT_MAX):
            first = messages[start]
            copies = [(copy.message_id, copy.recipient) for copy in messages[start : start + _COPY_COUNT_MAX]]
            expiry_s = round(first.expires_at_s - first.created_at_s)
            entry = MessageEntry(self._own_address, copies, plaintext, first.created_at_s, expiry_s)
            self.append_entry(entry)
            self.request_replica(first.message_id)
            self.submitted_bytes += len(entry.encode())

    def append_outcome(self, message: OutboxMessage, is_carried: bool = False) -> None:
        """Log the outcome without the proof's signed bytes, or a public key from the founding roster."""
        is_failed, proof, roster = message.status is MessageStatus.FAILED, message.proof, self._roster
        if proof and roster and (signer := roster.find_record(proof.signer or b"")):
            is_certified = signer.short_address > len(roster)  # Its short address may be reissued.
            proof = proof._replace(signed_bytes=b"", public_key=proof.public_key * is_certified)
        self.append_entry(
            OutcomeEntry(message.message_id, is_failed, message.proven_at_s or 0, proof, is_carried)
        )

    def append_reception(
        self,
        message: InboxMessage,
        record: MessageRecord,
        plaintext: bytes,
        is_prompt: bool,
        carried_s: int = 0,
    ) -> None:
        """Call it before `message` is saved. A resend of a saved message gets the time of that row."""
        copies = [(message.message_id, COMMAND_RECIPIENT)]
        entry = MessageEntry(
            message.sender, copies, plaintext, message.received_at_s, 0, is_prompt, carried_s
        )
        if copy := self._find_other_copy(entry, record):
            entry = entry._replace(saved_at_s=copy.received_at_s)
        if self.append_entry(entry) and copy:
            self.append_entry(_create_contact(message.sender, message.received_at_s - carried_s))

    def append_contact(self, address: bytes, heard_at_s: float, clock_offset_s: float) -> None:
        interval_index = (heard_at_s - clock_offset_s) // _CONTACT_INTERVAL_S
        if interval_index > self._store.get_contact_time_s(address) // _CONTACT_INTERVAL_S:
            self.append_entry(_create_contact(address, heard_at_s))

    def request_replica(self, message_id: bytes) -> None:
        self.unreplicated_keys.append(compute_message_key(message_id))

    def mark_provisional(self, after_row_id: int, deadline_s: float) -> None:
        for row in log_rows.list_rows(self._store, after_row_id, self.read_head().row_id):
            self.provisional_rows[row.key] = row.row_id, deadline_s

    def append_order(self, message_id: bytes, key: int, fix_key: int) -> None:
        self.append_entry(OrderEntry(message_id, key, fix_key))

    def append_flags(self, kind: RecordKind, keys: Sequence[bytes]) -> None:
        records = [create_flag(kind, key) for key in keys]
        for record in records:
            merge_record(self._store, record)
        self.append_entry(RecordsEntry(encode_records(records)))

    def merge_entries(
        self,
        bodies: Sequence[bytes],
        utc_s: float,
        clock_offset_s: float,
        sources: Mapping[bytes, bytes] = {},
    ) -> list[MessageEvent]:
        """Save another log's encoded entries in one commit, and return an event for each changed message.

        `utc_s` is the current Unix time, or infinity if it is unknown. An entry that is malformed, or that
        conflicts with a saved message, enters the log and changes nothing else. `sources` has the
        coordinator that has published each body.
        """
        messages: list[_Message] = []
        with self._open_merge(messages, utc_s, clock_offset_s):
            for data in bodies:
                entry, key, body = parse_row(data)
                if not self._append_row(entry, key, body):
                    if not isinstance(entry, MessageEntry):
                        continue
                    with suppress(MalformedPacketError):
                        self._compare_versions(entry, key)
                    if not _has_alert_end(entry):  # Record every source of an SOS end.
                        continue
                try:
                    needs_savepoint = not isinstance(entry, ContactEntry | OutcomeEntry)
                    with self._store.open_transaction() if needs_savepoint else nullcontext():
                        messages += self._apply_entry(entry, utc_s, clock_offset_s, sources.get(data))
                except (MalformedPacketError, ConstraintError):
                    self._store.advance_counter(_REJECTION_COUNTER, 1)
        return _create_events(messages)

    @contextmanager
    def _open_merge(self, messages: list[_Message], utc_s: float, clock_offset_s: float) -> Iterator[None]:
        """Enclose calls of `_apply_entry`, which leaves outcomes to the end of the transaction."""
        with self._store.open_transaction():
            self._outcomes, self._merged_orders = [], []
            yield
            for order in self._merged_orders:
                if own_id := log_rows.find_concurrent_order(self._store, order):
                    self.append_flags(RecordKind.CONCURRENT_ORDER, [order.message_id, own_id])
            messages += self._apply_outcomes(utc_s, clock_offset_s)
            for message in messages:
                if (
                    isinstance(message, InboxMessage)
                    and (message.is_emergency or message.author)
                    and ALARM_AGE_S_MAX < utc_s - message.received_at_s < math.inf
                ):
                    dismiss_urgent_message(self._store, message.message_id)

    def verify_outcomes(self, utc_s: float, clock_offset_s: float) -> list[MessageEvent]:
        """Apply the logged proofs that earlier rosters did not verify. Call it with each new roster."""
        self.proofs.unverifiable_ids.clear()
        keys = [
            key
            for message_id, has_proof in log_rows.list_undelivered_shared_ids(self._store)
            for key in list_outcome_keys(message_id)[: 1 if has_proof else 2]
        ]
        messages: list[_Message] = []
        with self._open_merge(messages, utc_s, clock_offset_s):
            for entry in map(parse_any_entry, log_rows.list_bodies(self._store, keys)):
                messages += self._apply_entry(entry, utc_s, clock_offset_s)
        return _create_events(messages)

    def replay_entries(self, utc_s: float, clock_offset_s: float) -> bool:
        """Apply again a batch of the rows that an earlier release merged. Return whether any remain."""
        store = self._store
        end_row_id = store.get_counter(log_rows.REPLAY_COUNTER)
        if end_row_id == 1:
            return False
        end_row_id = end_row_id or self.read_head().row_id + 1
        start_row_id = max(end_row_id - _READ_ROW_COUNT_MAX, 1)
        with self._open_merge([], utc_s, clock_offset_s):
            for row in log_rows.list_rows(store, start_row_id - 1, end_row_id - 1):
                entry = parse_any_entry(row.body)
                with suppress(MalformedPacketError, ConstraintError), store.open_transaction():
                    if isinstance(entry, MessageEntry):
                        for message_id, _ in entry.copies:
                            log_rows.restore_saved_time(store, message_id, entry.saved_at_s)
                    self._apply_entry(entry, utc_s, clock_offset_s)
            log_rows.save_replay_cursor(store, start_row_id)
        return start_row_id > 1

    def restore_entry(self, key: bytes, body: object, clock_offset_s: float) -> None:
        """Merge a row from a damaged database, unless its `body` no longer matches its `key`."""
        body = body or ArchivedEntry(key).encode()
        if isinstance(body, bytes) and parse_any_entry(body).compute_key() == key:
            self.merge_entries([body], math.inf, clock_offset_s)

    def is_archived(self, message: InboxMessage) -> bool:
        """Only a position report can be, so a peer cannot suppress a text or an SOS in this way."""
        is_routine = is_position_report(message) and not message.is_emergency
        return is_routine and log_rows.is_archived(self._store, compute_message_key(message.message_id))

    def count_rejected_entries(self) -> int:
        return self._store.get_counter(_REJECTION_COUNTER)

    def find_plaintext(self, message_id: bytes) -> bytes:
        """Return the record of a shared outbox message, or no bytes. Only a pending one has it in its row."""
        if plaintext := self._store.get_plaintext(message_id):
            return plaintext
        for entry in map(parse_any_entry, log_rows.search_bodies(self._store, message_id)):
            if isinstance(entry, MessageEntry):
                return entry.plaintext
        return b""

    def find_message_entry(self, key: bytes) -> MessageEntry | None:
        entries = map(parse_any_entry, log_rows.list_bodies(self._store, [key]))
        return next((entry for entry in entries if isinstance(entry, MessageEntry)), None)

    def read_head(self) -> LogPosition:
        if self._head is None or self._rollback_count != self._store.rollback_count:
            self._head, self._rollback_count = log_rows.read_head(self._store), self._store.rollback_count
        return self._head

    def _apply_entry(
        self, entry: LogEntry | OpaqueEntry, utc_s: float, clock_offset_s: float, source: bytes | None = None
    ) -> list[_Message]:
        match entry:
            case MessageEntry():
                return self._apply_message(entry, utc_s, clock_offset_s, source)
            case OutcomeEntry():
                self._outcomes.append(entry)
            case ContactEntry():
                self._save_contact(entry.address, entry.heard_at_s, utc_s, clock_offset_s)
            case ReceptionEntry() | OrderEntry():
                log_rows.defer_amendment(self._store, entry.message_id, entry.compute_key())
                if isinstance(entry, OrderEntry):
                    raise_order_keys(self._store, *entry)
                else:
                    self._apply_reception(entry)
            case IncidentEntry():
                merge_record(self._store, create_incident_record(Incident(*entry, archived_at_s=None)))
            case RecordsEntry():
                for record in parse_records(entry.data):
                    if record.kind != RecordKind.ALERT:  # ALERT records change only through a notice.
                        merge_record(self._store, record)
            case OpaqueEntry():
                raise MalformedPacketError(f"log entry of {len(entry.body)} bytes has an unknown layout")
        return []

    def _accept_alert_end(self, entry: MessageEntry, record: MessageRecord, source: bytes) -> bool:
        """Record `source` of an unsigned end for `list_void_ends`, and return whether the end applies."""
        if self._roster is None or is_end_signed(self._roster, record.content, entry.author):
            return True
        for message_id, _ in entry.copies:
            merge_record(self._store, create_flag(RecordKind.ALERT_END, message_id), source)
        if is_rejected := source != entry.author and self._roster.is_revoked(source):
            self._store.advance_counter(_REJECTION_COUNTER, 1)
        return not is_rejected

    def _compare_versions(self, entry: MessageEntry, key: bytes) -> None:
        """Resolve two versions of `entry` to the reception time that is nearest to the time of writing."""
        own_entry, message_id = self.find_message_entry(key), entry.copies[0][0]
        is_reception = entry.copies[0][1] == COMMAND_RECIPIENT
        if own_entry is None or own_entry.saved_at_s == entry.saved_at_s or not is_reception:
            return
        is_similar = abs(entry.saved_at_s - own_entry.saved_at_s) < _VERSION_TOLERANCE_S
        if key in self.provisional_rows and is_similar:
            message = log_rows.find_logged_reception(self._store, message_id)
            if message and message.received_at_s == own_entry.saved_at_s:
                log_rows.replace_body(self._store, key, entry.encode())
                self._set_reception_time(message, entry.saved_at_s)
                del self.provisional_rows[key]
                return
        self._apply_reception(ReceptionEntry(message_id, entry.saved_at_s))
        # An author that is resynchronizing can receive a recipient's version before its own.
        if entry.expiry_s and (sent := self._store.get_outbox_message(message_id)) and sent.author:
            self._store.update_outbox_message(
                sent.row_id,
                created_at_s=entry.saved_at_s,
                expires_at_s=entry.saved_at_s + entry.expiry_s,
                clock_offset_s=sent.clock_offset_s + entry.saved_at_s - sent.created_at_s,
            )

    def _apply_reception(self, entry: ReceptionEntry) -> None:
        message = log_rows.find_logged_reception(self._store, entry.message_id)
        if message is None and (logged := self.find_message_entry(compute_message_key(entry.message_id))):
            message = self._find_other_copy(logged, parse_message_record(logged.plaintext))
        if message and message.is_to_command:
            self._merge_reception_time(message, entry.received_at_s)

    def _merge_reception_time(self, message: InboxMessage, received_at_s: float) -> None:
        """No peer knows the time of a private copy, so that one yields when the row becomes shared."""
        time_s = received_at_s
        if message.is_to_command:
            time_s = _select_nearest_time_s((time_s, message.received_at_s), message.created_at_s)
        self._set_reception_time(message, time_s)

    def _set_reception_time(self, message: InboxMessage, time_s: float) -> None:
        if time_s != message.received_at_s:
            offset_s = message.clock_offset_s + time_s - message.received_at_s
            self._store.update_inbox_message(message.row_id, received_at_s=time_s, clock_offset_s=offset_s)

    def _find_other_copy(self, entry: MessageEntry, record: MessageRecord) -> InboxMessage | None:
        """Return the row of the message in `entry`, which may have been saved under the id of a resend."""
        copy = find_other_copy(self._store, *_create_inbox_message(entry, entry.copies[0][0], record, 0))
        return copy if copy and copy.created_at_s == record.created_at_s else None

    def _save_contact(self, address: bytes, heard_at_s: float, utc_s: float, clock_offset_s: float) -> None:
        merged_at_s = heard_at_s if utc_s == math.inf else utc_s
        save_logged_contact(self._store, LoggedContact(address, heard_at_s, merged_at_s, clock_offset_s))

    def _apply_message(
        self, entry: MessageEntry, utc_s: float, clock_offset_s: float, source: bytes | None
    ) -> list[_Message]:
        record, time_s = parse_message_record(entry.plaintext), entry.saved_at_s
        if source and _is_alert_end(record) and not self._accept_alert_end(entry, record, source):
            return []
        order_key = min(record.get_order_key(), ORDER_KEY_COUNT // 2)  # This node's next key must exceed it.
        if entry.author != self._own_address and COMMAND_RECIPIENT in dict(entry.copies).values():
            self._save_contact(entry.author, time_s - entry.carried_s, utc_s, clock_offset_s)
        # A time after `utc_s` means that a clock is wrong. It is kept, and only its steady time is limited.
        row_offset_s = clock_offset_s + max(time_s - utc_s, 0)
        messages: list[_Message] = []
        for message_id, recipient in entry.copies:
            if recipient == COMMAND_RECIPIENT and entry.author != self._own_address:
                messages += self._add_inbox_message(entry, message_id, record, row_offset_s)
            elif not (self._store.has_outbox_message(message_id) or self._is_truncated_copy(record)):
                encoded = EncodedMessage(
                    message_id,
                    record.content,
                    time_s,
                    is_lxmf=False,
                    plaintext=entry.plaintext,
                    is_point=record.is_point,
                    written_at_s=record.created_at_s,
                    clock_offset_s=row_offset_s,
                    order_key=None if is_position_report(record) else order_key,
                    key_generation=0,
                    is_shared=True,
                    author=entry.author,
                )
                expires_at_s = time_s + entry.expiry_s
                row = self._store.add_outbox_message(
                    encoded, recipient, expires_at_s, record.is_emergency, None
                )
                self._merged_orders += [row] * (isinstance(row.content, str) and utc_s < math.inf)
                bodies = log_rows.list_bodies(self._store, list_outcome_keys(message_id))  # Logged earlier.
                self._outcomes += [e for e in map(parse_any_entry, bodies) if isinstance(e, OutcomeEntry)]
            for body in log_rows.list_deferred_amendments(self._store, message_id):
                self._apply_entry(parse_any_entry(body), utc_s, clock_offset_s)
        return messages

    def _is_truncated_copy(self, record: MessageRecord) -> bool:
        """Return whether `record` is a repetition or a gateway's copy of a longer SOS in the outbox."""
        notice = record.content
        if not (isinstance(notice, Notice) and notice.kind is NoticeKind.SOS):
            return False
        copies = list_sent_copies(self._store, notice.kind, notice.notice_id)
        return any(len(get_notice(copy).text) > len(notice.text) for copy in copies)

    def _add_inbox_message(
        self, entry: MessageEntry, message_id: bytes, record: MessageRecord, clock_offset_s: float
    ) -> list[InboxMessage]:
        message, order = _create_inbox_message(entry, message_id, record, clock_offset_s)
        copy = find_other_copy(self._store, message, order)
        if copy and copy.created_at_s == record.created_at_s:
            self._merge_reception_time(copy, entry.saved_at_s)
        saved_message = save_inbox_message(self._store, message, order, is_replicated=True)
        return [saved_message] if saved_message else []

    def _apply_outcomes(self, utc_s: float, clock_offset_s: float) -> list[_Message]:
        """Apply `_outcomes`. Their proofs are verified together, which halves the cost of each."""
        entries, self._outcomes, store = dict.fromkeys(self._outcomes), [], self._store
        rows = {entry.message_id: store.get_outbox_message(entry.message_id) for entry in entries}
        proofs = {
            entry: proof
            for entry in entries
            if entry.proof
            and (row := rows[entry.message_id])
            and row.is_shared
            and row.status is not MessageStatus.DELIVERED
            and (proof := self.proofs.complete_proof(row, entry.proof))
        }
        valid_proofs = select_valid_proofs(list(proofs.values()))
        messages: list[_Message] = []
        for entry in entries:
            if not ((row := rows[entry.message_id]) and row.is_shared):
                continue
            if row.status is not MessageStatus.DELIVERED:  # A delivery supersedes a failure in any order.
                if proofs.get(entry) in valid_proofs:
                    proven_row = self._save_proof(row, entry, proofs[entry], utc_s, clock_offset_s)
                    messages += [proven_row] * (proven_row.status is not row.status)
                    row = rows[entry.message_id] = proven_row
                elif entry.proof is None and row.status is MessageStatus.PENDING:
                    if utc_s < math.inf:
                        record_answer_failures(store, [row], utc_s - clock_offset_s)
                    row = rows[entry.message_id] = store.mark_failed(entry.message_id)
                    messages.append(row)
            if row.proof and row.recipient == self._own_address:
                with suppress(ConstraintError), store.open_transaction():
                    messages += self._restore_own_copy(row)
        return messages

    def _save_proof(
        self, row: OutboxMessage, entry: OutcomeEntry, proof: StoredProof, utc_s: float, clock_offset_s: float
    ) -> OutboxMessage:
        if entry.is_failed == (row.status is MessageStatus.PENDING):  # `save_proof` sets the other cases.
            status = MessageStatus.FAILED if entry.is_failed else MessageStatus.DELIVERED
            self._store.set_status(row.message_id, status)
        heard_at_s = min(row.created_at_s, entry.proven_at_s) if entry.is_carried else entry.proven_at_s
        self._save_contact(proof.signer or b"", heard_at_s, utc_s, clock_offset_s)
        return self._store.save_proof(
            row.message_id, row.proof or proof, row.proven_at_s or entry.proven_at_s
        )

    def _restore_own_copy(self, sent: OutboxMessage) -> list[_Message]:
        """Put a message that this coordinator has proven in its inbox, which may have been lost since."""
        store, message_id, author = self._store, sent.message_id, sent.author
        if sent.recipient != self._own_address or not author or store.find_inbox_id(author, message_id):
            return []
        received_at_s = sent.proven_at_s or sent.created_at_s
        fields = sent.content, sent.written_at_s, received_at_s, sent.is_emergency, sent.is_point
        offset_s = sent.clock_offset_s + received_at_s - sent.created_at_s
        message = InboxMessage(
            0, message_id, COMMAND_RECIPIENT, *fields, clock_offset_s=offset_s, author=author
        )
        is_prompt = received_at_s - sent.written_at_s <= PROMPT_AGE_S_MAX
        saved_message = save_inbox_message(store, message, WrittenOrder(sent.order_key or 0, None, is_prompt))
        return [saved_message] if saved_message else []


def is_end_signed(roster: Roster, end: Content, author: bytes) -> bool:
    member = roster.find_record(author)
    return bool(member and isinstance(end, Notice) and is_cancellation_signed(end, member.public_key))


def _is_alert_end(record: MessageRecord) -> bool:
    kinds = NoticeKind.SOS_CANCEL, NoticeKind.SOS_CLOSE
    return isinstance(record.content, Notice) and record.content.kind in kinds


def _has_alert_end(entry: MessageEntry) -> bool:
    with suppress(MalformedPacketError):
        return _is_alert_end(parse_message_record(entry.plaintext))
    return False


def _create_contact(address: bytes, heard_at_s: float) -> ContactEntry:
    return ContactEntry(address, max(int(heard_at_s) // _CONTACT_RESOLUTION_S * _CONTACT_RESOLUTION_S, 0))


def _create_inbox_message(
    entry: MessageEntry, message_id: bytes, record: MessageRecord, clock_offset_s: float
) -> tuple[InboxMessage, WrittenOrder]:
    fields = record.content, record.created_at_s, entry.saved_at_s, record.is_emergency, record.is_point
    message = InboxMessage(
        0, message_id, entry.author, *fields, is_to_command=True, clock_offset_s=clock_offset_s
    )
    return message, WrittenOrder(record.get_order_key(), record.get_fix_order_key(), entry.is_prompt)


def _select_nearest_time_s(times_s: Sequence[float], written_at_s: float) -> float:
    return min(sorted(times_s), key=lambda time_s: abs(time_s - written_at_s))


def _create_events(messages: Sequence[_Message]) -> list[MessageEvent]:
    """Report only the last state of a message that has changed twice."""
    last_states = {(type(message), message.message_id): message for message in messages}
    return [
        MessageEvent(
            EventKind.SHOWN if isinstance(message, InboxMessage) else EventKind(message.status), message
        )
        for message in last_states.values()
    ]

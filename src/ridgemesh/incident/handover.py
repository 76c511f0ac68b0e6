"""A handheld gives `command` the messages that only a revoked coordinator has.

Nobody fetches the log of a revoked coordinator. Its senders therefore query each message that it has proven,
newest first, and send again those that `command` lacks. Their outbox rows do not change.
journal/bugs/19-112-revoked-coordinator-keeps-messages.md has the alternatives and the measurements.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.envelope import Label
from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.proof import compute_message_id, get_proof_reference, get_signed_bytes, parse_proof
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.incident.log import ALARM_AGE_S_MAX
from ridgemesh.incident.markers import is_marker_removed
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.fragments import AttemptPlanner
from ridgemesh.messaging.delivery.member_sender import MemberSender
from ridgemesh.messaging.delivery.records import (
    ID_PREFIX_BYTES,
    ROUND_COUNT,
    UNCHANGED_KEYS,
    EnvelopeHeader,
    FragmentStatusRecord,
    QueryRecord,
    encode_canonical_message,
    encode_record,
    parse_message_record,
)
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Marker,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
    is_position_report,
)
from ridgemesh.messaging.store.handover import (
    find_proven_message,
    list_command_signers,
    lower_cursor,
    read_cursor,
)
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies

# Peers that have this many consecutive messages, proven over this long, have also fetched the earlier ones.
_REPLICATED_COUNT, _REPLICATED_DURATION_S = 3, 600.0
_INTERVAL_S = 15.0  # The least between two messages.
_INTERVAL_PER_HANDHELD_S, _QUIET_INTERVAL_PER_HANDHELD_S = 8.0, 2.0
_QUIET_BUSY_SHARE = 0.08
_BACKOFF_EXPONENT_MAX = 5
_CONGESTION_LEVEL_MAX = 0.5


@dataclass(slots=True)
class _Scan:
    """The check of the routine positions, or of the other messages, that `signer` has proven."""

    signer: bytes
    is_position: bool
    revocation_count: int  # A further revocation starts a new scan, because it may remove the only copy.
    cursor: int = 0  # The rows below it are unchecked.
    replicated_times_s: list[float] = field(default_factory=list)  # Of the last consecutive such proofs.

    @property
    def resend_counter(self) -> str:
        """The name of the cursor of the oldest message that any scan of these rows has sent again."""
        return f"handover {self.signer.hex()} {self.is_position:d}"

    @property
    def counter(self) -> str:
        return f"{self.resend_counter} {self.revocation_count}"

    @property
    def replicated_until_s(self) -> float:
        """The time up to which the proofs of older rows need no check."""
        times_s = self.replicated_times_s
        if len(times_s) < _REPLICATED_COUNT or max(times_s) - min(times_s) < _REPLICATED_DURATION_S:
            return -math.inf
        return min(times_s)


@dataclass(slots=True)
class _Exchange:
    message: OutboxMessage
    salt: bytes
    sent_id: bytes  # It differs from the stored id if the row does not give the original record.
    planner: AttemptPlanner
    is_missing: bool = False  # A coordinator has reported that it lacks the message.
    is_send_due: bool = False
    is_query_last: bool = True
    prover: bytes | None = None  # Of a position that was sent again.
    attempt_count: int = 0  # Since the last progress.

    @property
    def expected_id(self) -> bytes:
        return self.sent_id if self.is_missing else self.message.message_id


class HandoverSender:
    """`repeat_alert_end(notice_id, recipient, now_s)` sends the end of this node's SOS, if it has ended."""

    def __init__(
        self,
        context: MessagingContext,
        members: MemberSender,
        repeat_alert_end: Callable[[bytes, bytes, float], None],
        now_s: float,
    ) -> None:
        self.timer_s = math.inf
        self._context = context
        self._members = members
        self._repeat_alert_end = repeat_alert_end
        self._revocation_count = 0
        self._scans: list[_Scan] = []
        self._exchange: _Exchange | None = None  # For the first of `_scans`.
        self._round_number = 0
        self._is_roster_new = False
        self.handle_roster_change(now_s)

    def handle_roster_change(self, now_s: float) -> None:
        # A coordinator's own messages to `command` are in its own log.
        self._is_roster_new = self._context.roster is not None and self._context.incident_log is None
        with suppress(StorageError):
            self._start_scans()
        if self.timer_s == math.inf and (self._scans or self._is_roster_new):
            self.timer_s = now_s + self._draw_delay_s()

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        context = self._context
        if context.has_stream_log:  # The gateways keep what a revoked coordinator has proven.
            self.timer_s = math.inf
            return
        self.timer_s = now_s + self._draw_delay_s()
        with suppress(StorageError):
            self._start_scans()
            if self._exchange is None or self._is_obsolete(self._exchange.message):
                self._exchange = None  # Its scan may end, and the next call may fail.
                self._exchange = self._start_exchange()
            if self._exchange is None or context.is_own_device_revoked():
                self.timer_s = math.inf
            elif self._can_send():
                self._send_attempt(self._exchange, now_s)

    def receive_status(self, sender: Member, status: FragmentStatusRecord, now_s: float) -> None:
        exchange = self._exchange
        if not exchange or sender.role is not Role.COORDINATOR:
            return
        if not exchange.expected_id.startswith(status.id_prefix):
            return
        if exchange.prover is None:
            if exchange.planner.apply_status(status) or not exchange.is_missing:
                exchange.attempt_count = 0
            exchange.is_missing = exchange.is_send_due = True
            self.timer_s = now_s
        elif exchange.is_query_last:  # A coordinator that proves a position and lacks it has archived it.
            self._end_exchange(exchange, sender.address == exchange.prover, now_s)

    def receive_proof(self, packet: Packet, now_s: float) -> None:
        """Only an Ed25519 proof counts. The query that follows any other gets one."""
        exchange = self._exchange
        if exchange is None or (signer := self._find_signer(packet, exchange.expected_id)) is None:
            return
        if exchange.is_query_last or not is_position_report(exchange.message):
            self._end_exchange(exchange, not exchange.is_missing, now_s)
        else:
            exchange.prover, exchange.is_send_due = signer.address, False
            exchange.attempt_count, self.timer_s = 0, now_s

    def _find_signer(self, packet: Packet, message_id: bytes) -> Member | None:
        with suppress(MalformedPacketError):
            reference, signature = parse_proof(packet.payload)
            if reference == get_proof_reference(message_id):
                for member in self._context.list_other_coordinators():
                    if verify_signature(member.public_key, signature, get_signed_bytes(message_id)):
                        return member
        return None

    def _start_scans(self) -> None:
        context = self._context
        if self._is_roster_new and (
            signers := list(filter(context.is_revoked, list_command_signers(context.store)))
        ):
            coordinators = (member for member in context.roster or () if member.role is Role.COORDINATOR)
            count = sum(context.is_revoked(member.address) for member in coordinators)
            if count != self._revocation_count:
                scans = [_Scan(key, is_position, count) for is_position in (False, True) for key in signers]
                for scan in scans:
                    scan.cursor = read_cursor(context.store, scan.counter)
                self._scans = [scan for scan in scans if scan.cursor]
                self._revocation_count, self._exchange = count, None
        self._is_roster_new = False

    def _start_exchange(self) -> _Exchange | None:
        while self._scans:
            scan = self._scans[0]
            message = find_proven_message(
                self._context.store, scan.signer, scan.is_position, scan.cursor, scan.replicated_until_s
            )
            if message is None:
                self._save_cursor(self._scans.pop(0), 0)
                continue
            if not self._is_obsolete(message):
                with suppress(MalformedPacketError):  # The warning of a recovery has made its text too long.
                    return self._create_exchange(message)
            scan.cursor = message.row_id  # Not saved, because a long history would take a commit a row.
        return None

    def _is_too_old(self, message: OutboxMessage) -> bool:
        """A recipient dates alarms, markers and timeline events by their reception."""
        age_s = self._context.clock.estimate_age_s(message.created_at_s, message.clock_offset_s)
        return age_s > ALARM_AGE_S_MAX

    def _is_obsolete(self, message: OutboxMessage) -> bool:
        store, own_address = self._context.store, self._context.identity.address
        is_removed = isinstance(message.content, Marker) and is_marker_removed(store, own_address, message)
        return is_removed or self._is_too_old(message)

    def _create_exchange(self, message: OutboxMessage) -> _Exchange:
        records, keys = self._members.records, self._members.command_keys
        plaintext = encode_record(records.restore_record(message))
        canonical_message = encode_canonical_message(parse_message_record(plaintext))
        key = keys.get_send_key()
        salt = message.command_salt or keys.find_salt(message, canonical_message) or key.salt
        sent_id = compute_message_id(key.replace_salt(salt), canonical_message)
        planner = AttemptPlanner(sent_id[:ID_PREFIX_BYTES], plaintext, False, self._round_number)
        return _Exchange(message, salt, sent_id, planner)

    def _can_send(self) -> bool:
        """Pending messages go first, and so does the traffic of other nodes."""
        context = self._context
        return (
            context.network.has_uplink  # Unlike `can_reach`, it solicits no beacon.
            and context.network.congestion_level <= _CONGESTION_LEVEL_MAX
            and bool(context.list_other_coordinators())
            and not context.store.has_pending_message(COMMAND_RECIPIENT, math.inf)
        )

    def _send_attempt(self, exchange: _Exchange, now_s: float) -> None:
        context, content = self._context, exchange.message.content
        is_alert = isinstance(content, Notice) and content.kind is NoticeKind.SOS
        if exchange.is_missing and is_alert and not self._has_untrusted_closure(exchange.message):
            self._repeat_alert_end(get_notice(exchange.message).notice_id, COMMAND_RECIPIENT, now_s)
        self._round_number = (self._round_number + 1) % ROUND_COUNT
        if exchange.is_send_due:
            records = exchange.planner.create_records(requests_ed25519=True)
        else:
            records = [encode_record(QueryRecord(exchange.expected_id[:ID_PREFIX_BYTES], self._round_number))]
        salt = exchange.salt if exchange.is_missing else b""  # A query can complete a reassembly.
        header = EnvelopeHeader(salt=salt, order_keys=UNCHANGED_KEYS).encode()
        for record in records:
            envelope = self._members.command_keys.get_send_key().encrypt_envelope(
                header + record, Label.DELAYED
            )
            context.offer_packet(
                Packet(PacketKind.MESSAGE, context.short_address, COMMAND_ADDRESS, envelope), now_s
            )
        # A new message may get a proof that does not count, so its query follows before the timeout.
        timeout_s = context.network.get_retry_timeout_s(COMMAND_ADDRESS) / (2 if exchange.is_send_due else 1)
        timeout_s = max(_INTERVAL_S, timeout_s) * 2 ** min(exchange.attempt_count // 2, _BACKOFF_EXPONENT_MAX)
        self.timer_s = now_s + timeout_s * context.random.uniform(1, 1.5)
        exchange.is_query_last, exchange.is_send_due = not exchange.is_send_due, False
        exchange.attempt_count += 1

    def _has_untrusted_closure(self, alert: OutboxMessage) -> bool:
        """A thief may have closed the SOS, so a person must see it. An acknowledgement gets its end."""
        context, notice_id = self._context, get_notice(alert).notice_id
        kinds = NoticeKind.SOS_CLOSE, NoticeKind.SOS_CANCEL
        closures = (end for kind in kinds for end in list_received_copies(context.store, kind, notice_id))
        return any(
            context.is_revoked(context.get_author(closure)) for closure in closures
        ) and not list_sent_copies(context.store, NoticeKind.SOS_CANCEL, notice_id)

    def _end_exchange(self, exchange: _Exchange, is_replicated: bool, now_s: float) -> None:
        store, scan, message = self._context.store, self._scans[0], exchange.message
        with suppress(StorageError):
            if not is_replicated:
                scan.replicated_times_s.clear()
                lower_cursor(store, scan.resend_counter, message.row_id)
            # Repetitions, gateways and earlier scans supply messages without a fetch of the log.
            elif not isinstance(message.content, Notice) and message.row_id < read_cursor(
                store, scan.resend_counter
            ):
                scan.replicated_times_s.append(message.proven_at_s or 0)
        self._save_cursor(scan, message.row_id)
        self._exchange, self.timer_s = None, now_s + self._draw_delay_s()

    def _save_cursor(self, scan: _Scan, row_id: int) -> None:
        scan.cursor = row_id
        with suppress(StorageError):  # The next start then repeats some queries.
            lower_cursor(self._context.store, scan.counter, row_id)

    def _draw_delay_s(self) -> float:
        """Return the delay before the next message. Every handheld of the roster may be sending too."""
        context = self._context
        count = len(context.roster.list_short_addresses(Role.HANDHELD)) if context.roster else 0
        is_quiet = context.network.busy_share < _QUIET_BUSY_SHARE
        interval_s = count * (_QUIET_INTERVAL_PER_HANDHELD_S if is_quiet else _INTERVAL_PER_HANDHELD_S)
        return max(_INTERVAL_S, interval_s) * context.random.uniform(0.5, 1.5)

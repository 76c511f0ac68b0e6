"""An endpoint's messaging interface: submission, and the dispatch of received packets."""

import math
from collections.abc import Iterator, Sequence, Set
from contextlib import contextmanager
from functools import partial
from typing import Any

from ridgemesh.core.errors import InputError, MalformedPacketError, StorageError
from ridgemesh.core.payloads import Payload
from ridgemesh.core.radio_packet import CUSTODY_KINDS, Packet, PacketKind
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.custody.coordinator import CoordinatorCustody
from ridgemesh.custody.expiry import suspend_expiries
from ridgemesh.messaging.clock import CHECKPOINT_INTERVAL_S, CLOCK_STEP_MIN_S
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.abbreviations import REJECTION
from ridgemesh.messaging.delivery.broadcasts import Broadcaster
from ridgemesh.messaging.delivery.bundling import Bundler
from ridgemesh.messaging.delivery.command_keys import MISSING_KEY_WARNING
from ridgemesh.messaging.delivery.fanout import NoticeFanout
from ridgemesh.messaging.delivery.flows import Transfer
from ridgemesh.messaging.delivery.member_receiver import MemberReceiver
from ridgemesh.messaging.delivery.member_sender import MemberSender
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.delivery.presence import PRESENCE_PREFIX, PresenceQuerier
from ridgemesh.messaging.delivery.records import (
    CREATED_AT_S_MAX,
    FragmentStatusRecord,
    MessageRecord,
    OrderStatusRecord,
)
from ridgemesh.messaging.delivery.replies import ReplyQueue
from ridgemesh.messaging.delivery.track_sender import TrackSender
from ridgemesh.messaging.lxmf.outsiders import LxmfEndpoint
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    DEFAULT_EXPIRY_S,
    EXPIRY_S_MAX,
    TEXT_BYTES_MAX,
    Content,
    EventKind,
    Location,
    Marker,
    MessageEvent,
    Notice,
    NoticeKind,
    OutboxMessage,
    PendingReason,
    RequestKey,
    TypedPayload,
    get_request_hash,
)
from ridgemesh.messaging.sharing import is_message_shared
from ridgemesh.messaging.store.messages import LOST_MESSAGE_COUNTER, RECOVERY_COUNTER, EncodedMessage
from ridgemesh.messaging.store.quota import QuotaError

IDEMPOTENCY_KEY_BYTES_MAX = 256

_LOGGED_KINDS = NoticeKind.MARKER_REMOVAL, NoticeKind.SOS_OPEN, NoticeKind.SOS_CANCEL


class Messenger:
    """Construction resumes every pending message in the store. Attempts start from `handle_timer`."""

    def __init__(self, context: MessagingContext, now_s: float) -> None:
        self.store = context.store
        self.context = context
        self._outbox = Outbox(context, now_s)
        self._replies = ReplyQueue(context)
        self._members = MemberSender(context, self._outbox)
        self._receiver = MemberReceiver(
            context,
            self._outbox,
            self._members.command_keys,
            self._handle_received_notice,
            self._handle_repetition,
        )
        self.bundler = Bundler(
            context,
            self._outbox,
            self._members,
            self._receiver,
            self.receive_member_packet,
            self.count_errors,
        )
        # A handheld's custody needs its radio and its flash, and belongs to its node.
        self.custody = (
            CoordinatorCustody(context.short_address, context.roster, self.bundler, context.offer_packet)
            if context.roster and not context.profile.is_radio
            else None
        )
        self._outsiders = LxmfEndpoint(context, self._outbox, self._replies, now_s)
        self.broadcasts = Broadcaster(
            context, self._outbox, self._handle_received_notice, self._handle_repetition
        )
        self.fanout = NoticeFanout(context, self._outbox, self._members, self.broadcasts, now_s)
        self._presence = PresenceQuerier(context, self._outbox, self.broadcasts.send_presence_query)
        self.tracks = TrackSender(context, self._members, self.send_message, now_s)
        self._clock = context.clock
        self._clock_offset_s = math.inf  # The clock may have been set while the node was stopped.
        self._checkpoint_timer_s = now_s + CHECKPOINT_INTERVAL_S if context.host else math.inf
        self._damage_counts = {
            name: self.store.get_counter(name) for name in (RECOVERY_COUNTER, LOST_MESSAGE_COUNTER)
        }
        # The rejections by coordinators that arrived while `_has_active_emergency()` was true.
        self.emergency_rejection_count = 0
        self.rejected_count = 0
        self._refused_count = 0
        self._storage_error_count = 0
        self._last_storage_error: str | None = None
        for message, is_lxmf, plaintext in self.store.list_pending_messages(context.incident_log is None):
            transfer = self._create_transfer(message, is_lxmf, plaintext)
            self._outbox.add_message(message, transfer, context.measure_lifetime_s(message), now_s)

    def send_message(
        self,
        recipient: bytes,
        content: Content,
        now_s: float,
        *,
        expiry_s: float = DEFAULT_EXPIRY_S,
        is_emergency: bool = False,
        is_direct: bool = False,
        idempotency_key: str | None = None,
        fix_time_s: float | None = None,
        is_fix_current: bool = False,
        fix_age_s: float | None = None,
        is_point: bool = False,
        is_private: bool | None = None,
        original: OutboxMessage | None = None,
    ) -> OutboxMessage:
        """Save a message for the 16-byte address `recipient` and return it after the commit.

        `is_direct` sends an LXMF message over a link; the member envelope ignores it.
        A call that repeats `idempotency_key` returns the first call's message in its current state.
        A location's `fix_time_s`, in Unix time, replaces the creation time that the recipient sees.
        `is_fix_current` states that the fix is of this moment, even if this node's clock disagrees.
        `fix_age_s` states another age in the same way.
        `is_point` marks a location as a point of interest, and not this device's position.
        `is_private` decides whether a coordinator's message to a member stays out of the incident log.
        A resend names its `original`, whose time and order a member then sees.
        Raises `InputError` for an invalid argument, and `StorageError` if the message was not saved.
        """
        self._check_membership()
        is_local = self._is_delivered_by_log(recipient, content) or self._is_resend_to_self(
            recipient, original
        )
        is_lxmf = not is_local and self._validate_recipient(recipient)
        if is_lxmf and isinstance(content, Marker):
            content = _describe_point(content.location, content.kind.capitalize(), content.text)
        if is_lxmf and isinstance(content, TypedPayload):
            raise InputError(f"recipient {recipient.hex()} is an outsider, and can get no typed payload")
        if isinstance(content, str | Marker):
            _validate_text("text", content if isinstance(content, str) else content.text, TEXT_BYTES_MAX)
        _validate_options(expiry_s, idempotency_key)
        _validate_fix_time(content, fix_time_s)
        if is_lxmf and is_point and isinstance(content, Location):
            # LXMF telemetry always means the sender's own position.
            content, is_point = _describe_point(content), False
        position, fix_age_s = None, 0 if is_fix_current else fix_age_s
        if isinstance(content, Location) and not is_point:
            if is_fix_current and fix_time_s is not None:
                self._clock.record_gps_time(fix_time_s, is_trusted=False)
            records = self._members.records
            position = records.create_position_report(content, is_emergency, fix_time_s, fix_age_s)
        if is_lxmf:
            encoded = self._encode_lxmf_message(recipient, content, is_direct, fix_time_s, position)
        else:
            record = position or self._create_record(content, is_emergency, original)
            record, (message_id,) = self._members.assign_message_ids([recipient], record)
            encoded = self._members.encode_message(message_id, record, [recipient])
        encoded = encoded._replace(
            is_point=is_point,
            clock_offset_s=self._clock.get_offset_s(),
            request_hash=get_request_hash(idempotency_key),
        )
        if previous := self._find_previous_message(idempotency_key, recipient, encoded.content, is_emergency):
            return previous
        encoded = encoded._replace(is_shared=is_message_shared(self.context, recipient, encoded, is_private))
        if fix_age_s is None:
            fix_age_s = encoded.created_at_s - fix_time_s if fix_time_s else 0
        return self._submit_message(
            encoded, recipient, expiry_s, is_emergency, idempotency_key, max(0, round(fix_age_s)), now_s
        )

    def send_notice(
        self,
        recipients: Sequence[bytes],
        notice: Notice,
        now_s: float,
        expiry_s: float,
        is_emergency: bool,
        idempotency_key: str | None = None,
        original: OutboxMessage | None = None,
        is_shared: bool = False,
    ) -> list[OutboxMessage]:
        """Save one message for each of the distinct `recipients`, in one commit. See `send_message`.

        With `is_shared`, a coordinator sends the notice as `command`.
        """
        if notice.kind is not NoticeKind.SOS_CANCEL:
            self._check_membership()
        _validate_text("text", notice.text, TEXT_BYTES_MAX)
        _validate_options(expiry_s, idempotency_key)
        if not recipients:
            return []
        for recipient in recipients:
            # A member that was revoked during an SOS must not block its acknowledgement or cancellation.
            is_exempt = self.context.is_revoked(recipient) or self._can_await_coordinator(recipient, notice)
            is_exempt |= self._is_resend_to_self(recipient, original)
            if not is_exempt and self._validate_recipient(recipient):
                raise InputError(
                    f"recipient {recipient.hex()} is outside the roster and can get only messages"
                )
        record = self._create_record(notice, is_emergency, original)
        is_shared &= self.context.incident_log is not None
        messages = self.fanout.send_notice(recipients, record, expiry_s, idempotency_key, now_s, is_shared)
        self._handle_sent_notice(notice, now_s)
        return messages

    def start_group_notice(
        self,
        members: Sequence[Member],
        notice: Notice,
        now_s: float,
        expiry_s: float,
        idempotency_key: str | None,
    ) -> None:
        """Save `notice` for the whole group `members`. `fanout` creates the entries after the first batch."""
        self._check_membership()
        _validate_text("text", notice.text, TEXT_BYTES_MAX)
        _validate_options(expiry_s, idempotency_key)
        record = self._members.records.create_record(notice, False)
        self.fanout.start_group_notice(members, record, expiry_s, idempotency_key, now_s)

    def find_repeated_message(self, idempotency_key: RequestKey) -> OutboxMessage | None:
        """Return the message that the same request created, or raise `InputError` if another request did.

        A message from before schema 6 has no hash, so its submission compares the content instead.
        """
        _validate_options(DEFAULT_EXPIRY_S, idempotency_key)
        previous = self.store.find_by_idempotency_key(idempotency_key)
        if previous is None or previous.request_hash is None:
            return None
        if previous.request_hash != idempotency_key.request_hash:
            raise InputError(f"{idempotency_key=} was already used for a different message")
        return previous

    def get_pending_reason(self, message_id: bytes) -> PendingReason | None:
        """Return why the message is still pending, or None if it is not."""
        return self._outbox.get_pending_reason(message_id)

    def is_emergency_awaiting_uplink(self) -> bool:
        return not self.context.network.has_uplink and self._has_active_emergency()

    def is_emergency_awaiting_coordinator(self) -> bool:
        """Return whether an emergency is pending or open while the roster has no coordinator."""
        return self._has_active_emergency() and self._members.find_destination(COMMAND_RECIPIENT) is None

    def receive_member_packet(self, packet: Packet, now_s: float) -> None:
        """Handle a MESSAGE, PROOF or GROUP packet, or at a coordinator one of `CUSTODY_KINDS`."""
        with self.count_errors():
            if self.context.roster is not None:
                suspend_expiries(packet, self.context.roster)
            if self.custody and packet.kind in CUSTODY_KINDS:
                self.custody.receive_packet(packet, now_s)
            elif packet.kind == PacketKind.PROOF:
                self._members.receive_proof(packet, now_s)
            elif packet.kind == PacketKind.GROUP:
                self.broadcasts.receive_broadcast(packet.payload, now_s)
            else:
                self._receive_envelope(packet, now_s)

    def receive_payload(self, payload: Payload, now_s: float) -> None:
        """Handle LXMF traffic or a gateway's answer. Other payload types are ignored."""
        with self.count_errors():
            self._outsiders.receive_payload(payload, now_s)
        self._outbox.resume_key_lookups(now_s)

    def resend_pending(
        self, address: bytes, now_s: float, current_packets: Set[Packet] = frozenset()
    ) -> None:
        """Retry the messages to `address` at once, because a new path to it is known.

        The attempts with one of `current_packets` take that path already.
        """
        self._outbox.release_group_copies(address, now_s)
        self._outbox.restart_attempts(address, now_s, current_packets)

    def handle_route_change(self, now_s: float) -> None:
        self._outsiders.handle_route_change(now_s)

    @property
    def needs_attachments(self) -> bool:
        return self._outbox.needs_attachments

    def record_attachment(self, address: bytes, now_s: float) -> None:
        self._outbox.record_attachment(address, now_s)

    def confirm_clock(self, gps_time_s: float, now_s: float) -> None:
        self._clock.record_gps_time(gps_time_s)
        self._outbox.confirm_clock(gps_time_s, now_s)

    def record_mesh_time(self, timebase_id: bytes, mesh_time_s: float, now_s: float) -> None:
        if self._clock.record_mesh_time(timebase_id, mesh_time_s):
            self._outbox.count_downtime(now_s)

    def record_hop_count(self, address: bytes, hop_count: int) -> None:
        self._outsiders.keys.record_hop_count(address, hop_count)

    def is_key_requested(self, address: bytes) -> bool:
        return self._outsiders.keys.is_requested(address)

    def take_events(self) -> list[MessageEvent]:
        """Return the messages shown and the outcomes reached since the previous call, oldest first."""
        events = self.context.events.copy()
        self.context.events.clear()
        return events

    def get_timer(self) -> float:
        return min(
            self._outbox.get_timer(),
            self._outsiders.get_timer(),
            self.broadcasts.timer_s,
            self.fanout.timer_s,
            self._presence.timer_s,
            self.tracks.timer_s,
            self._receiver.timer_s,
            self._checkpoint_timer_s,
            self._replies.timer_s,
            self.custody.timer_s if self.custody else math.inf,
        )

    def handle_timer(self, now_s: float) -> None:
        self._replies.handle_timer(now_s)
        if self.context.host and abs(self._clock.get_offset_s() - self._clock_offset_s) > CLOCK_STEP_MIN_S:
            self._clock_offset_s = self._clock.get_offset_s()
            self._outbox.record_clock_step()
        if now_s >= self._checkpoint_timer_s:
            self._clock.save_checkpoint()
            self._checkpoint_timer_s = now_s + CHECKPOINT_INTERVAL_S
        self._handle_delivery_timers(now_s)

    @property
    def is_command_key_missing(self) -> bool:
        return self._members.command_keys.is_key_missing

    def list_warnings(self) -> list[str]:
        return [MISSING_KEY_WARNING] if self.is_command_key_missing else []

    def get_status(self, now_s: float) -> dict[str, Any]:
        return self._outbox.get_status(now_s) | {
            "warnings": self.list_warnings(),
            **({"reached_through_handhelds": self.custody.describe_reaches(now_s)} if self.custody else {}),
            "rejected_packets": self.rejected_count,
            "refused_outsider_messages": self._refused_count,
            **self._damage_counts,
            "storage_errors": self._storage_error_count,
            "last_storage_error": self._last_storage_error,
        }

    def _receive_envelope(self, packet: Packet, now_s: float) -> None:
        sender, record, reply = self._receiver.receive_envelope(packet, now_s)
        if self.custody and record:
            self.custody.record_mentions([packet.source], now_s)
        if reply:
            self._replies.send_reply(reply, now_s)
        if record is None:
            self.rejected_count += 1
        elif isinstance(record, FragmentStatusRecord):
            if record.id_prefix.startswith(PRESENCE_PREFIX):
                self._outbox.end_backoff(sender.address, now_s)
            if record == REJECTION and sender.role is Role.COORDINATOR:
                self.emergency_rejection_count += self._has_active_emergency()
            self._members.receive_fragment_status(sender, record, now_s)
            self._handle_fragment_status(sender, record, now_s)
        elif isinstance(record, OrderStatusRecord):
            self._members.receive_order_status(sender, record, now_s)

    def _handle_delivery_timers(self, now_s: float) -> None:
        for proof in self.broadcasts.handle_timer(now_s):
            self._replies.send_reply(proof, now_s)
        if now_s >= self._receiver.timer_s:
            with self.count_errors():
                for reply in self._receiver.take_deferred_replies(now_s):
                    self._replies.send_reply(reply, now_s)
        self.fanout.handle_timer(now_s)
        self.tracks.handle_timer(now_s)
        self._outsiders.handle_timer(now_s)
        self._outbox.handle_timer(now_s)
        self._presence.handle_timer(now_s)
        if self.custody:
            self.custody.handle_timer(now_s)

    def _has_active_emergency(self) -> bool:
        """Return whether an emergency still needs a coordinator. A subclass may extend it."""
        return self._outbox.has_pending_emergency(COMMAND_RECIPIENT)

    def _handle_sent_notice(self, notice: Notice, now_s: float) -> None:
        """Called after the commit of `send_notice`. A subclass may override it."""

    def _handle_repetition(self, notice: Notice, now_s: float) -> None:
        """Called after the commit of a `notice` that its sender repeats outside its outbox."""

    def _handle_received_notice(self, notice: Notice, now_s: float) -> None:
        """Called for each received notice, even a duplicate. A subclass may override it."""

    def _handle_fragment_status(self, sender: Member, status: FragmentStatusRecord, now_s: float) -> None:
        """Called for each authenticated `status`. A subclass may override it."""

    def _is_delivered_by_log(self, recipient: bytes, content: Content) -> bool:
        """A coordinator's change of a marker or an SOS is delivered to `command` by its own log."""
        is_update = isinstance(content, Notice) and content.kind in _LOGGED_KINDS
        is_logged = recipient == COMMAND_RECIPIENT and self.context.incident_log is not None
        return is_logged and (is_update or isinstance(content, Marker))

    def _is_resend_to_self(self, recipient: bytes, original: OutboxMessage | None) -> bool:
        """The shared outbox delivers another coordinator's order to this one without the network."""
        return original is not None and original.is_shared and recipient == self.context.identity.address

    def _can_await_coordinator(self, recipient: bytes, notice: Notice) -> bool:
        """An SOS that cannot reach `command` yet still alerts those nearby, and its named recipients."""
        can_alert = self.context.profile.is_radio or bool(self.context.list_other_coordinators())
        is_alert = notice.kind is NoticeKind.SOS and can_alert
        return recipient == COMMAND_RECIPIENT and (is_alert or notice.kind is NoticeKind.SOS_CANCEL)

    def _create_record(
        self, content: Content, is_emergency: bool, original: OutboxMessage | None
    ) -> MessageRecord:
        records = self._members.records
        if original:
            return records.repeat_record(original)._replace(is_emergency=is_emergency)
        return records.create_record(content, is_emergency)

    def _encode_lxmf_message(
        self,
        recipient: bytes,
        content: Content,
        is_direct: bool,
        fix_time_s: float | None,
        position: MessageRecord | None,
    ) -> EncodedMessage:
        """A `position` for an outsider is this device's newest fix for an SOS too, so its order is kept."""
        encoded = self._outsiders.encode_message(recipient, content, is_direct, fix_time_s)
        if position is None:
            return encoded
        return encoded._replace(written_at_s=position.created_at_s, fix_order_key=position.get_order_key())

    def _find_previous_message(
        self, idempotency_key: str | None, recipient: bytes, content: Content, is_emergency: bool
    ) -> OutboxMessage | None:
        """Return the message with `idempotency_key`, or raise `InputError` if its other fields differ."""
        if idempotency_key is None or not (previous := self.store.find_by_idempotency_key(idempotency_key)):
            return None
        if (previous.recipient, previous.content, previous.is_emergency) != (
            recipient,
            content,
            is_emergency,
        ):
            raise InputError(f"{idempotency_key=} was already used for a different message")
        return previous

    def _submit_message(
        self,
        encoded: EncodedMessage,
        recipient: bytes,
        expiry_s: float,
        is_emergency: bool,
        idempotency_key: str | None,
        fix_age_s: int,
        now_s: float,
    ) -> OutboxMessage:
        """Commit the outbox row with its log entry, and schedule the attempts."""
        expires_at_s = encoded.created_at_s + expiry_s
        with self.store.open_transaction():
            message = self.store.add_outbox_message(
                encoded, recipient, expires_at_s, is_emergency, idempotency_key, fix_age_s
            )
            if message.is_shared and self.context.incident_log:
                self.context.incident_log.append_submission([message], encoded.plaintext)
                if self._is_delivered_by_log(recipient, message.content):
                    proof = self._members.sign_own_proof(message.message_id)
                    message = self.store.save_proof(message.message_id, proof, self.context.get_utc_s())
                    self.context.incident_log.append_outcome(message)
        if message.proof:
            self.store.call_after_commit(
                partial(self.context.emit_event, MessageEvent(EventKind.DELIVERED, message))
            )
            return message
        transfer = self._create_transfer(message, encoded.is_lxmf, encoded.plaintext)
        self._outbox.add_message(message, transfer, expiry_s, now_s)
        return message

    def _create_transfer(self, message: OutboxMessage, is_lxmf: bool, plaintext: bytes) -> Transfer:
        return (self._outsiders if is_lxmf else self._members).create_transfer(message, plaintext)

    def _check_membership(self) -> None:
        if self.context.is_own_device_revoked():
            raise InputError(
                "this device is revoked, so nobody would receive the message; use another device"
            )

    def _validate_recipient(self, recipient: bytes) -> bool:
        """Return whether `recipient` requires LXMF, or raise `InputError` if it cannot be written to."""
        if len(recipient) != ADDRESS_BYTES:
            raise InputError(f"recipient address has {len(recipient)} bytes, expected {ADDRESS_BYTES}")
        if recipient == self.context.identity.address:
            raise InputError(f"recipient {recipient.hex()} is this node's own address")
        if recipient == COMMAND_RECIPIENT:
            if not self.context.list_other_coordinators():
                raise InputError(
                    "the roster has no other coordinator to answer for command; name a recipient"
                )
            if self.is_command_key_missing:
                raise InputError(MISSING_KEY_WARNING)
            return False
        member = self.context.find_member(recipient)
        if member and member.role not in MEMBER_ENDPOINT_ROLES:
            raise InputError(
                f"recipient {member.call_sign!r} is a {member.role.name.lower()} and has no inbox"
            )
        if member is None and self.context.is_revoked(recipient):
            raise InputError(f"recipient {recipient.hex()} is revoked, or is a guest that has expired")
        return member is None

    @contextmanager
    def count_errors(self) -> Iterator[None]:
        """Drop a packet that is invalid or cannot be saved. It gets no proof, so its sender retries."""
        try:
            yield
        except MalformedPacketError:
            self.rejected_count += 1
        except QuotaError:
            self._refused_count += 1
        except StorageError as error:
            self._storage_error_count += 1
            self._last_storage_error = str(error)


def _describe_point(point: Location, label: str = "Point of interest", note: str = "") -> str:
    return f"{label}: {point.format_text()}\n{note}".rstrip()


def _validate_options(expiry_s: float, idempotency_key: str | None) -> None:
    if not 0 < expiry_s <= EXPIRY_S_MAX:
        raise InputError(f"{expiry_s=} must be above 0 and at most {EXPIRY_S_MAX}")
    if idempotency_key is not None:
        _validate_text("idempotency_key", idempotency_key, IDEMPOTENCY_KEY_BYTES_MAX)


def _validate_fix_time(content: Content, fix_time_s: float | None) -> None:
    if fix_time_s is not None and not (isinstance(content, Location) and 0 < fix_time_s < CREATED_AT_S_MAX):
        raise InputError(f"{fix_time_s=} requires a location, and must be between 0 and {CREATED_AT_S_MAX}")


def _validate_text(name: str, text: str, size_bytes_max: int) -> None:
    try:
        size_bytes = len(text.encode())
    except UnicodeEncodeError as error:
        raise InputError(f"{name} has an unpaired surrogate at index {error.start}") from error
    if size_bytes > size_bytes_max:
        raise InputError(f"{name} has {size_bytes} bytes, exceeding the limit of {size_bytes_max}")

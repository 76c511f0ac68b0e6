"""A handheld resends to `command` each proven message that may be on a single disk.

That is a message with a single-copy proof, or a recent SOS or cancellation whose signer has been revoked. A
proof of a second copy replaces the stored proof, so the outbox row is the only state.
"""

import math
from contextlib import suppress
from dataclasses import dataclass

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.envelope import Label
from ridgemesh.crypto.proof import SINGLE_COPY_DOMAIN, compute_message_id, get_proof_reference, parse_proof
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.incident.log import ALARM_AGE_S_MAX
from ridgemesh.incident.markers import is_marker_removed
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.fragments import AttemptPlanner
from ridgemesh.messaging.delivery.member_sender import MemberSender
from ridgemesh.messaging.delivery.proof_matching import verify_proof
from ridgemesh.messaging.delivery.records import (
    ID_PREFIX_BYTES,
    ROUND_COUNT,
    UNCHANGED_KEYS,
    EnvelopeHeader,
    FragmentStatusRecord,
    encode_canonical_message,
    encode_record,
    parse_message_record,
)
from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, Marker, OutboxMessage
from ridgemesh.messaging.store.retention import find_retained_message, list_alert_signers

_INTERVAL_S = 15.0  # The minimum interval between two attempts.
_INTERVAL_PER_HANDHELD_S, _QUIET_INTERVAL_PER_HANDHELD_S = 8.0, 2.0
_QUIET_BUSY_SHARE = 0.08
_BACKOFF_INTERVAL_S_MAX = 480.0  # With a large roster, the initial interval already exceeds this.
_CONGESTION_LEVEL_MAX = 0.5


@dataclass(slots=True)
class _Offer:
    message: OutboxMessage
    salt: bytes
    sent_id: bytes  # It differs from the stored id if the row does not give the original record.
    planner: AttemptPlanner


def has_single_copy(message: InboxMessage | OutboxMessage) -> bool:
    return isinstance(message, OutboxMessage) and (message.signed_bytes or b"").startswith(SINGLE_COPY_DOMAIN)


class RetainedSender:
    """Resends one message at a time, newest first, and wraps around after the oldest."""

    def __init__(self, context: MessagingContext, members: MemberSender, now_s: float) -> None:
        self.timer_s = math.inf
        self._context, self._members = context, members
        self._offer: _Offer | None = None
        self._row_id = math.inf  # The row of the last message resent.
        self._attempt_count = 0  # Since the last progress.
        self.schedule_check(now_s)

    def schedule_check(self, now_s: float) -> None:
        """Call it after each roster change and single-copy proof. It has no effect at a coordinator."""
        if self._context.roster and self._context.incident_log is None and self.timer_s == math.inf:
            self._attempt_count, self.timer_s = 0, now_s

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.timer_s, offer = now_s + _INTERVAL_S, self._offer
        with suppress(StorageError):
            self._offer = offer or self._create_offer(self._row_id) or self._create_offer(math.inf)
            if self._offer is None or self._context.is_own_device_revoked():
                self.timer_s = math.inf
            elif offer and self._can_send():
                self._send_attempt(offer, now_s)
            else:
                self.timer_s = now_s + self._draw_delay_s()

    def receive_status(self, sender: Member, status: FragmentStatusRecord, now_s: float) -> None:
        offer = self._offer
        is_answer = offer and sender.role is Role.COORDINATOR and offer.sent_id.startswith(status.id_prefix)
        if (
            offer
            and is_answer
            and offer.planner.is_status_current(status)
            and offer.planner.apply_status(status)
        ):
            self._attempt_count, self.timer_s = 0, now_s

    def receive_proof(self, packet: Packet, now_s: float) -> None:
        """Accept only an Ed25519 proof, which every attempt requests."""
        context, offer = self._context, self._offer
        if offer is None:
            return
        with suppress(MalformedPacketError, StorageError):
            reference, signature = parse_proof(packet.payload)
            signers = (
                context.list_other_coordinators() if reference == get_proof_reference(offer.sent_id) else []
            )
            if proof := verify_proof(signers, signature, offer.sent_id, True):
                message, self._offer, self._row_id = offer.message, None, offer.message.row_id
                if proof != message.proof:
                    with context.store.open_transaction():
                        context.store.save_proof(message.message_id, proof, message.proven_at_s or 0)
                    self._attempt_count = 0
                self.timer_s = now_s

    def _create_offer(self, before_row_id: float) -> _Offer | None:
        context, records, keys = self._context, self._members.records, self._members.command_keys
        revoked_signers = list(filter(context.is_revoked, list_alert_signers(context.store)))
        oldest_s = context.clock.get_steady_s() - ALARM_AGE_S_MAX
        while message := find_retained_message(context.store, before_row_id, revoked_signers, oldest_s):
            before_row_id, own_address = message.row_id, context.identity.address
            if isinstance(message.content, Marker) and is_marker_removed(context.store, own_address, message):
                continue
            with suppress(MalformedPacketError):  # The warning of a recovery has made its text too long.
                plaintext = encode_record(records.restore_record(message))
                canonical_message = encode_canonical_message(parse_message_record(plaintext))
                key = keys.get_send_key()
                salt = message.command_salt or keys.find_salt(message, canonical_message) or key.salt
                sent_id = compute_message_id(key.replace_salt(salt), canonical_message)
                round_number = context.random.randrange(ROUND_COUNT)
                planner = AttemptPlanner(sent_id[:ID_PREFIX_BYTES], plaintext, False, round_number)
                return _Offer(message, salt, sent_id, planner)
        return None

    def _can_send(self) -> bool:
        """Pending messages go first, and so does the traffic of other nodes."""
        context = self._context
        return (
            context.network.has_uplink  # Unlike `can_reach`, it solicits no beacon.
            and context.network.congestion_level <= _CONGESTION_LEVEL_MAX
            and bool(context.list_other_coordinators())
            and not context.store.has_pending_message(COMMAND_RECIPIENT, math.inf)
        )

    def _send_attempt(self, offer: _Offer, now_s: float) -> None:
        context, key = self._context, self._members.command_keys.get_send_key()
        salt = b"" if offer.salt == key.salt else offer.salt
        header = EnvelopeHeader(salt=salt, order_keys=UNCHANGED_KEYS).encode()
        for record in offer.planner.create_records(requests_ed25519=True):
            envelope = key.encrypt_envelope(header + record, Label.DELAYED)
            context.offer_packet(
                Packet(PacketKind.MESSAGE, context.short_address, COMMAND_ADDRESS, envelope), now_s
            )
        self._attempt_count += 1
        self.timer_s = now_s + max(self._draw_delay_s(), context.network.get_retry_timeout_s(COMMAND_ADDRESS))

    def _draw_delay_s(self) -> float:
        """Return the delay before the next attempt. It scales with the handheld count, as all may resend."""
        context = self._context
        count = len(context.roster.list_short_addresses(Role.HANDHELD)) if context.roster else 0
        is_quiet = context.network.busy_share < _QUIET_BUSY_SHARE
        interval_s = count * (_QUIET_INTERVAL_PER_HANDHELD_S if is_quiet else _INTERVAL_PER_HANDHELD_S)
        backoff_s = min(_INTERVAL_S * 2.0 ** min(self._attempt_count, 16), _BACKOFF_INTERVAL_S_MAX)
        return max(backoff_s, interval_s) * context.random.uniform(0.5, 1.5)

"""The signed, encrypted broadcast of a group message, and the pacing of its proofs.

A broadcast holds the same record as each member's unicast copy. Both give the same message id, so the inbox
shows the message once, and one proof answers either.
"""

import math
import struct
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.envelope import Label, decrypt_group_envelope, encrypt_group_envelope
from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.proof import compute_message_id
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.aggregate_proofs import ProofSigner
from ridgemesh.messaging.delivery.inbox import accept_record
from ridgemesh.messaging.delivery.key_ages import KeyAges
from ridgemesh.messaging.delivery.order_recovery import create_order_status
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.delivery.presence import is_member_queried
from ridgemesh.messaging.delivery.records import (
    FragmentStatusRecord,
    MessageRecord,
    Record,
    encode_canonical_message,
    encode_record,
    parse_message_record,
    parse_record,
)
from ridgemesh.messaging.delivery.repairs import REPAIR_INTERVAL_S
from ridgemesh.messaging.delivery.replies import create_record_packet
from ridgemesh.messaging.model import (
    GROUP_NOTICE_KINDS,
    Notice,
    NoticeKind,
    OutboxMessage,
    PayloadType,
    PendingReason,
    TypedPayload,
)
from ridgemesh.messaging.store.notices import list_received_copies
from ridgemesh.messaging.versioned.alert_notices import UPDATE_KINDS
from ridgemesh.radio.broadcast import (
    BROADCAST_BYTES_MAX,
    BROADCAST_HEADER_BYTES,
    GROUP_EVERYONE,
    encode_broadcast_header,
)

# A copy is twice as long as a unicast envelope and a cell gets up to three, so unicast is cheaper below this.
HANDHELD_COUNT_MIN = 10

# A repetition reaches members that were off or out of range, sooner than the `RepairQueue` serves them all.
REPEAT_INTERVAL_S = 600.0
REPEAT_UNPROVEN_COUNT_MIN = int(REPEAT_INTERVAL_S / REPAIR_INTERVAL_S)

_NEARBY_KINDS = (NoticeKind.SOS, NoticeKind.SOS_CANCEL, NoticeKind.SOS_CLOSE)
_REPEAT_INTERVAL_GROWTH = 2
_UNVERIFIED_COUNT_MAX = 16
_SIGNATURE_DOMAIN = b"ridgemesh broadcast 1"
_HEADER = struct.Struct(">HH")  # sender, proof window in seconds
_HAS_RECIPIENTS = 0x8000  # In the proof window. A count and that many short addresses then follow the header.
# From this many recipients of the same records on, a broadcast takes less airtime between relays.
_LISTED_COUNT_MIN = 4
_LISTED_WINDOW_S = 80
_LISTED_BURST_COUNT = 6  # Per `_COPYING_TIME_S`. The outbox paces unicasts, but not broadcasts.
_COPYING_TIME_S = 90.0  # A new broadcast cancels a relay's pending copies of one within this time.
_PROOF_WINDOW_BASE_S = 120.0  # A small group may be in one cell.
_PROOF_INTERVAL_S = 3.0
_PROOF_RANGE = (0.07, 1.0)  # The start of the window is left to the broadcast's first copies.
# Of the window. An earlier repair would mostly duplicate a proof that waits in a busy tree.
_REPAIR_DELAY_SHARE = 0.75
_QUIET_CELL_FACTOR = 0.67  # Cells that start after a broadcast have little other traffic.
_EXPIRY_MIN_S = 2 * _PROOF_WINDOW_BASE_S * (1 + _REPAIR_DELAY_SHARE)
_PROOF_WINDOW_MAX_S = 450.0  # A large group is spread over many cells, unless a handheld gets the proofs.


class Broadcast(NamedTuple):
    packet: Packet
    proof_window_s: int
    recipients: frozenset[bytes]  # The handhelds.
    group_key: bytes

    def get_repair_delay_s(self, message: OutboxMessage) -> float:
        """Return how long the unicast copy `message` waits for a proof of the broadcast."""
        if message.recipient not in self.recipients:
            return 0.0
        message_id, window_s = message.message_id, self.proof_window_s
        return _compute_delay_s(message_id, window_s) + _REPAIR_DELAY_SHARE * window_s


def _compute_delay_s(message_id: bytes, window_s: float) -> float:
    """Return the time that `message_id` selects for its proof within `window_s`."""
    start, end = _PROOF_RANGE
    return window_s * (start + (end - start) * int.from_bytes(message_id[-2:]) / 2**16)


def _compute_window_s(handheld_count: int, is_from_radio: bool, expiry_s: float) -> int:
    """Return the proof window. Every repair is due in the first half of `expiry_s`."""
    window_s = _PROOF_WINDOW_BASE_S + handheld_count * _PROOF_INTERVAL_S
    if not is_from_radio:
        window_s = min(window_s, _PROOF_WINDOW_MAX_S)
    return int(min(window_s, expiry_s / 2 / (1 + _REPAIR_DELAY_SHARE)))


class _HeldProof(NamedTuple):
    due_s: float
    packet: Packet
    order_request: tuple[Member, bytes] | None = None  # The sender and message id, for an order status.
    window_share: float = 0.0  # The network's `answer_window_share` that `due_s` assumes, if any.


@dataclass(slots=True)
class _Repetition:
    due_s: float
    offered_at_s: float  # The last time, even if there was no route.
    interval_s: float = REPEAT_INTERVAL_S
    message_ids: list[bytes] = field(default_factory=list)  # Of the unicast copies.


class Broadcaster:
    def __init__(
        self,
        context: MessagingContext,
        outbox: Outbox,
        handle_notice: Callable[[Notice, float], None] = lambda notice, now_s: None,
        handle_repetition: Callable[[Notice, float], None] = lambda notice, now_s: None,
    ) -> None:
        self.timer_s = math.inf
        self._handle_notice = handle_notice
        self._handle_repetition = handle_repetition
        self._context = context
        self._outbox = outbox
        self._signer = ProofSigner(context)
        self._repetitions: dict[Broadcast, _Repetition] = {}
        self._held_proofs: list[_HeldProof] = []  # After a restart, unicast repair replaces these.
        self._accepted_payload = b""
        self._proof_load_per_hour = 0.0
        self._group_message_sent_s = -math.inf
        self._listed_times_s = deque([-math.inf] * _LISTED_BURST_COUNT, _LISTED_BURST_COUNT)
        self.unverified_payloads: OrderedDict[bytes, None] = OrderedDict()  # A roster update may verify them.

    def create_broadcast(
        self, members: Sequence[Member], record: MessageRecord, expiry_s: float
    ) -> Broadcast | None:
        """Return the broadcast of `record` to the whole group `members`, or None if it needs unicast."""
        context = self._context
        handhelds = [member for member in members if member.role is Role.HANDHELD]
        group_key = context.group_keys.get_confidential_group_key() if context.group_keys else None
        window_s = _compute_window_s(len(handhelds), context.profile.is_radio, expiry_s)
        if group_key is None or len(handhelds) < HANDHELD_COUNT_MIN or expiry_s < _EXPIRY_MIN_S:
            return None
        assert isinstance(record.content, Notice)
        roster_team = (m for m in context.list_other_members() if m.team == record.content.team)
        if record.content.team and handhelds != [m for m in roster_team if m.role is Role.HANDHELD]:
            return None  # Relays know only the roster's teams, not those of the day.
        group = handhelds[0].short_address if record.content.team else GROUP_EVERYONE
        envelope = self._create_envelope(record, window_s, group_key)
        payload = encode_broadcast_header(group) + envelope
        if len(payload) > BROADCAST_BYTES_MAX:
            return None
        packet = Packet(PacketKind.GROUP, context.short_address, UPLINK_ADDRESS, payload)
        return Broadcast(packet, window_s, frozenset(member.address for member in handhelds), group_key)

    def create_listed_broadcast(
        self, members: Sequence[Member], record: MessageRecord, now_s: float
    ) -> Broadcast | None:
        """Return a broadcast of `record` to those `members` that share a roster team, if it saves airtime."""
        context = self._context
        group_key = context.group_keys.get_confidential_group_key() if context.group_keys else None
        ((team, _),) = Counter(member.team for member in members).most_common(1)
        listed = [
            member for member in members if team and member.team == team and member.role is Role.HANDHELD
        ]
        if group_key is None or not _LISTED_COUNT_MIN <= len(listed) < 256:
            return None
        if now_s < max(self._group_message_sent_s, self._listed_times_s[0]) + _COPYING_TIME_S:
            return None
        addresses = [member.short_address for member in listed]
        envelope = self._create_envelope(record, _LISTED_WINDOW_S, group_key, addresses)
        payload = encode_broadcast_header(addresses[0]) + envelope
        if len(payload) > BROADCAST_BYTES_MAX:
            return None
        packet = Packet(PacketKind.GROUP, context.short_address, UPLINK_ADDRESS, payload)
        self._listed_times_s.append(now_s)
        return Broadcast(packet, _LISTED_WINDOW_S, frozenset(member.address for member in listed), group_key)

    def send_nearby(self, record: MessageRecord, now_s: float) -> bool:
        """Send an SOS or its end to the handhelds in range, which return no proof.

        It uses the key epoch of this node's frames, even if a revoked member has it too.
        """
        return self._send_to_everyone(record, 0, NEARBY_ADDRESS, now_s)

    def send_to_district(self, record: MessageRecord, now_s: float) -> bool:
        """Send a coordinator's answer to an SOS to every handheld. Those that have the SOS save it."""
        return self._send_to_everyone(record, 0, UPLINK_ADDRESS, now_s)

    def send_presence_query(self, query: FragmentStatusRecord, window_s: int, now_s: float) -> bool:
        """Broadcast `query`. It has only short addresses, so it needs no key that a revoked member lacks.

        Without an uplink, it reaches the sender's own tree.
        """
        return self._send_to_everyone(query, window_s, UPLINK_ADDRESS, now_s)

    def _send_to_everyone(self, record: Record, window_s: int, destination: int, now_s: float) -> bool:
        context = self._context
        if context.group_keys is None:
            return False
        envelope = self._create_envelope(record, window_s, context.group_keys.get_nearby_group_key())
        payload = encode_broadcast_header(GROUP_EVERYONE) + envelope
        packet = Packet(
            PacketKind.GROUP, context.short_address, destination, payload, destination == NEARBY_ADDRESS
        )
        return context.network.send_packet(packet, now_s)

    def _create_envelope(
        self, record: Record, window_s: int, group_key: bytes, recipients: Sequence[int] = ()
    ) -> bytes:
        body = _HEADER.pack(self._context.short_address, window_s | _HAS_RECIPIENTS * bool(recipients))
        if recipients:
            body += struct.pack(f">B{len(recipients)}H", len(recipients), *recipients)
        body += encode_record(record)
        return encrypt_group_envelope(group_key, body + self._context.identity.sign(_SIGNATURE_DOMAIN + body))

    def record_copies(self, broadcast: Broadcast, messages: Sequence[OutboxMessage], sent_s: float) -> None:
        """Repeat `broadcast`, first sent at `sent_s`, while many of its `messages` have no proof."""
        if broadcast not in self._repetitions:
            self._proof_load_per_hour += 3600 * len(broadcast.recipients) / broadcast.proof_window_s
        repetition = self._repetitions.setdefault(broadcast, _Repetition(sent_s + REPEAT_INTERVAL_S, sent_s))
        if any(isinstance(message.content, Notice) for message in messages):
            self._group_message_sent_s = max(self._group_message_sent_s, sent_s)
        repetition.message_ids += [
            message.message_id for message in messages if message.recipient in broadcast.recipients
        ]
        self.timer_s = min(self.timer_s, repetition.due_s)

    def take_proof_load_per_hour(self) -> float:
        """Return the expected rate of the proofs of all broadcasts since the previous call."""
        load_per_hour, self._proof_load_per_hour = self._proof_load_per_hour, 0.0
        return load_per_hour

    def resend_broadcasts(self, offered_after_s: float, now_s: float) -> None:
        """Send again what an outage may have lost. A gateway ignores a broadcast that it has just had."""
        for broadcast, repetition in self._repetitions.items():
            if repetition.offered_at_s >= offered_after_s and self._is_repeatable(broadcast, repetition, 1):
                self._offer_broadcast(broadcast, repetition, now_s)

    def receive_broadcast(self, payload: bytes, now_s: float) -> None:
        """Save and show the message in `payload` if it addresses this member, and schedule its proof."""
        context = self._context
        if payload == self._accepted_payload or context.roster is None or context.group_keys is None:
            return
        insert_bounded(self.unverified_payloads, payload, None, _UNVERIFIED_COUNT_MAX)
        sender, window_s, plaintext = self._verify_payload(payload)
        del self.unverified_payloads[payload]
        if window_s & _HAS_RECIPIENTS:
            self._accept_listed_record(sender, window_s - _HAS_RECIPIENTS, plaintext, now_s)
            self._accepted_payload = payload
            return
        record = parse_record(plaintext)
        if not isinstance(record, MessageRecord):
            self._accepted_payload = payload
            self._answer_presence_query(sender, record, window_s, now_s)
            return
        notice, own_member = record.content, context.roster.get_member(context.short_address)
        is_from_command = sender.role is Role.COORDINATOR
        kinds = *GROUP_NOTICE_KINDS, *_NEARBY_KINDS, *(UPDATE_KINDS if is_from_command else ())
        if not isinstance(notice, Notice) or notice.kind not in kinds:
            raise MalformedPacketError(f"broadcast from {sender.call_sign!r} is not a group message")
        if own_member is None or own_member == sender or notice.team not in ("", own_member.team):
            return
        key = context.get_pairwise_keys(sender.address).receive_key
        message_id = compute_message_id(key, encode_canonical_message(record))
        if is_from_command and notice.kind in UPDATE_KINDS:
            if not list_received_copies(context.store, NoticeKind.SOS, notice.notice_id):
                return
            accept_record(context, message_id, sender.address, record, Label.DELAYED, is_from_command=True)
        elif notice.kind in _NEARBY_KINDS:  # It is repeated for hours, so it does not count as prompt.
            accept_record(context, message_id, sender.address, record, Label.DELAYED)
            self._handle_repetition(notice, now_s)
        elif accept_record(context, message_id, sender.address, record, Label.PROMPT, False, is_from_command):
            self._hold_proof(sender, message_id, window_s, now_s)
        self._accepted_payload = payload
        self._handle_notice(notice, now_s)

    def _accept_listed_record(self, sender: Member, window_s: int, data: bytes, now_s: float) -> None:
        """`data` has the recipients, and a record that must hold a coordinator's versioned records."""
        context, end = self._context, 1 + 2 * data[0]
        if context.short_address.to_bytes(2) not in (data[i : i + 2] for i in range(1, end, 2)):
            return
        record = parse_message_record(data[end:])
        is_records = (
            isinstance(record.content, TypedPayload) and record.content.payload_type == PayloadType.RECORDS
        )
        if sender.role is not Role.COORDINATOR or not is_records:
            raise MalformedPacketError(f"broadcast from {sender.call_sign!r} has no coordinator's records")
        key = context.get_pairwise_keys(sender.address).receive_key
        message_id = compute_message_id(key, encode_canonical_message(record))
        if accept_record(context, message_id, sender.address, record, Label.PROMPT, is_from_command=True):
            self._hold_proof(sender, message_id, window_s, now_s)

    def _hold_proof(self, sender: Member, message_id: bytes, window_s: int, now_s: float) -> None:
        context = self._context
        proof = self._signer.create_shortest_proof(sender, message_id)
        # The proof is held for minutes, in which the author's shift may end.
        destination = COMMAND_ADDRESS if sender.role is Role.COORDINATOR else sender.short_address
        packet = Packet(PacketKind.PROOF, context.short_address, destination, proof)
        key_ages = KeyAges(context)
        if status := create_order_status(context, message_id, key_ages):
            packet = create_record_packet(context, sender, status, False)
        if not (status and key_ages.find_author_to_query(message_id)):  # The repair starts that query.
            share = context.network.answer_window_share
            due_s = now_s + _compute_delay_s(message_id, window_s * share)
            order_request = (sender, message_id) if status else None
            self._held_proofs.append(_HeldProof(due_s, packet, order_request, share))
            self._update_timer()

    def receive_presence_query(self, payload: bytes, now_s: float) -> None:
        """Answer at once if a handheld's broadcast `payload` is a query for this coordinator.

        A group message is ignored, because a coordinator's unicast copy is never deferred.
        """
        with suppress(MalformedPacketError):
            sender, _, plaintext = self._verify_payload(payload)
            self._answer_presence_query(sender, parse_record(plaintext), 0, now_s)

    def _answer_presence_query(self, sender: Member, query: Record, window_s: int, now_s: float) -> None:
        context = self._context
        if isinstance(query, FragmentStatusRecord) and is_member_queried(query, context.short_address):
            packet = create_record_packet(context, sender, query._replace(received_mask=0), False)
            if all(packet != proof.packet for proof in self._held_proofs):
                self._held_proofs.append(
                    _HeldProof(now_s + _compute_delay_s(packet.payload, window_s), packet)
                )
                self._update_timer()

    def _verify_payload(self, payload: bytes) -> tuple[Member, int, bytes]:
        """Return the sender, the proof window in seconds and the record, or raise `MalformedPacketError`."""
        context = self._context
        assert context.roster is not None and context.group_keys is not None
        plaintext = decrypt_group_envelope(
            context.group_keys.list_group_keys(), payload[BROADCAST_HEADER_BYTES:]
        )
        body, signature = plaintext[:-SIGNATURE_BYTES], plaintext[-SIGNATURE_BYTES:]
        if len(body) <= _HEADER.size:
            raise MalformedPacketError(f"broadcast of {len(payload)} bytes has no record")
        source, window_s = _HEADER.unpack_from(body)
        sender = context.roster.get_member(source)
        if (
            sender is None
            or sender.role not in MEMBER_ENDPOINT_ROLES
            or not verify_signature(sender.public_key, signature, _SIGNATURE_DOMAIN + body)
        ):
            raise MalformedPacketError(f"broadcast lacks the signature of an endpoint at {source=}")
        return sender, window_s, body[_HEADER.size :]

    def retry_unverified_payloads(self, now_s: float) -> None:
        """Call this after the roster or the group keys have changed."""
        for payload in list(self.unverified_payloads):
            with suppress(MalformedPacketError, StorageError):
                self.receive_broadcast(payload, now_s)

    def handle_timer(self, now_s: float) -> list[Packet]:
        """Repeat the broadcasts that are due, and return the proofs that are due."""
        if self._held_proofs:
            self._shorten_delays(self._context.network.answer_window_share, now_s)
        if now_s < self.timer_s:
            return []
        for broadcast, repetition in list(self._repetitions.items()):
            if repetition.due_s <= now_s:
                self._repeat_broadcast(broadcast, repetition, now_s)
        due_proofs = [self._refresh_packet(proof) for proof in self._held_proofs if proof.due_s <= now_s]
        self._held_proofs = [proof for proof in self._held_proofs if proof.due_s > now_s]
        self._update_timer()
        return due_proofs

    def _shorten_delays(self, share: float, now_s: float) -> None:
        """Scale the remaining delays to a lower `share`. A broadcast can precede the start of cells."""
        for index, proof in enumerate(self._held_proofs):
            if share < proof.window_share:
                due_s = now_s + (proof.due_s - now_s) * _QUIET_CELL_FACTOR * share / proof.window_share
                self._held_proofs[index] = proof._replace(due_s=due_s, window_share=share)
                self._update_timer()

    def _refresh_packet(self, proof: _HeldProof) -> Packet:
        """Return the packet of `proof`. The ages in an order status must include the time that it was held.

        If a newer key has arrived meanwhile, the original status still requests the sender's final keys.
        """
        if proof.order_request is not None:
            context, (sender, message_id) = self._context, proof.order_request
            with suppress(StorageError):
                if status := create_order_status(context, message_id, KeyAges(context)):
                    return create_record_packet(context, sender, status, False)
        return proof.packet

    def _update_timer(self) -> None:
        due_times_s = [proof.due_s for proof in self._held_proofs]
        due_times_s += [repetition.due_s for repetition in self._repetitions.values()]
        self.timer_s = min(due_times_s, default=math.inf)

    def _is_repeatable(self, broadcast: Broadcast, repetition: _Repetition, unproven_count_min: int) -> bool:
        """A revocation ends the repetitions, because the revoked member has their key."""
        assert self._context.group_keys is not None
        reasons = map(self._outbox.get_pending_reason, repetition.message_ids)
        return (  # The author's own copy is on standby only if it has expired.
            sum(reason not in (None, PendingReason.STANDBY) for reason in reasons) >= unproven_count_min
            and broadcast.group_key == self._context.group_keys.get_confidential_group_key()
        )

    def _offer_broadcast(self, broadcast: Broadcast, repetition: _Repetition, now_s: float) -> None:
        repetition.offered_at_s = now_s
        self._context.offer_packet(broadcast.packet, now_s)

    def _repeat_broadcast(self, broadcast: Broadcast, repetition: _Repetition, now_s: float) -> None:
        if not self._is_repeatable(broadcast, repetition, REPEAT_UNPROVEN_COUNT_MIN):
            del self._repetitions[broadcast]
            return
        self._offer_broadcast(broadcast, repetition, now_s)
        repetition.interval_s *= _REPEAT_INTERVAL_GROWTH
        repetition.due_s = now_s + repetition.interval_s

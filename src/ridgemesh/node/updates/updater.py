"""Applies the statement, certificates and district keys to a running node, and serves them to others."""

import hmac
import math
import struct
from collections.abc import Iterable
from copy import deepcopy
from typing import Any, Protocol

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.certificate import RefusalCause
from ridgemesh.crypto.key_chain import (
    KEY_EPOCH_MAX,
    UNKNOWN_EPOCH,
    KeyAges,
    KeyGrant,
    derive_earlier_key,
    mask_key,
    unwrap_grant,
    wrap_grant,
)
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.crypto.roster_changes import UPDATE_BYTES_MAX, apply_update, encode_revocation, get_update
from ridgemesh.crypto.snapshot import import_snapshot, parse_snapshot
from ridgemesh.crypto.statement import compute_page_hash
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.context import NodeContext
from ridgemesh.node.updates.admission import describe_admission
from ridgemesh.node.updates.alerts import AlertTable
from ridgemesh.node.updates.chunks import CertificateAssembler, encode_certificate_chunk
from ridgemesh.node.updates.key_schedule import KEY_RETIREMENT_AGE_S, KEY_SWITCH_AGE_S, KeySchedule
from ridgemesh.node.updates.membership_writer import MembershipWriter
from ridgemesh.node.updates.messages import (
    CERTIFICATE_OFFSET,
    CERTIFICATE_REQUEST,
    CHUNK_HEADER,
    CONFLICT_HEADER,
    NONCE_BYTES,
    PAGE_REQUEST,
    PREVIEW,
    REQUEST,
    KeyPhase,
    UpdateMessage,
    UpdateType,
    compute_payload_bytes_max,
    parse_key_phase,
)

OFFER_MARK = 0xFF  # A request offset that marks a certificate offer. It exceeds any valid offset.

_PREVIEW_EPOCH_COUNT_MAX = 3
_CHECKPOINT_INTERVAL_S = 300.0  # A restart discards at most this much of a key's age.
_NOTIFICATION_DELAY_S = 0.1  # Batches the certificates of one transfer into one notification.


def _list_stored_ages(schedule: KeySchedule, now_s: float) -> KeyAges:
    ages = schedule.list_ages(now_s)
    return ages if len(ages) > 1 else ()


class MembershipObserver(Protocol):
    """The node, which passes each change on to its other parts."""

    def handle_membership_change(self, now_s: float) -> None:
        """Handle a change of the roster, of the keys in use, or of the urgency of an update."""

    def handle_alert_change(self, now_s: float) -> None: ...


class MembershipUpdater:
    """Changes `membership` in place, stores the change, and then calls `observer`.

    A node grants a key only if it has the complete statement of that epoch, so no revoked member gets it.
    """

    STATE_BYTES = UPDATE_BYTES_MAX + AlertTable.STATE_BYTES

    phase: KeyPhase
    timer_s: float

    def __init__(
        self, context: NodeContext, arena: Arena, observer: MembershipObserver, now_s: float
    ) -> None:
        assert context.membership is not None
        membership = self.membership = context.membership
        self.roster = membership.roster
        self.roster.get_utc_s = context.endpoint.get_utc_s if context.endpoint else context.get_utc_s
        self.refusal: RefusalCause | None = None  # A gateway's last verdict on this handheld.
        self.has_blocked_emergency = False  # This handheld has an emergency to send, and no gateway.
        self.identity = context.identity
        self._observer = observer
        self._log_alerts = context.log_alerts
        self.alerts = AlertTable(membership, arena, context.random, self._handle_alert_change, now_s)
        self.expedited_until_s = -math.inf
        self._key_timer_s = self._notification_due_s = math.inf
        self._payload_bytes_max = compute_payload_bytes_max(context.radio_parameters)
        self._is_phase_shared = False  # The last neighbor with this key epoch has the same `phase`.
        self.random = context.random
        self._nonce = b""
        self._buffer = arena.allocate_buffer("roster_update", UPDATE_BYTES_MAX)
        self._received_bytes = 0
        self._is_handheld, self._is_router = context.role is Role.HANDHELD, context.role in ROUTER_ROLES
        self._writer = MembershipWriter(membership)
        self._last_error: str | None = None
        first_key = derive_earlier_key(membership.district_key, membership.key_epoch)
        self.tag_key = hmac.digest(first_key, b"ridgemesh update tag 1", "sha256")
        self._schedule = KeySchedule(min(dict(membership.key_ages), default=membership.base_epoch))
        self._schedule.merge_ages((*membership.key_ages, (membership.key_epoch, 0)), now_s)
        # The time before this start is unknown, so the keys before the stored one may be retired already.
        # Only a router goes on sending with them, because its handhelds may still lack the stored one.
        self._boot_epoch, self._boot_retirement_s = membership.key_epoch, now_s + KEY_SWITCH_AGE_S
        self._send_epoch_min = 0 if self._is_router else membership.key_epoch
        self._checkpoint_due_s = now_s + _CHECKPOINT_INTERVAL_S
        self._update_phase(now_s)
        membership.is_revoked |= self._is_revoked()
        self._notification_due_s = now_s if self.roster.statements.has_forked else math.inf
        self._save_register(True, now_s)

    @property
    def version(self) -> tuple[int, int]:
        """The roster number and key epoch. A withheld key or one of unknown age counts as epoch 0.

        The node then requests a grant. A new handheld needs the age only while an earlier key is in use.
        """
        membership = self.membership
        has_key = (membership.is_key_age_known or self._is_phase_shared) and not membership.is_key_withheld
        return self.roster.number, membership.key_epoch if has_key else 0

    @property
    def is_key_recipient(self) -> bool:
        return self.roster.get_key_recipient(self.membership.short_address) is not None

    def list_district_keys(self) -> list[bytes]:
        """Return the accepted keys, starting with the one to send with."""
        send_key = self.membership.derive_district_key(self.membership.send_epoch)
        return [send_key, *(key for key in self.membership.list_district_keys() if key != send_key)]

    def compute_tag(self, data: bytes) -> bytes:
        """Return a tag that members of every epoch can verify. It excludes only strangers."""
        return hmac.digest(self.tag_key, data, "sha256")

    def expedite_update(self, now_s: float) -> None:
        """Fetch any newer roster and key promptly, because a received message needs them."""
        was_expedited, self.expedited_until_s = now_s < self.expedited_until_s, now_s + KEY_SWITCH_AGE_S
        if not was_expedited:
            self._handle_change(now_s)

    def end_expedited_update(self) -> None:
        self.expedited_until_s = -math.inf

    def get_key_age_s(self, now_s: float) -> float:
        return self._schedule.get_newest_age_s(now_s)

    def is_behind(self, message: UpdateMessage) -> bool:
        """Return whether the sender has a roster, a key or a key's age that this node lacks."""
        number, key_epoch = self.roster.number, self.membership.key_epoch
        if self.membership.is_revoked or message.version[0] < number:
            return False
        if message.version[0] == number and not (self.is_key_recipient or self.has_blocked_emergency):
            return False  # An expired guest fetches the statement, but requests no key.
        if message.version > self.version and message.version >= (number, key_epoch):
            return True
        if message.message_type != UpdateType.ADVERTISEMENT:
            return False
        phase = parse_key_phase(message.payload)
        return phase.send_epoch > key_epoch or (
            message.version == (number, key_epoch) and phase.is_ahead_of(self.phase)
        )

    def observe_advertisement(self, message: UpdateMessage) -> None:
        membership = self.membership
        if message.version[1] == membership.key_epoch:
            is_age_unknown = self._is_handheld and not membership.is_key_age_known
            self._is_phase_shared = is_age_unknown and parse_key_phase(message.payload) == self.phase

    def is_ahead(self, advertisement: UpdateMessage) -> bool:
        """Return whether the sender lacks something, given that this node is not behind it."""
        phase = parse_key_phase(advertisement.payload)
        return advertisement.version != self.version or self.phase.is_ahead_of(phase)

    def is_forked(self, message: UpdateMessage) -> bool:
        """Return whether the sender's roster is not newer than this node's, and is not in its history."""
        return self._differs_from_history(message.version[0], message.fingerprint)

    def create_message(self, message_type: UpdateType, payload: bytes) -> UpdateMessage:
        return UpdateMessage(message_type, self.version, payload, self.roster.get_fingerprint())

    def create_advertisement(self) -> UpdateMessage:
        return self.create_message(UpdateType.ADVERTISEMENT, self.phase.encode())

    def create_request(self, is_resumed: bool = False) -> UpdateMessage:
        """Request the next part of the roster or the statement, or else the key.

        Only radio requests set `is_resumed`, because any past member can forge the first chunk there.
        """
        offset, missing_page = self._received_bytes * is_resumed, self.roster.statements.missing_page
        if missing_page is None or offset:
            return self.create_message(UpdateType.REQUEST, REQUEST.pack(offset, self._get_nonce()))
        payload = PAGE_REQUEST.pack(missing_page[0], int.from_bytes(missing_page[1][:2]))
        return self.create_message(UpdateType.PAGE_REQUEST, payload)

    def create_key_request(self, offer_offset: int | None) -> UpdateMessage:
        """Request the key before the statement, offering this node's certificate from `offer_offset`."""
        own_address = self.membership.short_address
        if offer_offset is not None and (chunk := self._encode_chunk(own_address, offer_offset, NONCE_BYTES)):
            return self.create_message(UpdateType.CERTIFICATE_OFFER, self._get_nonce() + chunk)
        return self.create_message(UpdateType.KEY_REQUEST, REQUEST.pack(0, self._get_nonce()))

    def create_response(
        self, requester: int, request: UpdateMessage, payload_bytes: int, now_s: float
    ) -> UpdateMessage | None:
        """Return what `requester` lacks next, or None. A chunk has at most `payload_bytes`."""
        if self.is_forked(request):
            return self._create_conflict(request.version[0])
        if request.message_type == UpdateType.CERTIFICATE_REQUEST:
            address, offset = CERTIFICATE_REQUEST.unpack(request.payload)
            is_served = self._is_handheld or address == self.membership.short_address
            chunk = self._encode_chunk(address, offset, 0) if is_served else b""
            return self.create_message(UpdateType.CERTIFICATE_CHUNK, chunk) if chunk else None
        is_outdated = request.version[0] < self.roster.number
        if request.message_type == UpdateType.KEY_REQUEST:
            # A probe from an equal version.
            if request.version == self.version and request.payload[0] != OFFER_MARK:
                return None
            is_void = self.roster.has_record(requester) and not self.roster.get_key_recipient(requester)
            is_outdated &= is_void or request.version[1] >= self.membership.key_epoch
            request = request._replace(message_type=UpdateType.REQUEST, payload=b"\0" + request.payload[1:])
        if is_outdated:
            return self.create_public_part(request, payload_bytes)
        if request.message_type != UpdateType.REQUEST:
            return None
        return self._create_key_response(requester, request, now_s)

    def create_public_part(self, request: UpdateMessage, payload_bytes: int) -> UpdateMessage | None:
        """Return the next part of the founding roster or the statement. Past members may read both."""
        statements, number, offset = self.roster.statements, request.version[0] + 1, 0
        if number > self.roster.number:
            return None
        if request.message_type == UpdateType.PAGE_REQUEST:
            index, hash_prefix = PAGE_REQUEST.unpack(request.payload)
            page = statements.read_page(index)
            if page and int.from_bytes(compute_page_hash(page)[:2]) == hash_prefix:
                return self.create_message(UpdateType.PAGE, page)
        elif request.message_type == UpdateType.REQUEST:
            offset = request.payload[0]
        else:
            return None
        if data := get_update(self.roster.founding, number):
            message_type = UpdateType.ROSTER_CHUNK
        elif statements.current:
            message_type, number, data = UpdateType.HEAD_CHUNK, statements.number, statements.current.data
        else:
            return None
        offset = offset if offset < len(data) else 0
        payload = CHUNK_HEADER.pack(number, offset, len(data)) + data[offset:]
        return self.create_message(message_type, payload[:payload_bytes])

    def create_preview(self, handhelds: Iterable[int]) -> UpdateMessage:
        """Return the newest key, masked for each of `handhelds` that is not revoked."""
        key, epoch = self.membership.district_key, self.membership.key_epoch
        members = filter(None, map(self._get_entitled_member, handhelds))
        items = (
            PREVIEW.pack(m.short_address, mask_key(key, epoch, self.identity, m.public_key)) for m in members
        )
        return self.create_message(UpdateType.KEY_PREVIEW, b"".join(items))

    def receive_preview(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        """Return whether `message` has a new key for this node.

        It could be a replay, so the key's age is unknown, and only a grant changes the keys of the radio.
        """
        membership, epoch = self.membership, message.version[1]
        masked_key = dict(PREVIEW.iter_unpack(message.payload)).get(membership.short_address)
        member, epoch_count = membership.roster.get_member(sender), epoch - membership.key_epoch
        if not (masked_key and member and 0 < epoch_count <= _PREVIEW_EPOCH_COUNT_MAX):
            return False
        key = mask_key(masked_key, epoch, self.identity, member.public_key)
        if key == membership.previewed_key or derive_earlier_key(key, epoch_count) != membership.district_key:
            return False
        membership.previewed_key = key
        self._handle_change(now_s)
        return True

    def handle_forked_peer(self, peer: int, now_s: float) -> None:
        """Raise the alert for a message that `is_forked`, unless either node is revoked."""
        if not (self.roster.get_refusal(peer) or self.membership.is_revoked):
            self.alerts.record_fork(now_s)

    def receive_conflict(self, sender: int, message: UpdateMessage, now_s: float) -> None:
        """Handle a CONFLICT, whichever node it answers."""
        number, fingerprint = CONFLICT_HEADER.unpack(message.payload)
        if number == self.roster.number and self._differs_from_history(number, fingerprint):
            self.handle_forked_peer(sender, now_s)

    def receive_response(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        """Handle a public part, or a key grant addressed to this node.

        Return whether it changed any state.
        """
        number = self.roster.number
        try:
            match message.message_type:
                case UpdateType.HEAD_CHUNK | UpdateType.ROSTER_CHUNK:
                    return self._receive_chunk(message, now_s)
                case UpdateType.PAGE if self.roster.receive_page(message.payload):
                    self._follow_statement(number, now_s)
                    return True
                case UpdateType.KEY_GRANT if self._nonce and (member := self.roster.get_member(sender)):
                    grant = unwrap_grant(self.identity, member.public_key, message.payload, self._nonce)
                    return self._apply_grant(grant, now_s)
        except (MalformedPacketError, StorageError, struct.error) as error:
            self._last_error = str(error)
        return False

    def apply_update(self, update: bytes, now_s: float) -> None:
        """Apply the next change of the founding roster, which a release before 0.8.0 has signed.

        A statement is valid only for the last such roster. Raise `MalformedPacketError` or `StorageError`.
        """
        membership, number = self.membership, self.roster.number
        data = apply_update(self.roster.founding, update)
        # A revoked node keeps its last roster, so that it still starts and its user can read the inbox.
        if update.startswith(encode_revocation(membership.short_address)):
            membership.is_revoked = True
            self._writer.save_revocation(update, now_s)
        else:
            self.roster.replace_founding(membership.store.save_roster(data) if membership.store else data)
        self._follow_statement(number, now_s)

    def apply_snapshot(self, data: bytes, now_s: float) -> None:
        """Apply the records of an update file, or raise `MalformedPacketError` at the first bad one."""
        number = self.roster.number
        try:
            import_snapshot(self.roster, parse_snapshot(data))
        finally:
            self.refusal = None
            self._follow_statement(number, now_s)

    def apply_authority_grant(self, wrapped_grant: bytes, now_s: float) -> None:
        """Apply this node's key from an update file, or raise `MalformedPacketError`.

        A guest's grant may come from its delegate. The key's hash chain authenticates either source.
        """
        try:
            grant = unwrap_grant(self.identity, self.roster.authority_public_key, wrapped_grant)
        except MalformedPacketError:
            certificate = self.roster.certificates.get_certificate(self.membership.short_address)
            delegation = certificate.delegation if certificate else None
            if not (delegate := delegation and self.roster.get_member(delegation.delegate)):
                raise
            grant = unwrap_grant(self.identity, delegate.public_key, wrapped_grant)
        # The file may have been published at another node long ago.
        self._apply_grant(grant._replace(base_epoch=UNKNOWN_EPOCH), now_s)

    @property
    def can_store_certificates(self) -> bool:
        """On a failed disk, a certificate would stay in a router's memory, beyond its state budget."""
        return not (self._is_router and self._writer.error)

    def store_certificate(self, data: bytes, now_s: float) -> bool:
        """Return whether `data` is new. May raise `CertificateError`, or `StorageError` on a failed disk."""
        if not self.can_store_certificates:
            raise StorageError(f"cannot store a certificate: {self._writer.error}")
        is_new = self.roster.store_certificate(data)
        if is_new:
            self._notification_due_s = min(self._notification_due_s, now_s + _NOTIFICATION_DELAY_S)
        self._save_register(False, now_s)
        return is_new

    def receive_certificate_chunk(self, owner: int, chunk: bytes, now_s: float) -> bool:
        """Return whether `chunk` continues the certificate of `owner`, or completes one that is new."""
        try:
            data = CertificateAssembler(self.roster.register).add_chunk(owner, chunk)
            return not data or self.store_certificate(data, now_s)
        except (MalformedPacketError, StorageError) as error:
            self._last_error = str(error)
            return False
        finally:
            self._save_register(False, now_s)

    def count_certificate_bytes(self, owner: int) -> int:
        """Return the number of bytes received of the certificate of `owner`."""
        return CertificateAssembler(self.roster.register).count_bytes(owner)

    def retry_writes(self, now_s: float) -> None:
        """Store what is only in memory now, instead of at the next scheduled attempt."""
        self._writer.flush_writes(now_s)
        self._update_timer()

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        if now_s >= self._notification_due_s:
            self._notification_due_s = math.inf
            self._handle_change(now_s)
        self.alerts.remove_obsolete_entries(now_s)
        if self.roster.statements.has_forked:  # Renew the alert until the histories are merged.
            self.alerts.record_fork(now_s)
        self._writer.handle_timer(now_s)
        self._advance_schedule(now_s)

    def get_status(self) -> dict[str, Any]:
        membership = self.membership
        return {
            "short_address": membership.short_address,
            "roster_number": membership.roster.number,
            "roster_fingerprint": membership.roster.get_fingerprint().hex(),
            "key_epoch": membership.key_epoch,
            "accepts_old_key": membership.base_epoch < max(membership.key_epoch, membership.roster.key_epoch),
            "is_revoked": membership.is_revoked,
            "admission": describe_admission(membership, self.refusal),
            "certificate_count": self.roster.certificates.count_certificates(1),
            "is_saved": self._writer.is_saved,
            "last_update_error": self._writer.error or self._last_error,
            "alerts": self.alerts.list_alerts(),
        }

    def _differs_from_history(self, number: int, fingerprint: bytes) -> bool:
        return self.roster.get_fingerprint(number) not in (b"", fingerprint)

    def _create_conflict(self, number: int) -> UpdateMessage:
        payload = CONFLICT_HEADER.pack(number, self.roster.get_fingerprint(number))
        return self.create_message(UpdateType.CONFLICT, payload)

    def _get_nonce(self) -> bytes:
        self._nonce = self._nonce or self.random.randbytes(NONCE_BYTES)
        return self._nonce

    def _encode_chunk(self, short_address: int, offset: int, reserved_bytes: int) -> bytes:
        data = self.roster.certificates.read_data(short_address)
        return encode_certificate_chunk(data, offset, self._payload_bytes_max - reserved_bytes)

    def _create_key_response(
        self, requester: int, request: UpdateMessage, now_s: float
    ) -> UpdateMessage | None:
        membership = self.membership
        is_requester_ahead = request.version > (self.roster.number, membership.key_epoch)
        if (
            membership.key_epoch == 0
            or membership.is_key_withheld
            or (is_requester_ahead and request.version[1] >= membership.key_epoch)
        ):
            return None
        if member := self._get_entitled_member(requester):
            nonce = request.payload[-NONCE_BYTES:]
            grant = wrap_grant(self.identity, member.public_key, self._create_grant(now_s), nonce)
            return self.create_message(UpdateType.KEY_GRANT, grant)
        if requester <= len(self.roster) or self.roster.get_key_recipient(requester):
            return None
        payload = CERTIFICATE_OFFSET.pack(self.count_certificate_bytes(requester))
        return self.create_message(UpdateType.CERTIFICATE_DEMAND, payload)

    def _is_revoked(self) -> bool:
        return self.roster.get_refusal(self.membership.short_address) is RefusalCause.REVOKED

    def _follow_statement(self, previous_number: int, now_s: float) -> None:
        """Apply a changed statement. A node that it revokes stops, and does not forward it."""
        self._save_register(True, now_s)
        is_founder = self.membership.short_address <= len(self.roster)  # A roster update may have revoked it.
        self.membership.is_revoked = self._is_revoked() or (is_founder and self.membership.is_revoked)
        self.membership.is_key_withheld = self.membership.key_epoch > self.roster.key_epoch
        if self.membership.is_revoked:
            return
        if self.roster.number != previous_number and self.roster.statements.has_forked:
            self.alerts.record_fork(now_s)
        self._handle_change(now_s)

    def _save_register(self, is_durable: bool, now_s: float) -> None:
        self._writer.save_register(self.roster.register, is_durable, now_s)
        self._update_timer()

    def _receive_chunk(self, message: UpdateMessage, now_s: float) -> bool:
        number, offset, size_bytes = CHUNK_HEADER.unpack_from(message.payload)
        data, previous_number = message.payload[CHUNK_HEADER.size :], self.roster.number
        end, is_head = offset + len(data), message.message_type == UpdateType.HEAD_CHUNK
        if number <= previous_number or not (is_head or number == previous_number + 1):
            return False
        if not (offset in (0, self._received_bytes) and offset < end <= size_bytes <= UPDATE_BYTES_MAX):
            self._received_bytes = 0
            return False
        self._buffer[offset:end], self._received_bytes = data, end % size_bytes
        if end < size_bytes:
            return True
        if not is_head:
            self.apply_update(bytes(self._buffer[:end]), now_s)
        elif self.roster.receive_head(bytes(self._buffer[:end])):
            self._follow_statement(previous_number, now_s)
        else:
            return False
        return True

    def _get_entitled_member(self, short_address: int) -> Member | None:
        if self.roster.is_added_after_epoch(short_address, self.membership.key_epoch):
            return None
        return self.roster.get_key_recipient(short_address)

    def _create_grant(self, now_s: float) -> KeyGrant:
        key, epoch = self.membership.district_key, self.membership.key_epoch
        if not self.membership.is_key_age_known:
            return KeyGrant(key, epoch, UNKNOWN_EPOCH)
        ages = self._schedule.list_ages(now_s)
        return KeyGrant(key, epoch, ages[0][0], ages[-1][1], ages[1:-1])

    def _apply_grant(self, grant: KeyGrant, now_s: float) -> bool:
        """Return whether `grant` had a new key for this node, or changed its phase.

        Only a handheld accepts a key newer than its statement, and it never forwards that key.
        """
        membership = self.membership
        epoch_max = KEY_EPOCH_MAX if self._is_handheld else self.roster.key_epoch
        if not membership.key_epoch <= grant.epoch <= epoch_max:
            return False
        if derive_earlier_key(grant.key, grant.epoch - membership.key_epoch) != membership.district_key:
            raise MalformedPacketError(f"key of epoch {grant.epoch} is not in the authority's chain")
        is_age_known = membership.is_key_age_known or grant.base_epoch != UNKNOWN_EPOCH
        schedule = self._merge_grant(grant, now_s) if is_age_known else KeySchedule(grant.epoch)
        is_new = (grant.epoch, is_age_known) != (membership.key_epoch, membership.is_key_age_known)
        if not (is_new or membership.is_key_withheld):
            self._schedule = schedule
            return self._advance_schedule(now_s)
        base_epoch = schedule.find_epoch(KEY_RETIREMENT_AGE_S, now_s)
        if membership.is_key_age_known:
            base_epoch = max(base_epoch, membership.base_epoch)
        ages = _list_stored_ages(schedule, now_s)
        membership.district_key, membership.key_epoch = grant.key, grant.epoch
        membership.base_epoch, membership.key_ages = base_epoch, ages
        if not membership.is_key_age_known:
            self._boot_epoch = 0  # The provisioned key may have been published only just now.
        membership.is_key_withheld = grant.epoch > self.roster.key_epoch
        membership.is_key_age_known = is_age_known
        self._writer.save_key(now_s)
        membership.previewed_key = b""
        self._schedule, self._send_epoch_min = schedule, 0
        self._checkpoint_due_s = now_s + _CHECKPOINT_INTERVAL_S
        self._update_phase(now_s)
        self._handle_change(now_s)
        return True

    def _merge_grant(self, grant: KeyGrant, now_s: float) -> KeySchedule:
        ages = (*grant.intermediate_ages, (grant.epoch, grant.age_s))
        if grant.base_epoch != UNKNOWN_EPOCH:
            ages = ((grant.base_epoch, KEY_RETIREMENT_AGE_S), *ages)
        if max(dict(ages)) > grant.epoch:
            raise MalformedPacketError(f"grant of epoch {grant.epoch} has the age of a later key")
        schedule = deepcopy(self._schedule) if self.membership.is_key_age_known else KeySchedule(0)
        schedule.merge_ages(ages, now_s)
        return schedule

    def _advance_schedule(self, now_s: float) -> bool:
        """Follow the schedule, even if it cannot be stored. Return whether the keys in use changed."""
        membership, previous_phase = self.membership, self.phase
        self._update_phase(now_s)
        ages = _list_stored_ages(self._schedule, now_s)
        is_changed = self.phase != previous_phase or dict(ages).keys() != dict(membership.key_ages).keys()
        if is_changed or (ages and now_s >= self._checkpoint_due_s):
            membership.key_ages, self._checkpoint_due_s = ages, now_s + _CHECKPOINT_INTERVAL_S
            self._writer.save_key(now_s)
        self._update_timer()
        if is_changed:
            self._handle_change(now_s)
        return is_changed

    def _update_phase(self, now_s: float) -> None:
        membership, schedule = self.membership, self._schedule
        schedule.remove_retired_epochs(now_s)
        base_epoch = schedule.find_epoch(KEY_RETIREMENT_AGE_S, now_s)
        send_epoch = schedule.find_epoch(KEY_SWITCH_AGE_S, now_s)
        boot_epoch = self._boot_epoch if now_s >= self._boot_retirement_s else 0
        membership.base_epoch = max(membership.base_epoch, base_epoch, boot_epoch)
        self.roster.accepted_epoch_min = membership.base_epoch
        membership.send_epoch = max(membership.base_epoch, send_epoch, self._send_epoch_min)
        self.phase = KeyPhase(membership.base_epoch, base_epoch, send_epoch, membership.send_epoch)
        self._key_timer_s = schedule.find_next_change_s(now_s)
        if membership.base_epoch < self._boot_epoch:
            self._key_timer_s = min(self._key_timer_s, self._boot_retirement_s)
        self._update_timer()

    def _update_timer(self) -> None:
        checkpoint_due_s = self._checkpoint_due_s if self.membership.key_ages else math.inf
        self.timer_s = min(
            self._key_timer_s,
            checkpoint_due_s,
            self.alerts.expiry_s,
            self._writer.retry_due_s,
            self._notification_due_s,
        )

    def _handle_alert_change(self, now_s: float) -> None:
        self._update_timer()
        self._observer.handle_alert_change(now_s)
        if self._log_alerts:
            self._log_alerts({alert["text"] for alert in self.alerts.list_alerts()})

    def _handle_change(self, now_s: float) -> None:
        self.alerts.remove_obsolete_entries(now_s)
        self._update_timer()
        self._observer.handle_membership_change(now_s)

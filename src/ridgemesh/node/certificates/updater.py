"""Applies the statement and certificates to a running node, and serves them to its neighbors.

The keys, their schedule and the alerts are those of `MembershipUpdater`.
"""

import math
import struct
from typing import Any

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.certificate import RefusalCause
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.key_chain import UNKNOWN_EPOCH, KeyGrant, unwrap_grant, wrap_grant
from ridgemesh.crypto.roster import Member
from ridgemesh.crypto.snapshot import import_snapshot, parse_snapshot
from ridgemesh.crypto.statement import HEAD_BYTES_MAX, compute_page_hash
from ridgemesh.node.certificates.admission import describe_admission
from ridgemesh.node.certificates.chunks import CertificateAssembler, encode_certificate_chunk
from ridgemesh.node.context import NodeContext
from ridgemesh.node.updates.messages import (
    CERTIFICATE_OFFSET,
    CERTIFICATE_REQUEST,
    CHUNK_HEADER,
    NONCE_BYTES,
    PAGE_REQUEST,
    UpdateMessage,
    UpdateType,
    parse_key_phase,
)
from ridgemesh.node.updates.radio_distributor import compute_payload_bytes_max
from ridgemesh.node.updates.updater import MembershipObserver, MembershipUpdater

OFFER_MARK = 0xFF  # As the offset of a request, which no head reaches.
_NOTIFICATION_DELAY_S = 0.1  # Merges the certificates of one batch into one change.


class StatementUpdater(MembershipUpdater):
    """A node grants a key only if it has the whole statement of its epoch, so no revoked member gets it."""

    PUBLIC_TYPES = UpdateType.UPDATE_CHUNK, UpdateType.REVOCATION_PAGE

    def __init__(
        self, context: NodeContext, arena: Arena, observer: MembershipObserver, now_s: float
    ) -> None:
        assert isinstance(context.roster, CertifiedRoster)
        self.roster = context.roster
        self.refusal: RefusalCause | None = None  # The last verdict of a gateway on this handheld.
        self._notification_due_s = math.inf
        self._payload_bytes_max = compute_payload_bytes_max(context.radio_parameters)
        self._is_phase_shared = False  # The last neighbor with this version uses only the newest key too.
        self.roster.get_utc_s = context.endpoint.get_utc_s if context.endpoint else context.get_utc_s
        super().__init__(context, arena, observer, now_s)
        self.membership.is_revoked |= self._is_revoked()
        self._save_register(True, now_s)

    @property
    def version(self) -> tuple[int, int]:
        """A new handheld needs the age of its key only while the district still uses an earlier one."""
        if self._is_phase_shared and not self.membership.is_key_withheld:
            return self.roster.number, self.membership.key_epoch
        return super().version

    def observe_advertisement(self, message: UpdateMessage) -> None:
        membership = self.membership
        if message.version[1] == membership.key_epoch:
            is_age_unknown = self._is_handheld and not membership.is_key_age_known
            self._is_phase_shared = is_age_unknown and parse_key_phase(message.payload) == self.phase

    def is_behind(self, message: UpdateMessage) -> bool:
        """An expired guest follows the statement, but asks for no key."""
        if message.version[0] <= self.roster.number and not self._is_key_recipient():
            return False
        return super().is_behind(message)

    def offers_early_key(self, message: UpdateMessage) -> bool:
        return False

    def create_request(self) -> UpdateMessage:
        """Ask for the next part of the statement, or else for the key."""
        missing_page = self.roster.statements.missing_page
        if missing_page is None or self._received_bytes:
            return super().create_request()
        payload = PAGE_REQUEST.pack(missing_page[0], int.from_bytes(missing_page[1][:2]))
        return self.create_message(UpdateType.REVOCATION_PAGE_REQUEST, payload)

    def create_key_request(self, offer_offset: int | None) -> UpdateMessage:
        """Ask for the key even ahead of the statement, with the own certificate from `offer_offset` on."""
        request = super().create_request()
        own_address = self.membership.short_address
        if offer_offset is not None and (chunk := self._encode_chunk(own_address, offer_offset, NONCE_BYTES)):
            return self.create_message(UpdateType.CERTIFICATE_OFFER, self._nonce + chunk)
        return request._replace(message_type=UpdateType.EARLY_KEY_REQUEST)

    def create_response(
        self, requester: int, request: UpdateMessage, chunk_bytes: int, now_s: float, grant_bytes: int = 0
    ) -> UpdateMessage | None:
        """`grant_bytes` is the size of the longest payload."""
        if self.is_forked(request):
            return self.create_conflict(request.version[0])
        if request.message_type == UpdateType.CERTIFICATE_REQUEST:
            address, offset = CERTIFICATE_REQUEST.unpack(request.payload)
            is_served = self._is_handheld or address == self.membership.short_address
            chunk = self._encode_chunk(address, offset, 0) if is_served else b""
            return self.create_message(UpdateType.CERTIFICATE_CHUNK, chunk) if chunk else None
        is_outdated = request.version[0] < self.roster.number
        if request.message_type == UpdateType.EARLY_KEY_REQUEST:
            if request.version == self.version and request.payload[0] != OFFER_MARK:  # It is a probe.
                return None
            is_void = self.roster.has_record(requester) and not self.roster.get_key_recipient(requester)
            is_outdated &= is_void or request.version[1] >= self.membership.key_epoch
            request = request._replace(message_type=UpdateType.REQUEST, payload=b"\0" + request.payload[1:])
        if is_outdated:
            return self.create_statement_part(request, max(chunk_bytes, grant_bytes - CHUNK_HEADER.size))
        if request.message_type != UpdateType.REQUEST:
            return None
        return self._create_key_response(requester, request, now_s)

    def create_statement_part(self, request: UpdateMessage, chunk_bytes: int) -> UpdateMessage | None:
        """Return the page that `request` names, or else a chunk of the head. Past members may read both."""
        statements, offset = self.roster.statements, 0
        if statements.current is None or request.version[0] >= statements.number:
            return None
        if request.message_type == UpdateType.REVOCATION_PAGE_REQUEST:
            index, hash_prefix = PAGE_REQUEST.unpack(request.payload)
            page = statements.read_page(index)
            if page and int.from_bytes(compute_page_hash(page)[:2]) == hash_prefix:
                return self.create_message(UpdateType.REVOCATION_PAGE, page)
        elif request.message_type != UpdateType.REQUEST:
            return None
        elif request.payload[0] < len(statements.current.data):
            offset = request.payload[0]
        head = statements.current.data
        header = CHUNK_HEADER.pack(statements.number, offset, len(head))
        return self.create_message(UpdateType.UPDATE_CHUNK, header + head[offset : offset + chunk_bytes])

    def receive_response(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        try:
            match message.message_type:
                case UpdateType.UPDATE_CHUNK:
                    return self._receive_chunk(message.payload, now_s)
                case UpdateType.REVOCATION_PAGE:
                    number = self.roster.number
                    is_useful = self.roster.receive_page(message.payload)
                    if is_useful:
                        self._follow_statement(number, now_s)
                    return is_useful
                case UpdateType.KEY_GRANT:
                    return super().receive_response(sender, message, now_s)
        except (MalformedPacketError, struct.error) as error:
            self._last_error = str(error)
        return False

    def apply_update(self, update: bytes, now_s: float) -> None:
        raise MalformedPacketError(
            "this node uses certificates; run `ridgemesh district upgrade`, and publish the result"
        )

    def apply_abandonment(self, abandonment: bytes, now_s: float) -> bool:
        raise MalformedPacketError("a statement is never undone")

    def apply_snapshot(self, data: bytes, now_s: float) -> None:
        """Apply the records of an update file, or raise `MalformedPacketError` at the first bad one."""
        number = self.roster.number
        try:
            import_snapshot(self.roster, parse_snapshot(data))
        finally:
            self.refusal = None
            self._follow_statement(number, now_s)

    def apply_authority_grant(self, wrapped_grant: bytes, now_s: float) -> None:
        """A guest's grant may be its delegate's. The chain of keys authenticates either."""
        certificate = self.roster.certificates.get_certificate(self.membership.short_address)
        delegate = (
            certificate and certificate.delegation and self.roster.get_member(certificate.delegation.delegate)
        )
        try:
            super().apply_authority_grant(wrapped_grant, now_s)
        except MalformedPacketError:
            if not delegate:
                raise
            grant = unwrap_grant(self.identity, delegate.public_key, wrapped_grant)
            self._apply_grant(grant._replace(base_epoch=UNKNOWN_EPOCH), now_s)

    def store_certificate(self, data: bytes, now_s: float) -> bool:
        """Return whether `data` is new. Raise `CertificateError`, or `StorageError` if there is no room."""
        if self._is_router and self._writer.error:  # It would stay in memory, beyond the state budget.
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
        """Return how much of the certificate of `owner` has arrived."""
        return CertificateAssembler(self.roster.register).count_bytes(owner)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._notification_due_s:
            self._notification_due_s = math.inf
            self._handle_change(now_s)
        super().handle_timer(now_s)

    def get_status(self) -> dict[str, Any]:
        admission = describe_admission(self.roster, self.refusal)
        certificate_count = len(self.roster.certificates.list_short_addresses())
        return super().get_status() | {"admission": admission, "certificate_count": certificate_count}

    def _apply_grant(self, grant: KeyGrant, now_s: float) -> bool:
        """Only a handheld takes a key ahead of its statement, and it passes that key on to nobody."""
        if self._is_handheld and grant.epoch > self.roster.key_epoch:
            return self._apply_key(grant, None, now_s)
        return super()._apply_grant(grant, now_s)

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

    def _get_entitled_member(self, short_address: int) -> Member | None:
        if self.roster.is_added_after_epoch(short_address, self.membership.key_epoch):
            return None
        return self.roster.get_key_recipient(short_address)

    def _is_key_recipient(self) -> bool:
        return self.roster.get_key_recipient(self.membership.short_address) is not None

    def _is_revoked(self) -> bool:
        return self.roster.get_refusal(self.membership.short_address) is RefusalCause.REVOKED

    def _receive_chunk(self, payload: bytes, now_s: float) -> bool:
        number, offset, size_bytes = CHUNK_HEADER.unpack_from(payload)
        data = payload[CHUNK_HEADER.size :]
        end = offset + len(data)
        if number <= self.roster.number:
            return False
        if not (offset in (0, self._received_bytes) and offset < end <= size_bytes <= HEAD_BYTES_MAX):
            self._received_bytes = 0
            return False
        self._buffer[offset:end], self._received_bytes = data, end % size_bytes
        previous_number = self.roster.number
        is_new = end == size_bytes and self.roster.receive_head(bytes(self._buffer[:end]))
        if is_new:
            self._follow_statement(previous_number, now_s)
        return is_new or end < size_bytes

    def _follow_statement(self, previous_number: int, now_s: float) -> None:
        """A revoked node stops as soon as it knows, and so does not pass the statement on."""
        self._save_register(True, now_s)
        is_founder = self.membership.short_address <= len(self.roster)  # A serial update may have revoked it.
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

    def _update_phase(self, now_s: float) -> None:
        super()._update_phase(now_s)
        self.roster.accepted_epoch_min = self.membership.base_epoch

    def _update_timer(self) -> None:
        super()._update_timer()
        self.timer_s = min(self.timer_s, self._notification_due_s)

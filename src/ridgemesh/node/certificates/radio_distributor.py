"""Exchanges certificates over one radio hop, for key grants, SOS broadcasts and bundles.

Any past member can forge these frames, so the state of an exchange is kept separate from the state of a
gateway's requests on the backbone.
"""

import math
from collections.abc import Callable

from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.node.certificates.packets import ENCRYPTED_FIX_BYTES_MAX, encode_distress
from ridgemesh.node.updates.messages import (
    CERTIFICATE_OFFSET,
    CERTIFICATE_REQUEST,
    NONCE_BYTES,
    REQUEST,
    UpdateMessage,
    UpdateType,
    compute_payload_bytes_max,
)
from ridgemesh.node.updates.radio_distributor import RadioDistributor
from ridgemesh.node.updates.updater import OFFER_MARK

_FIX_OFFSET = NONCE_BYTES + SIGNATURE_BYTES  # In a distress frame.
_EMERGENCY_WINDOW_S = 3.0
_DISTRESS_GAP_S = 12.0
_PROBE_DELAY_S = 8.0  # A handheld with the current key joins within this time.


class CertificateDistributor(RadioDistributor):
    """A disconnected handheld requests the key first. Every other node requests the statement first."""

    # Set by a router. The arguments are the guest's short address, signature and fix, and `now_s`.
    report_distress: Callable[[int, bytes, bytes, float], None] | None = None
    encrypt_own_fix: Callable[[], bytes] | None = None  # Set by a handheld.
    _offer_offset: int | None = None  # The offset in this node's certificate that the server has requested.
    _has_failed_grant = False  # The short address may have been reissued, so fetch the statement first.
    _unknown_member = 0  # The member whose certificate is needed for a grant, broadcast or bundle.
    _certificate_server = 0  # That member, or a handheld that forwards for it.
    _is_fetching = False  # Only that certificate is missing.
    _is_exchanging = False  # A certificate exchange is in progress, and needs another request.

    def probe_neighbor(self, neighbor: int, now_s: float) -> None:
        """Request a newer key or statement from `neighbor` without waiting for its advertisement."""
        self._start_requests(neighbor, -math.inf, now_s)

    def fetch_certificate(self, short_address: int, neighbor: int, now_s: float) -> None:
        """Request the certificate of `short_address` from `neighbor`. No route or mesh time is needed."""
        if self._start_requests(neighbor, 0.0, now_s):
            self._unknown_member, self._certificate_server, self._is_fetching = short_address, neighbor, True

    def handle_membership_change(self, now_s: float) -> None:
        if self._membership.roster.get_member(self._unknown_member):
            if self._is_fetching and self._server == self._certificate_server:
                self._stop_requests()
            self._unknown_member, self._certificate_server, self._is_fetching = 0, 0, False
        super().handle_membership_change(now_s)

    def handle_stale_neighbor(self, sender: int, now_s: float) -> None:
        """Also probe a router, which may still send with a key older than a new handheld's only one."""
        super().handle_stale_neighbor(sender, now_s)
        is_new = self._is_handheld and self._updater.version[1] < self._membership.key_epoch
        if (is_new or self._updater.has_blocked_emergency) and self._is_router(sender):
            self.probe_neighbor(sender, now_s)

    def _start_requests(self, server: int, margin_db: float, now_s: float) -> bool:
        if self._request_due_s < math.inf or self._membership.is_revoked:
            return False
        self._server, self._server_margin_db, self._server_epoch = server, margin_db, 0
        self._request_due_s, self._is_request_urgent = now_s + self._draw_delay_s(0, _PROBE_DELAY_S), True
        self._update_due_time()
        return True

    def _stop_requests(self) -> None:
        super()._stop_requests()
        self._offer_offset, self._is_exchanging = None, False

    def _observe_message(
        self, sender: int, message: UpdateMessage, is_addressed: bool, now_s: float
    ) -> UpdateMessage:
        """Store the chunk of a certificate offer, and convert the offer or a distress call to a request."""
        match message.message_type:
            case UpdateType.CERTIFICATE_OFFER if len(message.payload) > NONCE_BYTES:
                if is_addressed:
                    self._updater.receive_certificate_chunk(sender, message.payload[NONCE_BYTES:], now_s)
                payload = REQUEST.pack(OFFER_MARK, message.payload[:NONCE_BYTES])
                return message._replace(message_type=UpdateType.KEY_REQUEST, payload=payload)
            case UpdateType.CERTIFICATE_CHUNK if not is_addressed and sender == self._certificate_server:
                self._updater.receive_certificate_chunk(self._unknown_member, message.payload, now_s)
            case UpdateType.DISTRESS if (
                is_addressed and 0 <= len(message.payload) - _FIX_OFFSET <= ENCRYPTED_FIX_BYTES_MAX
            ):
                if (
                    self._updater.roster.get_key_recipient(sender)
                    or message.version[0] < self._updater.roster.number
                ):
                    payload = REQUEST.pack(0, message.payload[:NONCE_BYTES])
                    return message._replace(message_type=UpdateType.REQUEST, payload=payload)
                if self.report_distress:
                    fields = message.payload[NONCE_BYTES:_FIX_OFFSET], message.payload[_FIX_OFFSET:]
                    self.report_distress(sender, *fields, now_s)
                    self.handle_stale_neighbor(sender, now_s)  # Keeps the guest on this cell's frequency.
            case UpdateType.ADVERTISEMENT:
                self._updater.observe_advertisement(message)
        return message

    def _receive_response(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        updater = self._updater
        match message.message_type:
            case UpdateType.CERTIFICATE_DEMAND if len(message.payload) == CERTIFICATE_OFFSET.size:
                self._offer_offset, self._is_exchanging = int.from_bytes(message.payload), True
                return bool(self._offer_offset)  # Offset 0 is no progress: the neighbor may have refused it.
            case UpdateType.CERTIFICATE_CHUNK if sender == self._certificate_server:
                owner = self._unknown_member
                self._is_exchanging = updater.receive_certificate_chunk(owner, message.payload, now_s)
                return self._is_exchanging
            case UpdateType.KEY_GRANT if not updater.roster.get_member(sender):
                self._unknown_member, self._certificate_server, self._is_exchanging = sender, sender, True
                return False
        is_useful = super()._receive_response(sender, message, now_s)
        is_grant = message.message_type == UpdateType.KEY_GRANT
        self._has_failed_grant = is_grant and not is_useful
        self._offer_offset = None if is_grant else self._offer_offset
        return is_useful

    def _is_behind(self, message: UpdateMessage) -> bool:
        return self._is_exchanging or super()._is_behind(message)

    def _take_request(self, now_s: float) -> UpdateMessage:
        updater, server, offset = self._updater, self._server, self._offer_offset
        self._offer_offset, self._is_exchanging = None, False
        is_probe = self._server_margin_db == -math.inf
        is_isolated = self._is_handheld and (self._is_request_urgent or self._updater.has_blocked_emergency)
        is_key_offered = self._server_epoch > self._membership.key_epoch
        request = super()._take_request(now_s)
        has_statement = request.message_type == UpdateType.REQUEST and server != self._certificate_server
        if (
            updater.has_blocked_emergency
            and has_statement
            and not request.payload[0]
            and not updater.is_key_recipient
        ):
            self._request_due_s = max(self._request_due_s, now_s + _DISTRESS_GAP_S * self._time_scale)
            return self._create_distress(request.payload[-NONCE_BYTES:])
        if is_probe:  # The router's next frame triggers another probe.
            self._request_count, self._request_due_s = 0, math.inf
            return updater.create_key_request(None)
        # Alternate with ordinary requests, in case the certificate is refused.
        if server == self._certificate_server and (self._is_fetching or self._request_count % 2):
            owner = self._unknown_member
            payload = CERTIFICATE_REQUEST.pack(owner, updater.count_certificate_bytes(owner))
            return updater.create_message(UpdateType.CERTIFICATE_REQUEST, payload)
        if is_isolated and is_key_offered and not self._has_failed_grant and updater.is_key_recipient:
            self._offer_offset = offset  # A retry repeats the chunk, which saves the round trip of a demand.
            return updater.create_key_request(offset or 0)
        return request if offset is None else updater.create_key_request(offset)

    def _create_distress(self, nonce: bytes) -> UpdateMessage:
        """The fix does not fit in a small MTU."""
        updater, fix = self._updater, self.encrypt_own_fix() if self.encrypt_own_fix else b""
        payload = nonce + updater.identity.sign(encode_distress(updater.roster))
        fits_fix = len(payload + fix) <= compute_payload_bytes_max(self._parameters)
        return updater.create_message(UpdateType.DISTRESS, payload + fix if fits_fix else payload)

    def _compute_window_s(self, now_s: float) -> float:
        return (
            _EMERGENCY_WINDOW_S if self._updater.has_blocked_emergency else super()._compute_window_s(now_s)
        )

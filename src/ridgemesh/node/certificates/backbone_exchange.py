"""Synchronizes certificates between gateways and coordinators, each of which stores all of them.

A *summary* has a digest of each block of certificates. A node whose digest differs sends its *inventory* of
that block, and receives the missing certificates, followed by a summary with the next address.
"""

import math
import struct
from zlib import crc32

from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.certificate import CertificateError, RefusalCause, parse_certificate
from ridgemesh.crypto.certificate_store import CertificateStore
from ridgemesh.crypto.register import ADDRESS_COUNT
from ridgemesh.node.updates.backbone_distributor import PEER_ROLES, BackboneDistributor
from ridgemesh.node.updates.messages import UpdateMessage, UpdateType
from ridgemesh.node.updates.updater import MembershipUpdater

_BLOCK_SIZE = 256
_BLOCK_COUNT = ADDRESS_COUNT // _BLOCK_SIZE
# first short address to compare, whether a reply is required, a digest or 0 for each block
_SUMMARY = struct.Struct(f">H?{_BLOCK_COUNT}I")
_BATCH_COUNT = 16  # They fit an uplink's send buffer several times.
_SUMMARY_INTERVAL_S = 60.0
_PUSH_DELAY_S = 0.5  # Coalesces the batches of one publication.
_PULL_TIMEOUT_S = 5.0


class BackboneExchange(BackboneDistributor):
    """Pulls from one peer at a time, so that each certificate crosses the uplink once."""

    def __init__(self, updater: MembershipUpdater, session: UplinkSession) -> None:
        super().__init__(updater, session)
        self._summary_due_s = self._push_due_s = math.inf
        self._summary_count = 0
        self._pulled_peer, self._pull_deadline_s = 0, -math.inf
        self._known_digest = self._compute_digest()  # The digest last announced to the peers.

    @property
    def _certificates(self) -> CertificateStore:
        return self._updater.roster.certificates

    @property
    def timer_s(self) -> float:
        return min(super().timer_s, self._summary_due_s, self._push_due_s)

    def handle_uplink_ready(self, now_s: float) -> None:
        super().handle_uplink_ready(now_s)
        if not self._certificates.is_empty:
            self._send_summaries(self._list_all_peers(), True)
            self._summary_due_s = now_s + _SUMMARY_INTERVAL_S

    def handle_membership_change(self, now_s: float) -> None:
        super().handle_membership_change(now_s)
        if not self._certificates.is_empty:
            self._summary_due_s = min(self._summary_due_s, now_s + _SUMMARY_INTERVAL_S)
        if self._known_digest != self._compute_digest():
            self._push_due_s = min(self._push_due_s, now_s + _PUSH_DELAY_S)

    def handle_timer(self, now_s: float) -> None:
        super().handle_timer(now_s)
        if now_s >= self._push_due_s:
            self._push_due_s, self._known_digest = math.inf, self._compute_digest()
            self._send_summaries(self._list_all_peers(), True)
        if now_s >= self._summary_due_s:
            self._summary_due_s, self._summary_count = now_s + _SUMMARY_INTERVAL_S, self._summary_count + 1
            if peers := self._list_all_peers():
                self._send_summaries([peers[self._summary_count % len(peers)]], False)

    def push_certificate(self, data: bytes) -> None:
        """Send the newly stored certificate `data` to every peer, before any packet of its member."""
        self._known_digest = self._compute_digest()
        for peer in self._list_all_peers():
            self._send_message(peer, self._updater.create_message(UpdateType.CERTIFICATE, data))

    def _receive_message(self, peer: int, message: UpdateMessage, now_s: float) -> None:
        match message.message_type:
            case UpdateType.SUMMARY if len(message.payload) == _SUMMARY.size:
                self._receive_summary(peer, message.payload, now_s)
            case UpdateType.INVENTORY:
                self._receive_inventory(peer, int.from_bytes(message.payload[:2]), message.payload[2:])
            case UpdateType.CERTIFICATE:
                self._store_certificate(message.payload, now_s)
            # A peer with an empty store sends no summary.
            case UpdateType.REQUEST if not self._certificates.is_empty:
                super()._receive_message(peer, message, now_s)
                self._send_summaries([peer], False)
            case _:
                super()._receive_message(peer, message, now_s)

    def _store_certificate(self, data: bytes, now_s: float) -> None:
        """Store `data` without announcing it, because its sender notifies the other peers."""
        updater, is_announced = self._updater, self._known_digest == self._compute_digest()
        certificate = parse_certificate(data)
        member, roster = certificate.member, updater.roster
        try:
            is_new = updater.store_certificate(data, now_s)
        except StorageError:  # `MembershipWriter` reports the error.
            return
        except CertificateError as error:
            if error.refusal is RefusalCause.CONFLICT and certificate.key_epoch <= roster.key_epoch:
                updater.alerts.record_fork(now_s)
                if holder := self._certificates.read_data(member.short_address):
                    message = updater.create_message(UpdateType.CERTIFICATE, holder)
                    self._send_to_key(member.public_key, message, is_introduction=True)
            return
        has_own_address = (
            member.short_address == self._own_short_address and member.address != self._identity.address
        )
        if has_own_address and not roster.check_certificate(certificate, roster.time_s):
            updater.alerts.record_fork(now_s)
        if is_new and is_announced:
            self._known_digest = self._compute_digest()
        if is_new and member.role in PEER_ROLES and member.short_address != self._own_short_address:
            # The new peer may lack this node's certificate.
            self._send_summaries([member.short_address], True)
            self._send_message(member.short_address, updater.create_request())

    def _receive_summary(self, peer: int, payload: bytes, now_s: float) -> None:
        first_address, needs_answer, *digests = _SUMMARY.unpack(payload)
        own_digests = self._list_digests()
        if needs_answer and digests != own_digests and not self._certificates.is_empty:
            self._send_summaries([peer], False)
        blocks = range(first_address // _BLOCK_SIZE, _BLOCK_COUNT)
        block = next((index for index in blocks if digests[index] not in (0, own_digests[index])), None)
        if block is None:
            self._pull_deadline_s = -math.inf if peer == self._pulled_peer else self._pull_deadline_s
        elif peer == self._pulled_peer or now_s >= self._pull_deadline_s:
            self._pulled_peer, self._pull_deadline_s = peer, now_s + _PULL_TIMEOUT_S
            start = max(first_address, block * _BLOCK_SIZE)
            fingerprints = self._certificates.read_fingerprints(start, _BLOCK_SIZE - start % _BLOCK_SIZE)
            inventory = self._updater.create_message(UpdateType.INVENTORY, start.to_bytes(2) + fingerprints)
            self._send_message(peer, inventory)
        else:  # `peer` may have a certificate that `_pulled_peer` lacks.
            self._push_due_s = min(self._push_due_s, now_s + _SUMMARY_INTERVAL_S)

    def _receive_inventory(self, peer: int, first_address: int, fingerprints: bytes) -> None:
        end = first_address + len(fingerprints)
        if not first_address < end <= min(ADDRESS_COUNT, first_address + _BLOCK_SIZE):
            return
        pairs = zip(
            self._certificates.read_fingerprints(first_address, len(fingerprints)), fingerprints, strict=True
        )
        addresses = [
            address for address, (own, other) in enumerate(pairs, first_address) if own not in (0, other)
        ]
        for data in filter(None, map(self._certificates.read_data, addresses[:_BATCH_COUNT])):
            self._send_message(peer, self._updater.create_message(UpdateType.CERTIFICATE, data))
        self._send_summaries([peer], False, [*addresses[_BATCH_COUNT:], end][0])

    def _send_summaries(self, peers: list[int], needs_answer: bool, first_address: int = 0) -> None:
        payload = _SUMMARY.pack(first_address, needs_answer, *self._list_digests())
        for peer in peers:
            if first_address == 0:
                self._introduce_self(peer)
            self._send_message(peer, self._updater.create_message(UpdateType.SUMMARY, payload))

    def _list_digests(self) -> list[int]:
        column = self._certificates.read_fingerprints(0, ADDRESS_COUNT)
        blocks = (column[start : start + _BLOCK_SIZE] for start in range(0, ADDRESS_COUNT, _BLOCK_SIZE))
        return [crc32(block) | 1 if block.strip(b"\0") else 0 for block in blocks]

    def _compute_digest(self) -> int:
        return crc32(self._certificates.read_fingerprints(0, ADDRESS_COUNT))

    def _receive_introduction(self, message: UpdateMessage, now_s: float) -> None:
        if message.message_type == UpdateType.CERTIFICATE:
            self._store_certificate(message.payload, now_s)

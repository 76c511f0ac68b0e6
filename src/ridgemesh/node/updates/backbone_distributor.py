"""Distributes the statement, keys and alerts between gateways and coordinators.

A request also advertises a version. Packets have the member channel's format, but a tag that members of every
key epoch can verify. They bypass its replay windows and roster check, because they must also reach a revoked
node and a second device with this node's keys. journal/update-channel.md compares the options.
"""

import math
from contextlib import suppress

from ridgemesh.backbone.member_codec import (
    UINT32_RANGE,
    BodyType,
    DistrictCodec,
    Stamp,
    decrypt_message,
    derive_pairwise_key,
    encrypt_message,
)
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import PUBLIC_KEY_BYTES
from ridgemesh.crypto.identity import compute_address
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import UPDATE_BYTES_MAX
from ridgemesh.node.updates.address_probe import AddressProbe
from ridgemesh.node.updates.messages import CHUNK_HEADER, KeyPhase, UpdateMessage, UpdateType, parse_message
from ridgemesh.node.updates.updater import MembershipUpdater

_POLL_INTERVAL_S = 60.0
_PUSH_DELAY_S = 1.0  # Merges a series of updates.
_DELAY_MAX_S = 1.0
_PAYLOAD_BYTES = CHUNK_HEADER.size + UPDATE_BYTES_MAX  # Any head or roster update is one chunk.
PEER_ROLES = Role.GATEWAY, Role.COORDINATOR
_INTRODUCTION_ORIGIN = 0  # The sender's public key precedes the ciphertext.


class BackboneDistributor:
    """Contacts every peer after a connection or a change and once a minute, because any may be offline."""

    def __init__(self, updater: MembershipUpdater, session: UplinkSession) -> None:
        self._poll_due_s = math.inf
        self._updater = updater
        self._session = session
        self._identity = updater.identity
        self._codec = DistrictCodec([updater.tag_key])
        self._roster = updater.membership.roster
        self._own_short_address = updater.membership.short_address
        self._pushed_state = self._get_state()
        self._pushed_epoch = self._roster.key_epoch
        self._poll_count = 0
        self._probe = AddressProbe(updater.alerts)

    @property
    def timer_s(self) -> float:
        return min(self._poll_due_s, self._probe.due_s)

    def handle_uplink_ready(self, now_s: float) -> None:
        self._contact_peers(self._updater.create_request())
        self._schedule_poll(now_s)
        self.handle_membership_change(now_s)
        self.send_alerts(now_s)
        self._probe.start_probing(now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._probe.due_s:
            self._send_probe(now_s)
        if now_s < self._poll_due_s:
            return
        self._schedule_poll(now_s)
        if self._pushed_state != self._get_state():
            self._pushed_state = self._get_state()
            self._contact_revoked_peers()
            self._contact_peers(self._updater.create_request())
        elif peers := self._list_all_peers():
            self._poll_count = (self._poll_count + 1) % len(peers)
            self._contact_peers(self._updater.create_advertisement())
            self._send_message(peers[-self._poll_count], self._updater.create_request())

    def record_restart(self, handheld: int, emission_time_s: int, now_s: float) -> None:
        """Have the district check that no earlier instance of `handheld` is still running."""
        self._updater.alerts.record_restart(handheld, emission_time_s, now_s)

    def has_valid_tag(self, body: bytes) -> bool:
        """Return whether `body` belongs to this exchange, without a public-key operation."""
        return self._codec.decode_body(self._identity.address, body) is not None

    def receive_body(self, body: bytes, now_s: float) -> None:
        """Handle a `body` that has a valid tag."""
        decoded = self._codec.decode_body(self._identity.address, body)
        assert decoded is not None
        stamp, ciphertext = decoded
        if stamp.body_type != BodyType.UPDATE or (stamp.origin and not self._roster.has_record(stamp.origin)):
            return
        if stamp.origin == _INTRODUCTION_ORIGIN:
            with suppress(MalformedPacketError):
                public_key = ciphertext[:PUBLIC_KEY_BYTES]
                message = self._decrypt_message(public_key, stamp, ciphertext[PUBLIC_KEY_BYTES:])
                self._receive_introduction(message, now_s)
            return
        member = self._roster.read_record(stamp.origin)
        with suppress(MalformedPacketError):
            message = self._decrypt_message(member.public_key, stamp, ciphertext)
            if member.is_revoked:
                if response := self._updater.create_public_part(message, _PAYLOAD_BYTES):
                    self._send_to_key(member.public_key, response)
            else:
                self._receive_message(member.short_address, message, now_s)

    def _decrypt_message(self, public_key: bytes, stamp: Stamp, ciphertext: bytes) -> UpdateMessage:
        key = derive_pairwise_key(self._identity, public_key)
        return parse_message(decrypt_message(key, self._identity.address, stamp, ciphertext))

    def _receive_introduction(self, message: UpdateMessage, now_s: float) -> None:
        """Handle an unauthenticated `message`, which any past member can send with an arbitrary key."""
        raise NotImplementedError

    def _receive_message(self, peer: int, message: UpdateMessage, now_s: float) -> None:
        updater, may_request = self._updater, False
        match message.message_type:
            case UpdateType.PROBE if peer == self._own_short_address:
                self._probe.receive_probe(message.payload, now_s)
            case UpdateType.ALERTS:
                updater.alerts.receive_entries(message.payload, _DELAY_MAX_S, now_s, is_from_radio=False)
            case UpdateType.REQUEST | UpdateType.PAGE_REQUEST:
                self._receive_request(peer, message, now_s)
            case UpdateType.ADVERTISEMENT:
                may_request = not updater.is_forked(message)
            case UpdateType.CONFLICT:
                updater.receive_conflict(peer, message, now_s)
            case _:
                may_request = updater.receive_response(peer, message, now_s)
        if message.message_type == UpdateType.KEY_GRANT:  # This node may know a greater age than the peer.
            self._send_message(peer, updater.create_advertisement())
        if may_request and updater.is_behind(message):
            self._send_message(peer, updater.create_request())

    def _receive_request(self, peer: int, request: UpdateMessage, now_s: float) -> None:
        updater = self._updater
        if is_forked := updater.is_forked(request):
            updater.handle_forked_peer(peer, now_s)
        if updater.is_behind(request) and not is_forked:
            self._send_message(peer, updater.create_request())
        elif response := updater.create_response(peer, request, _PAYLOAD_BYTES, now_s):
            self._send_message(peer, response)
        if alerts := updater.alerts.encode_alerts(now_s):  # The peer may have been offline.
            self._send_message(peer, updater.create_message(UpdateType.ALERTS, alerts))

    def send_alerts(self, now_s: float) -> None:
        if self._session.is_ready and (entries := self._updater.alerts.take_backbone_entries(now_s)):
            peers = self._list_peers(Role.GATEWAY)
            if self._updater.alerts.list_alerts():
                peers += self._list_peers(Role.COORDINATOR)
            for peer in peers:
                self._send_message(peer, self._updater.create_message(UpdateType.ALERTS, entries))

    def _send_probe(self, now_s: float) -> None:
        if self._probe.is_path_lost:
            self._session.announce_self(now_s, is_path_response=True)
        message = self._updater.create_message(UpdateType.PROBE, self._probe.take_probe(now_s))
        self._send_message(self._own_short_address, message)

    def handle_membership_change(self, now_s: float) -> None:
        if self._pushed_state != self._get_state():
            self._poll_due_s = now_s + _PUSH_DELAY_S

    def _get_state(self) -> tuple[tuple[int, int], KeyPhase]:
        return self._updater.version, self._updater.phase

    def _schedule_poll(self, now_s: float) -> None:
        self._poll_due_s = now_s + _POLL_INTERVAL_S if self._roster.number > 1 else math.inf

    def _contact_revoked_peers(self) -> None:
        """Advertise this version to each gateway and coordinator that a new statement has revoked."""
        roster = self._roster
        pushed_epoch, self._pushed_epoch = self._pushed_epoch, roster.key_epoch
        for address, key_epoch in roster.statements.list_revocations():
            peer = roster.read_record(address) if roster.has_record(address) else None
            if key_epoch > pushed_epoch and peer and peer.role in PEER_ROLES:
                self._send_to_key(peer.public_key, self._updater.create_request())

    def _contact_peers(self, message: UpdateMessage) -> None:
        for peer in self._list_all_peers():
            if message.message_type != UpdateType.ADVERTISEMENT:
                self._introduce_self(peer)
            self._send_message(peer, message)

    def _introduce_self(self, peer: int) -> None:
        """Send this node's certificate, without which `peer` cannot decrypt its other messages."""
        if data := self._roster.certificates.read_data(self._own_short_address):
            message = self._updater.create_message(UpdateType.CERTIFICATE, data)
            self._send_to_key(self._roster.read_record(peer).public_key, message, is_introduction=True)

    def _list_all_peers(self) -> list[int]:
        return [peer for role in PEER_ROLES for peer in self._list_peers(role)]

    def _list_peers(self, role: Role) -> list[int]:
        """Return the other members of `role`, starting after this node."""
        addresses, own = self._roster.list_short_addresses(role), self._own_short_address
        return [peer for peer in addresses if peer > own] + [peer for peer in addresses if peer < own]

    def _send_message(self, peer: int, message: UpdateMessage) -> None:
        if member := self._roster.get_member(peer):
            self._send_to_key(member.public_key, message)

    def _send_to_key(self, public_key: bytes, message: UpdateMessage, is_introduction: bool = False) -> None:
        # A hub drops a packet that equals an earlier one, so the session id and the counter are random.
        session_id, counter = divmod(self._updater.random.getrandbits(64), UINT32_RANGE)
        origin = _INTRODUCTION_ORIGIN if is_introduction else self._own_short_address
        stamp = Stamp(origin, session_id, counter, 0, body_type=BodyType.UPDATE)
        key, address = derive_pairwise_key(self._identity, public_key), compute_address(public_key)
        ciphertext = encrypt_message(key, address, stamp, message.encode())
        prefix = self._identity.public_key if is_introduction else b""
        body = self._codec.encode_body(address, stamp, prefix + ciphertext)
        self._session.send_packet(BackbonePacket(PacketType.DATA, address, body))

"""Roster updates and keys between gateways and coordinators. A request also advertises a version."""

import hmac
import math
from contextlib import suppress

from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.envelope import EnvelopeCipher
from ridgemesh.crypto.roster import UPDATE_BYTES_MAX, Member, Role
from ridgemesh.node.updates.updater import MembershipUpdater, MessageType, UpdateMessage, parse_message

_FORMAT = b"\xe1"
_SALT_BYTES = 8  # A hub drops a packet that equals an earlier one.
_HEADER_BYTES = 3 + _SALT_BYTES  # format, sender, salt
_TAG_BYTES = 12
_KEY_DOMAIN = b"ridgemesh update exchange 1"
_POLL_INTERVAL_S = 60.0
_PUSH_DELAY_S = 1.0  # Merges a series of updates.
_PEER_COUNT = 4  # Of each role. The gateways among them hold this gateway's whitelist replicas.


class BackboneExchange:
    """Contacts the next peers in roster order after a connection or a change, and all others in turn."""

    def __init__(self, updater: MembershipUpdater, session: UplinkSession) -> None:
        self.timer_s = math.inf
        self._updater = updater
        self._session = session
        self._roster = updater.membership.roster
        self._own_short_address = updater.membership.short_address
        self._pushed_version = updater.version
        self._poll_count = 0
        updater.listeners.append(self._handle_change)

    def handle_uplink_ready(self, now_s: float) -> None:
        self._contact_next_peers(Role.GATEWAY)
        if self._roster.get_role(self._own_short_address) is Role.GATEWAY:  # It may be the only one.
            self._contact_next_peers(Role.COORDINATOR)
        self._schedule_poll(now_s)
        self._handle_change(now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self._schedule_poll(now_s)
        if self._pushed_version != self._updater.version:
            self._pushed_version = self._updater.version
            self._contact_next_peers(Role.GATEWAY)
            self._contact_next_peers(Role.COORDINATOR)
        elif peers := self._list_peers(Role.GATEWAY) + self._list_peers(Role.COORDINATOR):
            self._poll_count = (self._poll_count + 1) % len(peers)
            self._send_message(peers[-self._poll_count], self._updater.create_request())

    def has_valid_tag(self, body: bytes) -> bool:
        """Return whether `body` belongs to this exchange, for the cost of at most one hash."""
        return body.startswith(_FORMAT) and hmac.compare_digest(body, self._append_tag(body[:-_TAG_BYTES]))

    def receive_body(self, body: bytes, now_s: float) -> None:
        """Handle a `body` that has a valid tag."""
        if member := self._roster.get_member(int.from_bytes(body[1:3])):
            with suppress(MalformedPacketError):
                plaintext = self._create_cipher(member).decrypt_envelope(body[_HEADER_BYTES:-_TAG_BYTES])
                self._receive_message(member.short_address, parse_message(plaintext), now_s)

    def _receive_message(self, peer: int, message: UpdateMessage, now_s: float) -> None:
        updater = self._updater
        is_request = message.message_type == MessageType.REQUEST
        if not is_request and not updater.receive_response(peer, message, now_s):
            return
        if updater.is_behind(message):
            self._send_message(peer, updater.create_request())
        elif is_request and (response := updater.create_response(peer, message, UPDATE_BYTES_MAX, now_s)):
            self._send_message(peer, response)

    def _handle_change(self, now_s: float) -> None:
        if self._pushed_version != self._updater.version:
            self.timer_s = now_s + _PUSH_DELAY_S

    def _schedule_poll(self, now_s: float) -> None:
        self.timer_s = now_s + _POLL_INTERVAL_S if self._roster.number > 1 else math.inf

    def _contact_next_peers(self, role: Role) -> None:
        for peer in self._list_peers(role)[:_PEER_COUNT]:
            self._send_message(peer, self._updater.create_request())

    def _list_peers(self, role: Role) -> list[int]:
        """Return the other members of `role`, starting after this node."""
        addresses, own = self._roster.list_short_addresses(role), self._own_short_address
        return [peer for peer in addresses if peer > own] + [peer for peer in addresses if peer < own]

    def _send_message(self, peer: int, message: UpdateMessage) -> None:
        if member := self._roster.get_member(peer):
            envelope = self._create_cipher(member).encrypt_envelope(message.encode())
            salt = self._updater.random.randbytes(_SALT_BYTES)
            body = self._append_tag(_FORMAT + self._own_short_address.to_bytes(2) + salt + envelope)
            self._session.send_packet(BackbonePacket(PacketType.DATA, member.address, body))

    def _create_cipher(self, peer: Member) -> EnvelopeCipher:
        return EnvelopeCipher(self._updater.identity, peer.public_key, _KEY_DOMAIN)

    def _append_tag(self, content: bytes) -> bytes:
        return content + self._updater.compute_tag(content)[:_TAG_BYTES]

"""Roster updates, keys and alerts between gateways and coordinators. A request also advertises a version."""

import hmac
import math
from contextlib import suppress
from functools import partial

from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.envelope import EnvelopeCipher
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.crypto.roster_changes import UPDATE_BYTES_MAX, encode_revocation, get_update
from ridgemesh.crypto.roster_format import ChangeType
from ridgemesh.node.updates.address_probe import AddressProbe
from ridgemesh.node.updates.messages import MessageType, UpdateMessage, parse_message
from ridgemesh.node.updates.updater import MembershipUpdater

_FORMAT = b"\xe1"
_SALT_BYTES = 8  # A hub drops a packet that equals an earlier one.
_HEADER_BYTES = 3 + _SALT_BYTES  # format, masked sender, salt
_TAG_BYTES = 12
_KEY_DOMAIN = b"ridgemesh update exchange 1"
_POLL_INTERVAL_S = 60.0
_PUSH_DELAY_S = 1.0  # Merges a series of updates.
_DELAY_MAX_S = 1.0
_PEER_COUNT = 4  # Of each role. The gateways among them hold this gateway's whitelist replicas.


class BackboneExchange:
    """Contacts the next peers in roster order after a connection or a change, and all others in turn."""

    def __init__(self, updater: MembershipUpdater, session: UplinkSession) -> None:
        self._poll_due_s = math.inf
        self._updater = updater
        self._session = session
        self._roster = updater.membership.roster
        self._own_short_address = updater.membership.short_address
        self._pushed_version = updater.version
        self._pushed_number = self._roster.number
        self._poll_count = 0
        self._probe = AddressProbe(updater.alerts)
        updater.listeners.append(self._handle_change)
        updater.alerts.listeners.append(self._send_reports)

    @property
    def timer_s(self) -> float:
        return min(self._poll_due_s, self._probe.due_s)

    def handle_uplink_ready(self, now_s: float) -> None:
        self._contact_next_peers(Role.GATEWAY)
        if self._roster.get_role(self._own_short_address) is Role.GATEWAY:  # It may be the only one.
            self._contact_next_peers(Role.COORDINATOR)
        self._schedule_poll(now_s)
        self._handle_change(now_s)
        self._send_reports(now_s)
        self._probe.start_probing(now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._probe.due_s:
            self._send_probe(now_s)
        if now_s < self._poll_due_s:
            return
        self._schedule_poll(now_s)
        if self._pushed_version != self._updater.version:
            self._pushed_version = self._updater.version
            self._contact_revoked_peers()
            self._contact_next_peers(Role.GATEWAY)
            self._contact_next_peers(Role.COORDINATOR)
        elif peers := self._list_peers(Role.GATEWAY) + self._list_peers(Role.COORDINATOR):
            self._poll_count = (self._poll_count + 1) % len(peers)
            self._send_message(peers[-self._poll_count], self._updater.create_request())

    def report_restart(self, handheld: int, emission_time_s: int, now_s: float) -> None:
        """Have the district check that no earlier instance of `handheld` is still running."""
        self._updater.alerts.report_restart(handheld, emission_time_s, now_s)

    def has_valid_tag(self, body: bytes) -> bool:
        """Return whether `body` belongs to this exchange, for the cost of at most one hash."""
        return body.startswith(_FORMAT) and hmac.compare_digest(body, self._append_tag(body[:-_TAG_BYTES]))

    def receive_body(self, body: bytes, now_s: float) -> None:
        """Handle a `body` that has a valid tag."""
        sender = self._mask_sender(int.from_bytes(body[1:3]), body[3:_HEADER_BYTES])
        if not 1 <= sender <= len(self._roster):
            return
        member = self._roster.read_record(sender)
        with suppress(MalformedPacketError):
            message = parse_message(
                self._create_cipher(member).decrypt_envelope(body[_HEADER_BYTES:-_TAG_BYTES])
            )
            if member.is_revoked:
                self._inform_revoked_peer(member, message, now_s)
            else:
                self._receive_message(sender, message, now_s)

    def _inform_revoked_peer(self, peer: Member, request: UpdateMessage, now_s: float) -> None:
        """Serve the updates up to the revocation of `peer`, so that it stops accepting messages."""
        if request.message_type != MessageType.REQUEST or self._updater.is_forked(request):
            return
        revocation = encode_revocation(peer.short_address)
        updates = map(
            partial(get_update, self._roster), range(request.version[0] + 1, self._roster.number + 1)
        )
        if any(update and update.startswith(revocation) for update in updates) and (
            response := self._updater.create_response(peer.short_address, request, UPDATE_BYTES_MAX, now_s)
        ):
            self._send_envelope(peer, response)

    def _receive_message(self, peer: int, message: UpdateMessage, now_s: float) -> None:
        updater, has_progressed = self._updater, False
        match message.message_type:
            case MessageType.PROBE if peer == self._own_short_address:
                self._probe.receive_probe(message.payload, now_s)
            case MessageType.REPORTS:
                updater.alerts.receive_reports(message.payload, _DELAY_MAX_S, now_s, is_from_radio=False)
            case MessageType.REQUEST:
                self._receive_request(peer, message, now_s)
            case MessageType.CONFLICT:
                has_progressed = updater.receive_conflict(message, now_s)
            case _:
                has_progressed = updater.receive_response(peer, message, now_s)
        if has_progressed and updater.is_behind(message):
            self._send_message(peer, updater.create_request())

    def _receive_request(self, peer: int, request: UpdateMessage, now_s: float) -> None:
        updater = self._updater
        if is_forked := updater.is_forked(request):
            updater.handle_forked_peer(peer, request, now_s)
        if updater.is_behind(request) and not is_forked:
            self._send_message(peer, updater.create_request())
        elif response := updater.create_response(peer, request, UPDATE_BYTES_MAX, now_s):
            self._send_message(peer, response)
        if alerts := updater.alerts.encode_alerts(now_s):  # The peer may have been offline.
            self._send_message(peer, updater.create_message(MessageType.REPORTS, alerts))

    def _send_reports(self, now_s: float) -> None:
        if self._session.is_ready and (reports := self._updater.alerts.take_backbone_reports(now_s)):
            peers = self._list_peers(Role.GATEWAY)
            if self._updater.alerts.list_alerts():
                peers += self._list_peers(Role.COORDINATOR)
            for peer in peers:
                self._send_message(peer, self._updater.create_message(MessageType.REPORTS, reports))

    def _send_probe(self, now_s: float) -> None:
        if self._probe.is_path_lost:
            self._session.announce_self(now_s, is_path_response=True)
        message = self._updater.create_message(MessageType.PROBE, self._probe.take_probe(now_s))
        self._send_message(self._own_short_address, message)

    def _handle_change(self, now_s: float) -> None:
        if self._pushed_version != self._updater.version:
            self._poll_due_s = now_s + _PUSH_DELAY_S

    def _schedule_poll(self, now_s: float) -> None:
        self._poll_due_s = now_s + _POLL_INTERVAL_S if self._roster.number > 1 else math.inf

    def _contact_revoked_peers(self) -> None:
        """Advertise this version to each gateway and coordinator that a new update has revoked."""
        first_number, self._pushed_number = self._pushed_number + 1, self._roster.number
        for update in filter(
            None, map(partial(get_update, self._roster), range(first_number, self._roster.number + 1))
        ):
            if update[0] == ChangeType.REVOCATION:
                peer = self._roster.read_record(int.from_bytes(update[1:3]))
                if peer.role in (Role.GATEWAY, Role.COORDINATOR):
                    self._send_envelope(peer, self._updater.create_request())

    def _contact_next_peers(self, role: Role) -> None:
        for peer in self._list_peers(role)[:_PEER_COUNT]:
            self._send_message(peer, self._updater.create_request())

    def _list_peers(self, role: Role) -> list[int]:
        """Return the other members of `role`, starting after this node."""
        addresses, own = self._roster.list_short_addresses(role), self._own_short_address
        return [peer for peer in addresses if peer > own] + [peer for peer in addresses if peer < own]

    def _send_message(self, peer: int, message: UpdateMessage) -> None:
        if member := self._roster.get_member(peer):
            self._send_envelope(member, message)

    def _send_envelope(self, peer: Member, message: UpdateMessage) -> None:
        envelope = self._create_cipher(peer).encrypt_envelope(message.encode())
        salt = self._updater.random.randbytes(_SALT_BYTES)
        sender = self._mask_sender(self._own_short_address, salt)
        body = self._append_tag(_FORMAT + sender.to_bytes(2) + salt + envelope)
        self._session.send_packet(BackbonePacket(PacketType.DATA, peer.address, body))

    def _mask_sender(self, short_address: int, salt: bytes) -> int:
        """Hide `short_address` from the hub. A second call restores it."""
        return short_address ^ int.from_bytes(self._updater.compute_tag(_KEY_DOMAIN + salt)[:2])

    def _create_cipher(self, peer: Member) -> EnvelopeCipher:
        return EnvelopeCipher(self._updater.identity, peer.public_key, _KEY_DOMAIN)

    def _append_tag(self, content: bytes) -> bytes:
        return content + self._updater.compute_tag(content)[:_TAG_BYTES]

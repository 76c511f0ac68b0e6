"""Keeps a flooded handheld reachable for the outsiders that it has written to.

A flood of the handheld's public address uses up the airtime that its gateway gives to it. A link has
an id that only its ends and the hubs between them know, and its own airtime. So the handheld opens a link to
each recent contact and identifies itself, after which LXMF clients send their replies on that link.
"""

import math
from collections import deque
from dataclasses import dataclass

from ridgemesh.backbone.link import KEEPALIVE_INTERVAL_S, Link
from ridgemesh.crypto.identity import Identity
from ridgemesh.messaging.lxmf.links import LinkTable

_CONTACT_LIFETIME_S = 1800.0
_CONTACT_COUNT_MAX = 3
# A gateway passes an invalid packet about every 100-200 s for as long as a flood lasts.
_FLOOD_PACKET_COUNT_MIN = 3
_FLOOD_WINDOW_S = 900.0
_SETUP_RETRY_S = 90.0
# A link dies unnoticed with the gateway's connection, so it is replaced, just before it would close as idle.
_REPLACEMENT_INTERVAL_S = KEEPALIVE_INTERVAL_S - 30


@dataclass(slots=True)
class _Contact:
    expires_at_s: float = -math.inf
    next_link_s: float = -math.inf
    pending_link: Link | None = None


class ReplyLinks:
    def __init__(self, identity: Identity, links: LinkTable) -> None:
        self.timer_s = math.inf
        self._identity = identity
        self._links = links
        self._contacts: dict[bytes, _Contact] = {}  # By public key, oldest first.
        self._flood_times_s: deque[float] = deque(maxlen=_FLOOD_PACKET_COUNT_MIN)

    def record_contact(self, public_key: bytes, now_s: float) -> None:
        """Record that the outsider with `public_key` has proven a message."""
        contact = self._contacts[public_key] = self._contacts.pop(public_key, _Contact())
        contact.expires_at_s = now_s + _CONTACT_LIFETIME_S
        if len(self._contacts) > _CONTACT_COUNT_MAX:
            del self._contacts[next(iter(self._contacts))]
        self.timer_s = now_s

    def record_invalid_packet(self, now_s: float) -> None:
        """Record a packet that failed decryption, or a link request, which counts until it is completed."""
        self._flood_times_s.append(now_s)
        self.timer_s = now_s

    def handle_link_established(self, link: Link, now_s: float) -> None:
        if not link.is_initiator and self._flood_times_s:
            self._flood_times_s.pop()
        contact = self._contacts.get(link.peer_public_key or b"")
        if contact and contact.pending_link is link:
            contact.pending_link, contact.next_link_s = None, now_s + _REPLACEMENT_INTERVAL_S
            link.send_identity(self._identity)
            self._links.flush_packets(now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.timer_s = math.inf
        if (
            len(self._flood_times_s) < _FLOOD_PACKET_COUNT_MIN
            or now_s > self._flood_times_s[0] + _FLOOD_WINDOW_S
        ):
            return
        for public_key, contact in self._contacts.items():
            if now_s < contact.expires_at_s:
                if now_s >= contact.next_link_s:
                    self._open_link(public_key, contact, now_s)
                self.timer_s = min(self.timer_s, contact.next_link_s)

    def _open_link(self, public_key: bytes, contact: _Contact, now_s: float) -> None:
        if contact.pending_link:
            contact.pending_link.close()
        contact.pending_link = self._links.open_outgoing_link(public_key, now_s)
        contact.next_link_s = now_s + _SETUP_RETRY_S
        self._links.flush_packets(now_s)

"""Keeps a flooded handheld reachable for the outsiders that it has written to.

A flood of the handheld's public address uses up the airtime that its gateway gives to it. A link has
an id that only its ends and the hubs between them know, and its own airtime. So the handheld opens a link to
each recent contact and identifies itself, after which LXMF clients send their replies on that link.
"""

import math
from collections import deque
from contextlib import suppress
from dataclasses import dataclass

from ridgemesh.backbone.link import KEEPALIVE_INTERVAL_S, Link
from ridgemesh.core.errors import StorageError
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.lxmf.links import LinkTable
from ridgemesh.messaging.store.contacts import list_proving_outsiders

_CONTACT_LIFETIME_S = 1800.0
_CONTACT_COUNT_MAX = 3
# A gateway passes an invalid packet about every 100-200 s for as long as a flood lasts.
_FLOOD_PACKET_COUNT_MIN = 3
_FLOOD_WINDOW_S = 900.0
_FLOOD_COUNTER = "flood_steady_s"  # When a flood was last seen, for a restart.
_RETRY_WINDOW_S = 60.0  # A stock client's attempts for one message count once.
# While a contact gives the handheld spare airtime, each proof extends it, so strangers get only this many.
_STRANGER_PROOF_COUNT, _STRANGER_PROOF_WINDOW_S = 5, 300.0
_SETUP_RETRY_S = 90.0
# A link dies unnoticed with the gateway's connection, so it is replaced, just before it would close as idle.
_REPLACEMENT_INTERVAL_S = KEEPALIVE_INTERVAL_S - 30


@dataclass(slots=True)
class _Contact:
    expires_at_s: float = -math.inf
    next_link_s: float = -math.inf
    pending_link: Link | None = None
    link: Link | None = None  # The newest that was established.


class ReplyLinks:
    def __init__(self, context: MessagingContext, links: LinkTable, now_s: float) -> None:
        self.timer_s = math.inf
        self._context = context
        self._links = links
        self._contacts: dict[bytes, _Contact] = {}  # By public key, oldest first.
        self._flood_times_s: deque[float] = deque(maxlen=_FLOOD_PACKET_COUNT_MIN)
        self._stranger_times_s: dict[bytes, float] = {}  # By message id.
        self._stranger_proof_times_s = deque([-math.inf] * _STRANGER_PROOF_COUNT, _STRANGER_PROOF_COUNT)
        if context.profile.is_radio:
            origin_s = now_s - context.clock.get_steady_s()
            for public_key, proven_s in list_proving_outsiders(context.store):
                self.record_contact(public_key, min(origin_s + proven_s, now_s))
            if flood_s := context.store.get_counter(_FLOOD_COUNTER):
                self._flood_times_s.extend([origin_s + flood_s] * _FLOOD_PACKET_COUNT_MIN)

    def record_contact(self, public_key: bytes, now_s: float) -> None:
        """Record that the outsider with `public_key` has proven a message."""
        contact = self._contacts[public_key] = self._contacts.pop(public_key, _Contact())
        contact.expires_at_s = now_s + _CONTACT_LIFETIME_S
        if len(self._contacts) > _CONTACT_COUNT_MAX:
            del self._contacts[next(iter(self._contacts))]
        self.timer_s = now_s

    def record_invalid_packet(self, now_s: float) -> None:
        """Record a packet other than a contact's message. A link request counts until it carries one."""
        self._flood_times_s.append(now_s)
        self.timer_s = now_s

    def record_stranger_message(self, message_id: bytes, now_s: float) -> None:
        times_s = self._stranger_times_s.items()
        self._stranger_times_s = {key: time_s for key, time_s in times_s if now_s < time_s + _RETRY_WINDOW_S}
        if message_id not in self._stranger_times_s:
            self._stranger_times_s[message_id] = now_s
            self.record_invalid_packet(now_s)

    def acquire_stranger_proof(self, now_s: float) -> bool:
        has_contact = any(now_s < contact.expires_at_s for contact in self._contacts.values())
        if has_contact and now_s < self._stranger_proof_times_s[0] + _STRANGER_PROOF_WINDOW_S:
            return False
        self._stranger_proof_times_s.append(now_s)
        return True

    def record_valid_link(self) -> None:
        if self._flood_times_s:
            self._flood_times_s.pop()

    def handle_route_change(self, now_s: float) -> None:
        """Replace the established links, because the gateway may have lost its connection."""
        for contact in self._contacts.values():
            if contact.pending_link is None:
                contact.next_link_s = self.timer_s = now_s

    def handle_link_closed(self, link: Link, now_s: float) -> None:
        """A stock client closes a link when a proof is late."""
        contact = self._contacts.get(link.peer_public_key or b"")
        if contact and contact.link is link and contact.pending_link is None:
            contact.next_link_s = self.timer_s = now_s

    def handle_link_established(self, link: Link, now_s: float) -> None:
        contact = self._contacts.get(link.peer_public_key or b"")
        if contact and contact.pending_link is link:
            contact.pending_link, contact.next_link_s = None, now_s + _REPLACEMENT_INTERVAL_S
            contact.link = link
            link.send_identity(self._context.identity)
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
            self._links.close_link(contact.pending_link)
        contact.pending_link = self._links.open_outgoing_link(public_key, now_s)
        contact.next_link_s = now_s + _SETUP_RETRY_S
        with suppress(StorageError):
            flood_s = self._context.clock.get_steady_s() - (now_s - self._flood_times_s[-1])
            self._context.store.advance_counter(_FLOOD_COUNTER, int(flood_s))
        self._links.flush_packets(now_s)

"""What all parts of an endpoint's messaging layer share."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Protocol

from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Member, Roster
from ridgemesh.messaging.model import Content, EventKind, InboxMessage, MessageEvent
from ridgemesh.messaging.network import NetworkProfile, PacketNetwork
from ridgemesh.messaging.store import MessageStore
from ridgemesh.radio.packet import Packet


class GroupKeys(Protocol):
    def get_confidential_group_key(self) -> bytes | None: ...

    def list_group_keys(self) -> list[bytes]: ...


@dataclass(frozen=True)
class MessagingContext:
    """One endpoint's credentials and ports. An outsider has no `roster` and `short_address` 0."""

    identity: Identity
    roster: Roster | None
    short_address: int
    network: PacketNetwork
    profile: NetworkProfile
    store: MessageStore
    random: Random
    get_utc_s: Callable[[], float]
    emit_event: Callable[[MessageEvent], None]
    group_keys: GroupKeys | None = None

    @property
    def lookup_timeout_s(self) -> float:
        return max(self.profile.lookup_timeout_s, self.network.retry_timeout_min_s)

    def find_member(self, address: bytes) -> Member | None:
        return self.roster.find_member(address) if self.roster else None

    def list_other_members(self) -> list[Member]:
        """Return the members that are not revoked, except this endpoint."""
        members = (member for member in self.roster or () if not member.is_revoked)
        return [member for member in members if member.short_address != self.short_address]

    def is_revoked(self, address: bytes) -> bool:
        return self.roster is not None and self.roster.is_revoked(address)

    def offer_packet(self, packet: Packet, now_s: float) -> bool:
        """Send `packet` if it has a route, and return whether the network accepted it."""
        return self.network.can_reach(packet.destination, now_s) and self.network.send_packet(packet, now_s)

    def accept_message(
        self, message_id: bytes, sender: bytes, content: Content, created_at_s: float, is_emergency: bool
    ) -> bool:
        """Save and show an authenticated message, which may then be proven. Return False for a duplicate."""
        message = InboxMessage(0, message_id, sender, content, created_at_s, self.get_utc_s(), is_emergency)
        if saved_message := self.store.add_inbox_message(message):
            self.emit_event(MessageEvent(EventKind.SHOWN, saved_message))
        return saved_message is not None

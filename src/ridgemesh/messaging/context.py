"""What all parts of an endpoint's messaging layer share."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property, lru_cache, partial
from random import Random
from typing import Protocol

from ridgemesh.core.errors import StorageError
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet
from ridgemesh.crypto.envelope import PairwiseKeys, derive_pairwise_keys
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Member, Role, Roster
from ridgemesh.messaging.clock import HostPort, SteadyClock
from ridgemesh.messaging.log_port import IncidentLogPort
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    FIX_AGE_S_MAX,
    InboxMessage,
    MessageEvent,
    OutboxMessage,
)
from ridgemesh.messaging.network import NetworkProfile, PacketNetwork
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.positions import Position, find_last_sent_fix
from ridgemesh.messaging.versioned.core import AUTHOR_PREFIX_BYTES, INCARNATION_BYTES, Value

_KEY_CACHE_SIZE = 1024
_INCARNATION_COUNTER = "incarnation"


def list_recipient_addresses(member: Member) -> list[bytes]:
    """Return the addresses whose messages `member` receives and proves."""
    return [member.address, COMMAND_RECIPIENT] if member.role is Role.COORDINATOR else [member.address]


class GroupKeys(Protocol):
    def get_confidential_group_key(self) -> bytes | None: ...

    def get_nearby_group_key(self) -> bytes: ...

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
    events: list[MessageEvent] = field(default_factory=list)  # Until `Messenger.take_events`.
    group_keys: GroupKeys | None = None
    host: HostPort | None = None  # None if the driver guarantees a correct UTC and enough storage.
    is_own_device_revoked: Callable[[], bool] = lambda: False
    incident_log: IncidentLogPort | None = None  # Only a coordinator has one.

    @cached_property
    def clock(self) -> SteadyClock:
        return SteadyClock(self.store, self.host, self.get_utc_s)

    @cached_property
    def get_pairwise_keys(self) -> Callable[[bytes], PairwiseKeys]:
        """A function that returns the keys shared with the member at an address, which may be revoked."""
        return lru_cache(_KEY_CACHE_SIZE)(self._derive_pairwise_keys)

    def _derive_pairwise_keys(self, address: bytes) -> PairwiseKeys:
        member = self.roster.find_record(address) if self.roster else None
        if member is None:
            raise StorageError(f"the roster is older than the outbox, and lacks recipient {address.hex()}")
        return derive_pairwise_keys(self.identity, member.public_key)

    @property
    def lookup_timeout_s(self) -> float:
        return max(self.profile.lookup_timeout_s, self.network.get_retry_timeout_s(UPLINK_ADDRESS) / 2)

    def emit_event(self, event: MessageEvent) -> None:
        """Queue `event` for the driver, after the commit of any enclosing transaction."""
        self.store.call_after_commit(partial(self.events.append, event))

    def find_member(self, address: bytes) -> Member | None:
        return self.roster.find_member(address) if self.roster else None

    def get_member(self, short_address: int) -> Member | None:
        return self.roster.get_member(short_address) if self.roster else None

    def list_other_coordinators(self) -> list[Member]:
        if self.roster is None:
            return []
        addresses = self.roster.list_short_addresses(Role.COORDINATOR)
        return [self.roster.read_record(address) for address in addresses if address != self.short_address]

    def list_other_members(self) -> list[Member]:
        """Return the members that are not revoked, except this endpoint."""
        members = (member for member in self.roster or () if not member.is_revoked)
        return [member for member in members if member.short_address != self.short_address]

    def is_revoked(self, address: bytes) -> bool:
        return self.roster is not None and self.roster.is_revoked(address)

    def get_author(self, message: InboxMessage | OutboxMessage) -> bytes:
        """Return the address of the member or outsider that wrote `message`."""
        return message.author or (
            message.sender if isinstance(message, InboxMessage) else self.identity.address
        )

    def is_from_coordinator(self, message: InboxMessage | OutboxMessage) -> bool:
        author = self.roster.find_record(self.get_author(message)) if self.roster else None
        return author is not None and author.role is Role.COORDINATOR

    def measure_lifetime_s(self, message: OutboxMessage) -> float:
        """Return the time until `message` expires."""
        age_s = self.clock.measure_age_s(message.created_at_s, message.clock_offset_s)
        return message.expires_at_s - message.created_at_s - age_s

    def get_writer(self) -> bytes:
        """Return this node's writer id for versioned records. A new database has a new incarnation."""
        incarnation = self.store.get_counter(_INCARNATION_COUNTER) or self.store.advance_counter(
            _INCARNATION_COUNTER, self.random.randrange(1, 256**INCARNATION_BYTES)
        )
        return self.identity.address[:AUTHOR_PREFIX_BYTES] + incarnation.to_bytes(INCARNATION_BYTES)

    def find_value_author(self, value: Value) -> Member | None:
        return next((m for m in self.roster or () if m.address.startswith(value.author_prefix)), None)

    def find_own_position(self) -> Position | None:
        """Return the newest fix of itself that this device has sent. An unknown age is `FIX_AGE_S_MAX`."""
        fix = find_last_sent_fix(self.store)
        if fix is None:
            return None
        if self.clock.is_age_unknown(fix.created_at_s, fix.clock_offset_s) or fix.fix_age_s >= FIX_AGE_S_MAX:
            fixed_at_s = self.get_utc_s() - FIX_AGE_S_MAX
        else:
            fixed_at_s = self.clock.convert_time_s(fix.created_at_s, fix.clock_offset_s) - fix.fix_age_s
        return Position(self.identity.address, fix.location, fixed_at_s)

    def record_contact(self, address: bytes, heard_at_s: float, is_shared: bool) -> None:
        """Note that the member was heard. Unless a shared message shows that, tell the other coordinators."""
        offset_s, member = self.clock.get_offset_s(), self.find_member(address)
        if self.incident_log and not is_shared and member and member.role is Role.HANDHELD:
            self.incident_log.append_contact(address, heard_at_s, offset_s)
        self.store.record_contact(address, heard_at_s, offset_s)

    def offer_packet(self, packet: Packet, now_s: float) -> bool:
        """Send `packet` if it has a route, and return whether the network accepted it."""
        return self.network.can_reach(packet.destination, now_s) and self.network.send_packet(packet, now_s)

"""What the live feeds share: the members' positions, and the choice of one coordinator to send them."""

import time
from collections.abc import Callable
from hashlib import sha256

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.incident.messages import ForwardedFix
from ridgemesh.incident.replica import Replica
from ridgemesh.incident.streams.arbiter import ArbitratingReplica
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store.positions import (
    Position,
    get_newest_fix_key,
    list_newest_positions,
    list_shared_position_senders,
)

POLL_INTERVAL_S = 1.0
_START_WAIT_S_MAX = 45.0  # For a slow peer's first reply.


class FeedArbiter:
    """Decides whether this node forwards the items that every coordinator has."""

    def __init__(
        self,
        replica: Replica | ArbitratingReplica | None = None,
        get_time_s: Callable[[], float] = time.monotonic,
    ) -> None:
        self._replica = replica
        self._get_time_s = get_time_s
        self._start_deadline_s = get_time_s() + _START_WAIT_S_MAX

    @property
    def is_isolated(self) -> bool:
        return self._replica is not None and self._replica.is_isolated

    def acquire_feed(self, server_name: str | None, is_working: bool = True) -> bool:
        """`server_name` must be equal only for the same map server. With None, no other node takes over."""
        replica = self._replica
        if replica and (self._is_starting(replica) or replica.is_catching_up):
            return False  # The cancellation of an SOS may be still to come.
        if replica is None or server_name is None:
            return True
        return replica.acquire_lease(sha256(server_name.encode()).digest(), self._get_time_s(), is_working)

    def _is_starting(self, replica: Replica | ArbitratingReplica) -> bool:
        """A slow peer is awaited only once, because a flapping uplink would renew that wait without end."""
        now_s = self._get_time_s()
        if not replica.is_log_incomplete(now_s):
            self._start_deadline_s = now_s
        return now_s < self._start_deadline_s

    def is_fix_obsolete(self, server_name: str | None, position: Position) -> bool:
        """Return whether another coordinator forwards a newer fix, which it has received privately."""
        if self._replica is None or server_name is None:
            return False
        return self._replica.leases.has_newer_fix(_describe_fix(server_name, position), self._get_time_s())

    def announce_fix(self, server_name: str | None, position: Position) -> None:
        if self._replica and server_name:
            self._replica.leases.announce_fix(_describe_fix(server_name, position), self._get_time_s())

    def is_fix_key_obsolete(self, server_name: str, address: bytes, fix_key: int) -> bool:
        """Like `is_fix_obsolete`, but by the sender's order key, which no coordinator's clock affects."""
        fix = ForwardedFix(_get_item_id(server_name, address), fix_key)
        return self._replica is not None and self._replica.leases.has_newer_fix(fix, self._get_time_s())

    def announce_fix_key(self, server_name: str, address: bytes, fix_key: int) -> None:
        """Tell the online peers, and those that connect soon afterwards."""
        if self._replica:
            fix, now_s = ForwardedFix(_get_item_id(server_name, address), fix_key), self._get_time_s()
            self._replica.leases.retain_fix(fix, now_s)
            self._replica.leases.announce_fix(fix, now_s)


def _get_item_id(server_name: str, address: bytes) -> bytes:
    return sha256(server_name.encode() + address).digest()


def _describe_fix(server_name: str, position: Position) -> ForwardedFix:
    return ForwardedFix(_get_item_id(server_name, position.address), max(int(position.fixed_at_s), 0))


class MemberPositions:
    """Follows the inbox, so that a poll reads only the positions that have changed."""

    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._positions: dict[bytes, tuple[Member, Position]] = {}
        self.fix_keys: dict[bytes, int] = {}  # By address: the order key of the last read position.
        self._row_id = self._roster_number = 0

    def read_positions(self) -> dict[bytes, tuple[Member, Position]]:
        """Return the newest positions by address. Anyone may send a location, so only members count."""
        context = self._context
        assert context.roster is not None
        if context.roster.number != self._roster_number:
            self._positions, self._row_id, self._roster_number = {}, 0, context.roster.number
        newest_messages = context.store.list_inbox(limit=1)
        for position in list_newest_positions(context.store, self._row_id):
            if member := context.find_member(position.address):
                self._positions[position.address] = member, position
                self.fix_keys[position.address] = get_newest_fix_key(context.store, position.address)
        self._row_id = newest_messages[0].row_id if newest_messages else 0
        return self._positions

    def list_forwarded_positions(self, is_log_forwarded: bool) -> list[tuple[Member, Position]]:
        """Return the last read positions, without those of the incident log unless `is_log_forwarded`."""
        omitted = set() if is_log_forwarded else set(list_shared_position_senders(self._context.store))
        return [
            (member, position)
            for member, position in self._positions.values()
            if member.address not in omitted or member.role is not Role.HANDHELD
        ]

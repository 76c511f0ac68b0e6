"""What the live feeds share: the members' positions, and the choice of one coordinator to send them."""

import time
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Member
from ridgemesh.incident.streams.arbiter import ArbitratingReplica
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store.positions import (
    FeedFix,
    Position,
    count_private_position_senders,
    find_own_feed_fix,
    list_feed_fixes,
)

POLL_INTERVAL_S = 1.0
_PRIVATE_REPORT_AGE_S_MAX = 1800
_START_WAIT_S_MAX = 45.0  # For a slow peer's first reply.


class FeedArbiter:
    """Decides whether this node forwards the items that every coordinator has."""

    def __init__(
        self,
        replica: ArbitratingReplica | None = None,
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

    def acquire_item(self, server_name: str | None, item_id: bytes, is_working: bool) -> bool:
        """Elect one of the coordinators that have a private item, which the feed's lease holder may lack."""
        if self._replica is None or server_name is None:
            return True
        lease_id = sha256(item_id + server_name.encode()).digest()
        self._replica.acquire_lease(lease_id, now_s := self._get_time_s(), is_working)
        # An SOS skips the contention period.
        return not self._replica.leases.is_leased_to_peer(lease_id, now_s)

    def _is_starting(self, replica: ArbitratingReplica) -> bool:
        """A slow peer is awaited only once, because a flapping uplink would renew that wait without end."""
        now_s = self._get_time_s()
        if not replica.is_log_incomplete(now_s):
            self._start_deadline_s = now_s
        return now_s < self._start_deadline_s


class MemberPositions:
    """Follows the inbox, so that a poll reads only the positions that have changed.

    A coordinator reads only those of the incident log, so that each lease holder has the same newest fix.
    """

    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._positions: dict[bytes, tuple[Member, Position]] = {}
        self.fixes: dict[bytes, FeedFix] = {}  # By address, as last read.
        self._row_id = self._roster_number = 0

    def read_positions(self) -> dict[bytes, tuple[Member, Position]]:
        """Return the newest positions by address. Anyone may send a location, so only members count."""
        context = self._context
        assert context.roster is not None
        if context.roster.number != self._roster_number:
            self._positions, self._row_id, self._roster_number = {}, 0, context.roster.number
        newest_messages = context.store.list_inbox(limit=1)
        fixes = list_feed_fixes(context.store, self._row_id, context.incident_log is not None)
        if context.incident_log and (own_fix := find_own_feed_fix(context.store, context.identity.address)):
            fixes.append(own_fix)
        for fix in fixes:
            if member := context.find_member(fix.position.address):
                self._positions[member.address], self.fixes[member.address] = (member, fix.position), fix
        self._row_id = newest_messages[0].row_id if newest_messages else 0
        return self._positions

    def list_forwarded_positions(self, is_log_forwarded: bool) -> list[tuple[Member, Position]]:
        """Return the last read positions, of which a coordinator forwards none without the lease."""
        return (
            list(self._positions.values()) if is_log_forwarded or self._context.incident_log is None else []
        )

    def count_private_senders(self) -> int | None:
        """Return how many senders have recently reported only to this coordinator. No feed forwards them."""
        context = self._context
        oldest_s = context.clock.get_steady_s() - _PRIVATE_REPORT_AGE_S_MAX
        with suppress(StorageError):
            return count_private_position_senders(context.store, oldest_s) if context.incident_log else 0
        return None

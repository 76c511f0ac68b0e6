"""Selects the one coordinator, the *owner*, to which a gateway forwards a handheld's packet for `command`.

All gateways rank the responsive coordinators by the same hash, and so select the same few. A handheld
therefore keeps its owner when it moves, and few streams of the log are active.
"""

import math
import struct
from dataclasses import dataclass, fields
from hashlib import blake2s
from operator import attrgetter

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Role, Roster

OWNER_COUNT_MAX = 8
OWNER_POLL_INTERVAL_S = 30.0
SILENCE_TIMEOUT_S = 2.5 * OWNER_POLL_INTERVAL_S

_INITIAL_TIMEOUT_S = 3.0
_TIMEOUT_RANGE_S = (1.0, 30.0)
_SEARCH_INTERVAL_S = 5.0  # Between two routine packets that go to every coordinator of the roster.
_OWNER = struct.Struct(">HddIfff")


@dataclass(slots=True)
class _Owner:
    address: int
    heard_at_s: float
    deadline_s: float = math.inf  # For the first result since the oldest unanswered packet was sent.
    timed_id: int = 0  # One delivery at a time measures the round trip, as in TCP.
    timed_lead_s: float = math.inf  # `heard_at_s` minus the send time of `timed_id`, or infinity.
    round_trip_s: float = 0.0  # Smoothed, or 0 until it is measured.
    deviation_s: float = 0.0

    @property
    def timeout_s(self) -> float:
        if not self.round_trip_s:
            return _INITIAL_TIMEOUT_S
        timeout_s = self.round_trip_s + max(4 * self.deviation_s, self.round_trip_s)
        return min(max(timeout_s, _TIMEOUT_RANGE_S[0]), _TIMEOUT_RANGE_S[1])

    def record_contact(self, now_s: float) -> None:
        self.timed_lead_s += now_s - self.heard_at_s
        self.heard_at_s, self.deadline_s = now_s, math.inf


_get_values = attrgetter(*(field.name for field in fields(_Owner)))


def compute_rank(*short_addresses: int) -> bytes:
    """Return the rendezvous hash of `short_addresses`. The lowest hash wins."""
    return blake2s(b"".join(address.to_bytes(2) for address in short_addresses), digest_size=8).digest()


class OwnerTable:
    __slots__ = ("_buffer", "_roster", "_searched_at_s")

    STATE_BYTES = OWNER_COUNT_MAX * _OWNER.size

    def __init__(self, arena: Arena, roster: Roster) -> None:
        self._buffer = arena.allocate_buffer("command_owners", self.STATE_BYTES)
        self._roster = roster
        self._searched_at_s = -math.inf

    def record_poll(self, coordinator: int, can_own: bool, now_s: float) -> bool:
        """Return whether `coordinator` is now an owner."""
        owners = self._load_owners()
        if can_own:
            owners.setdefault(coordinator, _Owner(coordinator, now_s)).record_contact(now_s)
        else:
            owners.pop(coordinator, None)
        return coordinator in self._store_owners(owners, now_s)

    def record_result(self, coordinator: int, delivery_id: int, now_s: float, is_busy: bool = False) -> None:
        """Record the answer of `coordinator` to a packet for `command`. One that `is_busy` is skipped."""
        if self._roster.get_role(coordinator) is not Role.COORDINATOR:
            return
        owners = self._load_owners()
        owner = owners.setdefault(coordinator, _Owner(coordinator, now_s))
        owner.record_contact(now_s)
        if is_busy:
            owner.deadline_s = now_s
        if delivery_id == owner.timed_id and owner.timed_lead_s < math.inf:
            sample_s, owner.timed_lead_s = max(owner.timed_lead_s, 1e-3), math.inf
            if not owner.round_trip_s:
                owner.round_trip_s, owner.deviation_s = sample_s, sample_s / 2
            owner.deviation_s += (abs(sample_s - owner.round_trip_s) - owner.deviation_s) / 4
            owner.round_trip_s += (sample_s - owner.round_trip_s) / 8
        self._store_owners(owners, now_s)

    def select_owner(
        self, handheld: int, delivery_id: int, now_s: float, search_delay_s: float = 0
    ) -> tuple[int, float] | None:
        """Return the owner for one attempt and its timeout, or None for a search among all coordinators.

        A search requires that every owner has been unresponsive for `search_delay_s`.
        """
        owners = self._load_owners()
        responsive = [owner for owner in owners.values() if _is_responsive(owner, now_s)]
        is_silent = not any(_is_responsive(owner, now_s - search_delay_s) for owner in owners.values())
        if is_silent and (not owners or now_s >= self._searched_at_s + _SEARCH_INTERVAL_S):
            self._searched_at_s = now_s
            return None
        owner = min(responsive or owners.values(), key=lambda owner: compute_rank(handheld, owner.address))
        owner.deadline_s = min(owner.deadline_s, now_s + owner.timeout_s)
        timed_age_s = now_s - owner.heard_at_s + owner.timed_lead_s
        if timed_age_s > _TIMEOUT_RANGE_S[1]:
            owner.timed_id, owner.timed_lead_s = delivery_id, owner.heard_at_s - now_s
        self._store_owners(owners, now_s)
        return owner.address, owner.timeout_s

    def list_owners(self, now_s: float) -> list[int]:
        return [owner.address for owner in self._load_owners().values() if _is_responsive(owner, now_s)]

    def _load_owners(self) -> dict[int, _Owner]:
        return {
            values[0]: _Owner(*values)
            for values in _OWNER.iter_unpack(self._buffer)
            if values[0] and self._roster.get_role(values[0]) is Role.COORDINATOR
        }

    def _store_owners(self, owners: dict[int, _Owner], now_s: float) -> list[int]:
        """Store the best `OWNER_COUNT_MAX` of `owners`, and return their addresses."""
        kept = list(owners.values())
        if len(kept) > OWNER_COUNT_MAX:
            kept.remove(max(kept, key=lambda o: (not _is_responsive(o, now_s), compute_rank(o.address))))
        data = b"".join(_OWNER.pack(*_get_values(owner)) for owner in kept)
        self._buffer[:] = data.ljust(self.STATE_BYTES, b"\0")
        return [owner.address for owner in kept]


def _is_responsive(owner: _Owner, now_s: float) -> bool:
    return now_s < min(owner.deadline_s, owner.heard_at_s + SILENCE_TIMEOUT_S)

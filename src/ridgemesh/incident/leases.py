"""Selects one coordinator for a task: feeding a map server, or sending one author's shared messages."""

import math
import struct
from collections import OrderedDict
from collections.abc import Callable, Mapping
from typing import NamedTuple

from msgspec import Struct

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.gateway.log_store.messages import Count

CLOCK_TOLERANCE_S = 2.0  # A claim has whole seconds, and takes time to arrive.
TASK_LEASE_ID_BYTES = 8  # The length of an id selects its timing, so it differs from that of an outbox lease.

_LEASE_COUNT_MAX = 1024
_OUTBOX_LEASE_ID_BYTES = 2
# Only the `_SUCCESSOR_COUNT` online peers with the lowest addresses get every claim. Other peers get an
# outbox claim that lasts `_LONG_CLAIM_FACTOR` times as long, so the traffic is nearly linear.
_SUCCESSOR_COUNT, _LONG_CLAIM_FACTOR = 4, 10
_LONG_CLAIM_GAP_S, _LONG_CLAIM_BURST_S = 0.2, 60.0  # For all leases of a node together.


class LeaseClaim(Struct, array_like=True, omit_defaults=True, tag=4):
    """The sender is doing the task that `lease_id` stands for, such as forwarding the log to a map server."""

    lease_id: bytes
    utc_s: Count  # For an author's messages, the clock by which they expire. Otherwise the sender's.
    is_long: bool = False


class LeaseClock(Struct, array_like=True, tag=8):
    """Repeats the clock of a third coordinator's `LeaseClaim`, and claims nothing."""

    lease_id: bytes
    utc_s: Count


class _Timing(NamedTuple):
    claim_interval_s: float
    duration_s: float
    contention_s: float  # A simultaneous claim arrives within this time.


class _PeerClaim(NamedTuple):
    expires_at_s: float
    clock_lead_s: float  # Of this node's clock over the claimant's, with the latency of the claim.


_FEED_TIMING = _Timing(3.0, 10.0, 0.9)
_OUTBOX_TIMING = _Timing(10.0, 32.0, 5.0)  # It is held for hours, also over satellite links.


def get_outbox_lease_id(author: int) -> bytes:
    """Return the id of the lease for which the coordinator at the short address `author` has priority."""
    return author.to_bytes(_OUTBOX_LEASE_ID_BYTES)


def _get_clock_id(lease_id: bytes, created_at_s: float) -> bytes:
    return lease_id + struct.pack(">d", created_at_s)


def _get_timing(lease_id: bytes) -> _Timing:
    return _OUTBOX_TIMING if len(lease_id) == _OUTBOX_LEASE_ID_BYTES else _FEED_TIMING


class Leases:
    """The first claimant keeps a lease while it renews its claim. Of two, the lower address does."""

    def __init__(
        self,
        own_short_address: int,
        list_peers: Callable[[float], list[int]],
        send_message: Callable[[list[int], LeaseClaim | LeaseClock, float], None],
        get_utc_s: Callable[[], float],
    ) -> None:
        self._get_utc_s = get_utc_s
        self._own_short_address = own_short_address
        self._list_peers, self._send_message = list_peers, send_message
        self._long_claim_allowed_s = -math.inf
        self._vacant_since_s: dict[bytes, float] = {}  # By lease id: the last claim or first query.
        self._long_claim_times_s: dict[bytes, dict[int, float]] = {}  # By lease and recipient.
        self._own_claim_times_s: dict[bytes, float] = {}
        self._lease_starts_s: dict[bytes, float] = {}
        self._peer_claims: OrderedDict[bytes, _PeerClaim] = OrderedDict()
        self._clock_origins_s: OrderedDict[bytes, float] = OrderedDict()  # Of peers' claims, at `now_s` 0.
        # By lease and then by clock id. A message has its own id if the author's clock was set since.
        self._own_origins_s: dict[bytes, dict[bytes, float]] = {}

    def acquire_lease(
        self,
        lease_id: bytes,
        now_s: float,
        is_working: bool = True,
        clocks_s: Mapping[float, float] | None = None,
    ) -> bool:
        """Return whether this node does the task. Call it repeatedly.

        `clocks_s` maps the creation time of each pending message to the present time by the same clock.
        Unless `is_working`, this node claims nothing, and attempts the task only while no peer has it.
        """
        if not is_working:
            self._own_claim_times_s.pop(lease_id, None)
            return not self.is_leased_to_peer(lease_id, now_s)
        if self.is_leased_to_peer(lease_id, now_s):
            return False
        timing = _get_timing(lease_id)
        if not self._is_claimant(lease_id, now_s):
            is_author = lease_id == get_outbox_lease_id(self._own_short_address)
            if timing is _OUTBOX_TIMING and not is_author and not self._is_own_turn(lease_id, now_s):
                return False
            self._lease_starts_s[lease_id] = now_s + (0 if is_author else timing.contention_s)
        times_s = clocks_s or {}
        utc_s = [self._get_utc_s(), *times_s.values()][-1]
        origins_s = {
            _get_clock_id(lease_id, created_at_s): time_s - now_s
            for created_at_s, time_s in times_s.items()
            if abs(time_s - utc_s) > CLOCK_TOLERANCE_S
        } | {lease_id: utc_s - now_s}
        is_changed = (
            lease_id not in self._own_claim_times_s
            or abs(origins_s[lease_id] - self._own_origins_s[lease_id][lease_id]) > CLOCK_TOLERANCE_S
            or bool(origins_s.keys() - self._own_origins_s[lease_id].keys())
        )
        if is_changed or now_s >= self._own_claim_times_s[lease_id] + timing.claim_interval_s:
            self._own_claim_times_s[lease_id], self._own_origins_s[lease_id] = now_s, origins_s
            self._send_claim(lease_id, is_changed, now_s)
        return now_s >= self._lease_starts_s[lease_id]

    def _is_own_turn(self, lease_id: bytes, now_s: float) -> bool:
        """Stagger takeovers by address, so that claims lost at a congested hub do not multiply its load."""
        peers = self._list_peers(now_s)
        index = sum(p < self._own_short_address and get_outbox_lease_id(p) != lease_id for p in peers)
        delay_s = _OUTBOX_TIMING.duration_s * (1 + index // _SUCCESSOR_COUNT)
        return index < _SUCCESSOR_COUNT or now_s >= self._vacant_since_s.setdefault(lease_id, now_s) + delay_s

    def _send_claim(self, lease_id: bytes, is_changed: bool, now_s: float) -> None:
        peers, timing = self._list_peers(now_s), _get_timing(lease_id)
        successor_count = _SUCCESSOR_COUNT if timing is _OUTBOX_TIMING else len(peers)
        for message in self._create_claim(lease_id, now_s):
            self._send_message(peers[:successor_count], message, now_s)
        long_interval_s = _LONG_CLAIM_FACTOR * timing.claim_interval_s
        sent_times_s = {} if is_changed else self._long_claim_times_s[lease_id]
        others = peers[successor_count:]
        due_peers = [peer for peer in others if now_s >= sent_times_s.get(peer, -math.inf) + long_interval_s]
        start_s = max(self._long_claim_allowed_s, now_s - _LONG_CLAIM_BURST_S)
        del due_peers[max(int((now_s - start_s) / _LONG_CLAIM_GAP_S), 0) :]
        self._long_claim_allowed_s = start_s + _LONG_CLAIM_GAP_S * len(due_peers)
        sent_times_s |= dict.fromkeys(due_peers, now_s)
        self._long_claim_times_s[lease_id] = {p: sent_times_s[p] for p in others if p in sent_times_s}
        for message in self._create_claim(lease_id, now_s, is_long=True):
            self._send_message(due_peers, message, now_s)

    def is_leased_to_peer(self, lease_id: bytes, now_s: float) -> bool:
        claim = self._peer_claims.get(lease_id)
        return claim is not None and now_s < claim.expires_at_s

    def get_clock_lead_s(self, lease_id: bytes) -> float:
        """Return how far this node's clock is ahead of that of the peer that has `lease_id`."""
        return self._peer_claims[lease_id].clock_lead_s

    def record_clock(self, message: LeaseClaim | LeaseClock, now_s: float) -> None:
        insert_bounded(self._clock_origins_s, message.lease_id, message.utc_s - now_s, _LEASE_COUNT_MAX)

    def get_lease_time_s(self, lease_id: bytes, created_at_s: float, now_s: float) -> float | None:
        """Return the present Unix time by the clock that dated a message `created_at_s`, if it is known."""
        origins_s = self._clock_origins_s
        origin_s = origins_s.get(_get_clock_id(lease_id, created_at_s), origins_s.get(lease_id))
        return None if origin_s is None else now_s + origin_s

    def receive_claim(self, peer: int, claim: LeaseClaim, now_s: float) -> None:
        lease_id = claim.lease_id
        if len(lease_id) == _OUTBOX_LEASE_ID_BYTES:
            self._vacant_since_s[lease_id] = now_s
        self._long_claim_times_s.get(lease_id, {}).pop(peer, None)  # `peer` has missed this node's claim.
        has_priority = peer < self._own_short_address or lease_id == get_outbox_lease_id(peer)
        if lease_id != get_outbox_lease_id(self._own_short_address) and (
            has_priority or not self._is_claimant(lease_id, now_s)
        ):
            duration_s = _get_timing(lease_id).duration_s * (_LONG_CLAIM_FACTOR if claim.is_long else 1)
            peer_claim = _PeerClaim(now_s + duration_s, max(int(self._get_utc_s()) - claim.utc_s, 0))
            insert_bounded(self._peer_claims, lease_id, peer_claim, _LEASE_COUNT_MAX)
            self._own_claim_times_s.pop(lease_id, None)

    def list_claims(self, peer: int, now_s: float) -> list[LeaseClaim | LeaseClock]:
        """Return the messages for the newly connected `peer`. Only successors repeat other nodes' clocks."""
        index = sum(peer != other < self._own_short_address for other in self._list_peers(now_s))
        for sent_times_s in self._long_claim_times_s.values():
            sent_times_s.pop(peer, None)
        clocks = (
            LeaseClock(key, max(int(now_s + origin_s), 0))
            for key, origin_s in self._clock_origins_s.items()
            if index < _SUCCESSOR_COUNT and self.is_leased_to_peer(key[:_OUTBOX_LEASE_ID_BYTES], now_s)
        )
        own_ids = (key for key in self._own_claim_times_s if self._is_claimant(key, now_s))
        return [*clocks, *(message for key in own_ids for message in self._create_claim(key, now_s))]

    def _create_claim(
        self, lease_id: bytes, now_s: float, is_long: bool = False
    ) -> list[LeaseClaim | LeaseClock]:
        times_s = {
            key: max(int(now_s + origin_s), 0) for key, origin_s in self._own_origins_s[lease_id].items()
        }
        return [
            LeaseClaim(key, time_s, is_long) if key == lease_id else LeaseClock(key, time_s)
            for key, time_s in times_s.items()
        ]

    def _is_claimant(self, lease_id: bytes, now_s: float) -> bool:
        return now_s < self._own_claim_times_s.get(lease_id, -math.inf) + _get_timing(lease_id).duration_s

"""Selects one sender among the coordinators whose feeds lead to the same map server."""

import math
from collections import OrderedDict
from collections.abc import Callable

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.incident.messages import FeedClaim

CLAIM_INTERVAL_S = 3.0
LEASE_DURATION_S = 10.0

_CONTENTION_TIME_S = 0.9  # A simultaneous claim arrives within this time.
_FEED_COUNT_MAX = 256


class FeedLeases:
    """The first claimant keeps a feed while it renews its claim. Of two claimants, the lower address does."""

    def __init__(self, own_short_address: int, send_to_peers: Callable[[FeedClaim, float], None]) -> None:
        self._own_short_address = own_short_address
        self._send_to_peers = send_to_peers
        self._own_claim_times_s: dict[bytes, float] = {}
        self._lease_starts_s: dict[bytes, float] = {}
        self._peer_claim_times_s: OrderedDict[bytes, float] = OrderedDict()

    def acquire_lease(self, feed_id: bytes, now_s: float) -> bool:
        """Return whether this node is the sender. Call it repeatedly, and only while the feed works."""
        if self.is_leased_to_peer(feed_id, now_s):
            return False
        if not self._is_claimant(feed_id, now_s):
            self._lease_starts_s[feed_id] = now_s + _CONTENTION_TIME_S
        if now_s >= self._own_claim_times_s.get(feed_id, -math.inf) + CLAIM_INTERVAL_S:
            self._own_claim_times_s[feed_id] = now_s
            self._send_to_peers(FeedClaim(feed_id), now_s)
        return now_s >= self._lease_starts_s[feed_id]

    def is_leased_to_peer(self, feed_id: bytes, now_s: float) -> bool:
        return now_s < self._peer_claim_times_s.get(feed_id, -math.inf) + LEASE_DURATION_S

    def receive_claim(self, peer: int, claim: FeedClaim, now_s: float) -> None:
        if peer < self._own_short_address or not self._is_claimant(claim.feed_id, now_s):
            insert_bounded(self._peer_claim_times_s, claim.feed_id, now_s, _FEED_COUNT_MAX)

    def list_own_claims(self, now_s: float) -> list[FeedClaim]:
        return [FeedClaim(key) for key in self._own_claim_times_s if self._is_claimant(key, now_s)]

    def _is_claimant(self, feed_id: bytes, now_s: float) -> bool:
        return now_s < self._own_claim_times_s.get(feed_id, -math.inf) + LEASE_DURATION_S

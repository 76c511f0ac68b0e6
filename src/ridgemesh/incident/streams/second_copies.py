"""Tracks the entries of this node's stream whose second copy a proof or an API response awaits."""

import math
from collections.abc import Callable, Iterable

from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.streams.publisher import Publisher
from ridgemesh.incident.streams.store_writer import StoreWriter

_PEER_TIMEOUT_S = 2.0  # In addition to three round trips.
_TIMEOUT_S = 45.0  # Bounds the wait if hundreds of gateways time out in sequence.
_REQUEST_INTERVAL_S = 0.5


class SecondCopies:
    """A wait ends when a gateway or a peer has the entry. Peers are queried only if no gateway responds.

    `has_uplink()` is true while the uplink is ready or connecting.
    """

    def __init__(
        self, log: IncidentLog, publisher: Publisher, writer: StoreWriter, has_uplink: Callable[[], bool]
    ) -> None:
        self.timer_s = math.inf
        self._log, self._publisher, self._writer, self._has_uplink = log, publisher, writer, has_uplink
        self._waits: dict[bytes, tuple[int, float]] = {}  # The sequence number and start time, by key.
        self._storable_at_s = -math.inf  # The last time at which a gateway's or peer's reply was expected.

    def add_wait(self, key: bytes, sequence: int, now_s: float) -> None:
        self._waits.setdefault(key, (sequence, now_s))
        self._writer.schedule_write(True, now_s)
        self.timer_s = now_s

    def list_pending_keys(self) -> list[bytes]:
        return [*self._waits, *self._log.unreplicated_keys]

    def is_any_pending(self, keys: Iterable[bytes]) -> bool:
        return any(key in self._waits or key in self._log.unreplicated_keys for key in keys)

    def count_single_copies(self, end_sequence: int) -> int:
        gaps = self._writer.stored.list_gaps(self._publisher.acknowledged_end, end_sequence)
        return sum(end - start for start, end in gaps)

    def update_waits(self, is_awaiting_peers: bool, now_s: float) -> None:
        if not self._waits:
            return
        publisher, writer = self._publisher, self._writer
        links = [publisher.peers[peer].link for peer in publisher.list_online_peers(now_s)]
        may_store = writer.may_store
        if may_store or is_awaiting_peers:
            self._storable_at_s = now_s
        peer_timeout_s = _PEER_TIMEOUT_S + 3 * min(link.round_trip_s for link in links) if links else 0
        self._waits = {
            key: (sequence, start_s)
            for key, (sequence, start_s) in self._waits.items()
            if sequence not in writer.stored
            and sequence >= publisher.acknowledged_end
            and now_s <= min(max(start_s, self._storable_at_s) + peer_timeout_s, start_s + _TIMEOUT_S)
            and (links or self._storable_at_s == now_s)
            and self._has_uplink()
        }
        if self._waits and not writer.list_usable_gateways() and now_s >= self.timer_s:
            publisher.schedule_push(True, now_s, requests_acknowledgement=True)
        if now_s >= self.timer_s or not self._waits:
            self.timer_s = now_s + _REQUEST_INTERVAL_S if self._waits else math.inf

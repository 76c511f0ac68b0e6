"""Follows the peers' streams: merges their pushes, and fetches the remaining entries, newest first.

One request is outstanding at a time, so a slow uplink carries one window regardless of the peer count.
"""

import math
from collections import Counter
from dataclasses import dataclass, field

from ridgemesh.core.ranges import RangeSet
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.gateway.log_store.messages import RUN_COUNT_MAX, Run
from ridgemesh.incident.streams.links import SendMessage, create_request_id, measure_request_age_s
from ridgemesh.incident.streams.peer_messages import (
    Entries,
    Fetch,
    Heartbeat,
    Inventory,
    InventoryRequest,
    Push,
)
from ridgemesh.incident.streams.publisher import (
    HEARTBEAT_INTERVAL_S,
    PUSH_CREDIT_BYTES,
    PUSH_OVERHEAD_BYTES,
    ROUTINE_DELAY_S,
    Publisher,
)
from ridgemesh.incident.streams.stream_log import StreamEntry, StreamLog

_JOIN_INVENTORY_COUNT = 3  # Peers that were online have synchronized among themselves.
_TIMEOUT_COUNT_MAX = 3
# The minimum interval between merges, per peer beyond the second, batches commits and pairing checks.
_MERGE_INTERVAL_PER_PEER_S, _MERGE_INTERVAL_S_MAX = 0.05, 0.8
_ENTRY_DELAY_S_MAX = 1.7  # At the author and here combined, so a current log lags by at most 2 s.
_UNMERGED_ENTRY_COUNT_MAX = 128
_IDLE_TIME_S = 2 * ROUTINE_DELAY_S  # After this idle time, no push in transit explains a different digest.


@dataclass(slots=True)
class _Offer:
    """The ranges that one peer has and this log may lack."""

    offered_at_s: float
    streams: dict[bytes, RangeSet] = field(default_factory=dict)
    digest: int | None = None  # The digest in the peer's heartbeat, if its inventory is needed.


class Follower:
    """Any method may raise `StorageError`, and a timeout then repeats the request."""

    def __init__(self, streams: StreamLog, publisher: Publisher, send_message: SendMessage) -> None:
        self.initial_timeout_s = 0.0
        self.has_failed = False  # The last peer with missing entries has stopped answering.
        self._streams, self._publisher, self._send_message = streams, publisher, send_message
        self._offers: dict[int, _Offer] = {}  # By short address, served round-robin.
        self._request = 0, 0  # The peer and the id of the outstanding request.
        self._requested_runs: list[Run] = []  # The runs that were missing at that request.
        self._join_inventory_count = 0
        self._inventory_at_s = self._changed_at_s = -math.inf
        self._change_count = streams.change_count
        self._pushed_bytes: Counter[int] = Counter()  # By peer, since this node renewed its credit.
        self._deadline_s = math.inf  # The timeout of the outstanding request.
        self._unmerged: list[StreamEntry] = []  # Pushed since the last merge.
        self._pushed_runs: dict[int, Run] = {}  # The range of the unmerged pushes, by peer.
        self._first_pushed_at_s, self._merge_allowed_s = math.inf, -math.inf

    @property
    def timer_s(self) -> float:
        return min(self._deadline_s, self._merge_allowed_s if self._pushed_runs else math.inf)

    @property
    def is_idle(self) -> bool:
        return not (self._offers or self._unmerged)

    def measure_lag_s(self, now_s: float) -> float:
        """Return how long ago the oldest entry that is still missing was offered."""
        return now_s - min(now_s, self._first_pushed_at_s, *(o.offered_at_s for o in self._offers.values()))

    def is_expected(self, run: Run) -> bool:
        """Return whether a peer will probably supply `run`."""
        return any(
            offer.digest is not None or not offer.streams.get(run.stream_id, RangeSet()).list_gaps(*run[1:])
            for offer in self._offers.values()
        )

    def start_join(self, initial_timeout_s: float) -> None:
        self.initial_timeout_s, self._join_inventory_count = initial_timeout_s, _JOIN_INVENTORY_COUNT

    def receive_heartbeat(self, peer: int, heartbeat: Heartbeat, was_offline: bool, now_s: float) -> None:
        self._add_offer(peer, [Run(self._publisher.peers[peer].stream_id, 1, heartbeat.end_sequence)], now_s)
        if heartbeat.digest == self._publisher.compute_digest():
            self.has_failed = False
        elif self._needs_inventory(heartbeat, was_offline, now_s):
            self._offers.setdefault(peer, _Offer(now_s)).digest = heartbeat.digest
            self._inventory_at_s = now_s
        self._send_request(now_s)

    def receive_push(self, peer: int, push: Push, now_s: float) -> None:
        stream_id = self._publisher.peers[peer].stream_id
        bodies = enumerate(push.bodies, push.end_sequence - len(push.bodies))
        self._unmerged += [StreamEntry(stream_id, *item) for item in bodies if item[0] > 0]
        self._pushed_runs[peer] = Run(stream_id, 1, push.end_sequence)
        self._first_pushed_at_s = min(self._first_pushed_at_s, now_s)
        self._merge_allowed_s = min(self._merge_allowed_s, now_s + _ENTRY_DELAY_S_MAX - push.age_ds / 10)
        is_full = len(self._unmerged) >= _UNMERGED_ENTRY_COUNT_MAX
        if push.request_id or is_full or now_s >= self._merge_allowed_s:
            self._merge_pushes(now_s)
        self._pushed_bytes[peer] += PUSH_OVERHEAD_BYTES + sum(map(len, push.bodies))
        if push.request_id or 2 * self._pushed_bytes[peer] >= PUSH_CREDIT_BYTES:
            self._pushed_bytes[peer] = 0
            self._publisher.send_heartbeat(peer, now_s, push.request_id)

    def receive_response(self, peer: int, response: Inventory | Entries, now_s: float) -> None:
        link, offer = self._publisher.peers[peer].link, self._offers.get(peer)
        is_current = self._request == (peer, response.request_id)
        if isinstance(response, Inventory):
            link.record_response(response.request_id, 0, now_s)
            self._add_offer(peer, response.runs, now_s)
            if offer:
                offer.digest = None
        else:
            size_bytes, ids = sum(len(body) for _, _, body in response.entries), response.stream_ids
            link.record_response(response.request_id, size_bytes, now_s)
            entries = [
                StreamEntry(ids[i], number, body) for i, number, body in response.entries if i < len(ids)
            ]
            self._merge_entries(entries, now_s)
            if offer and is_current and not response.entries:  # The peer no longer has the entries.
                offer.streams.clear()
            elif offer and is_current and not self._streams.list_missing_runs(self._requested_runs):
                offer.offered_at_s = now_s - measure_request_age_s(response.request_id, now_s)
        if is_current:
            self._deadline_s, self.has_failed = math.inf, False
        self._send_request(now_s)

    def handle_timer(self, now_s: float) -> None:
        if self._pushed_runs and now_s >= self._merge_allowed_s:
            self._merge_pushes(now_s)
        if now_s >= self._deadline_s:
            self._deadline_s, peer = math.inf, self._request[0]
            link = self._publisher.peers[peer].link
            link.record_timeout()
            if link.timeout_count >= _TIMEOUT_COUNT_MAX and peer in self._offers:
                del self._offers[peer]
                self.has_failed = True
            self._send_request(now_s)

    def _merge_pushes(self, now_s: float) -> None:
        try:
            self._merge_entries([], now_s)
        finally:
            self._send_request(now_s)

    def _merge_entries(self, fetched_entries: list[StreamEntry], now_s: float) -> None:
        """Merge `fetched_entries` together with the unmerged pushes."""
        entries, runs = fetched_entries + self._unmerged, self._pushed_runs
        self._unmerged, self._pushed_runs, self._first_pushed_at_s = [], {}, math.inf
        interval_s = _MERGE_INTERVAL_PER_PEER_S * (len(self._publisher.peers) - 2)
        self._merge_allowed_s = now_s + min(interval_s, _MERGE_INTERVAL_S_MAX)
        try:
            self._streams.merge_entries(entries)
        finally:  # On a full disk, the log must still be known to lack them.
            for peer, run in runs.items():
                self._add_offer(peer, [run], now_s)

    def _needs_inventory(self, heartbeat: Heartbeat, was_offline: bool, now_s: float) -> bool:
        """Return whether to request an inventory. Digests differ under load, so requests are rate-limited."""
        if self._change_count != self._streams.change_count:
            self._change_count, self._changed_at_s = self._streams.change_count, now_s
        if self._join_inventory_count:
            self._join_inventory_count -= 1
            return True
        is_reply_to_join = heartbeat.answered_id and heartbeat.request_id
        if heartbeat.is_joining or (was_offline and not is_reply_to_join):
            return True
        is_idle = now_s >= self._changed_at_s + _IDLE_TIME_S
        return now_s >= self._inventory_at_s + (_IDLE_TIME_S if is_idle else HEARTBEAT_INTERVAL_S)

    def _add_offer(self, peer: int, runs: list[Run], now_s: float) -> None:
        for stream_id, first, end in self._streams.list_missing_runs(runs):
            if stream_id != self._streams.own_id:
                offer = self._offers.setdefault(peer, _Offer(now_s))
                offer.streams.setdefault(stream_id, RangeSet()).add_range(first, end)

    def _list_missing_runs(self, offer: _Offer) -> list[Run]:
        """Return the missing runs of `offer`, newest first, and remove its completed streams."""
        runs = [Run(stream_id, *bounds) for stream_id, ranges in offer.streams.items() for bounds in ranges]
        runs = self._streams.list_missing_runs(runs)
        offer.streams = {run.stream_id: offer.streams[run.stream_id] for run in runs}
        if offer.digest == self._publisher.compute_digest():
            offer.digest = None
        return sorted(runs, key=lambda run: (run.stream_id[ADDRESS_BYTES:], run.end_sequence), reverse=True)

    def _send_request(self, now_s: float) -> None:
        if self._deadline_s < math.inf or self._unmerged:  # The unmerged pushes may fill the gaps.
            return
        for peer, offer in list(self._offers.items()):
            del self._offers[peer]
            runs = self._list_missing_runs(offer)
            if runs or offer.digest is not None:
                self._offers[peer], link = offer, self._publisher.peers[peer].link
                request_id, self._requested_runs = create_request_id(now_s), runs
                self._request = peer, request_id
                self._deadline_s = now_s + link.get_timeout_s(self.initial_timeout_s)
                if offer.digest is None:
                    self._send_message(
                        peer, Fetch(request_id, runs[:RUN_COUNT_MAX], link.window_bytes), now_s
                    )
                else:
                    self._send_message(
                        peer, InventoryRequest(request_id, self._streams.get_bucket_digests()), now_s
                    )
                return

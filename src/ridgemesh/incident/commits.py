"""Confirmation that a second coordinator has saved a log entry, for which proofs and API responses wait.

A peer counts from any datagram until it stops answering or reports that it cannot save. With no such peer
nothing waits, because a lone coordinator must keep working with its one disk.
"""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass

from ridgemesh.core.errors import StorageError
from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.messages import DATA_BYTES_MAX, CommitFragment, CommitReply, CommitRequest
from ridgemesh.incident.transfer import SendMessage, create_request_id, measure_round_trip_s

_KEY_COUNT_MAX = 20  # In one request.
_BODY_BYTES_MAX = DATA_BYTES_MAX - 20  # Beside its key. The peer fetches a longer entry as usual.
_INTERVAL_MIN_S, _INTERVAL_MAX_S = 0.3, 2.0  # Between two requests, in addition to the round-trip time.
_UNANSWERED_COUNT_MAX = 3
_INITIAL_ROUND_TRIP_S = 3.0  # Until it is measured. The unanswered requests then outlast one of 10 s.
_ATTEMPT_COUNT_MAX = 8  # Peers that answer, and still lack the entry, are evidently unable to save it.
# After this many attempts, a peer's fetch of a long entry is behind a backlog, so it gets fragments.
_FETCH_ATTEMPT_COUNT = 3
_FRAGMENT_COUNT_MAX = 32  # Of one entry. An attempt starts no further entry after this many.
# A request can queue behind the entries on a slow uplink, for this long for each, up to the limit.
_TRANSFER_TIME_S, _TRANSFER_TIME_S_MAX = 0.3, 12.0
# Each registration at the hub renews the wait for unheard peers. An entry leaves that wait this long after
# it first had an uplink, and after twice as long in any case.
_DISCOVERY_TIMEOUT_S = 64.0


@dataclass(slots=True)
class _PendingEntry:
    due_s: float
    added_at_s: float
    discovery_deadline_s: float
    attempt_count: int = 0
    unanswered_count: int = 0


def _split_entry(key: bytes, body: bytes) -> list[CommitFragment]:
    offsets = range(0, len(body), _BODY_BYTES_MAX)
    return [
        CommitFragment(key, index, offset == offsets[-1], body[offset : offset + _BODY_BYTES_MAX])
        for index, offset in enumerate(offsets)
    ]


class CommitTracker:
    """`is_awaiting_peers()` is true while it is not yet known whether any peer is online."""

    def __init__(
        self,
        log: IncidentLog,
        send_message: SendMessage,
        list_peers: Callable[[], list[int]],
        is_awaiting_peers: Callable[[], bool],
    ) -> None:
        self.timer_s = math.inf
        self._log = log
        self._send_message = send_message
        self._list_peers = list_peers
        self._is_awaiting_peers = is_awaiting_peers
        self._pending: dict[bytes, _PendingEntry] = {}  # By key.
        self.online_peers: list[int] = []  # The first one gets each first request.
        self._round_trips_s: dict[int, float] = {}
        self._fragments: dict[int, list[CommitFragment]] = {}  # Of each peer's incomplete entry.

    def track_entries(self, now_s: float) -> list[bytes]:
        """Take and return the keys for which the log has requested a replica since the last call."""
        keys, self._log.unreplicated_keys = self._log.unreplicated_keys, []
        if keys and self._has_peer():
            deadline_s = now_s + 2 * _DISCOVERY_TIMEOUT_S
            self._pending = {key: _PendingEntry(now_s, now_s, deadline_s) for key in keys} | self._pending
            self.timer_s = now_s
        return keys

    def track_again(self, key: bytes, now_s: float) -> None:
        """Start another wait for `key`, because the last one may have ended for lack of an uplink."""
        self._log.unreplicated_keys.append(key)
        self.track_entries(now_s)

    def start_discovery_timeouts(self, now_s: float) -> None:
        """Call this while the uplink is ready."""
        for entry in self._pending.values():
            entry.discovery_deadline_s = min(entry.discovery_deadline_s, now_s + _DISCOVERY_TIMEOUT_S)

    def list_pending_keys(self) -> list[bytes]:
        return [*self._pending, *self._log.unreplicated_keys] if self._has_peer() else []

    def is_any_pending(self, keys: Iterable[bytes]) -> bool:
        return any(key in self._pending or key in self._log.unreplicated_keys for key in keys)

    def record_peer(self, peer: int, now_s: float) -> None:
        if peer not in self.online_peers:
            self.online_peers.append(peer)
            self._reset_unanswered_counts()
        if peer not in self._round_trips_s:
            self._round_trips_s[peer] = _INITIAL_ROUND_TRIP_S
            self._probe_peer(peer, now_s)

    def get_round_trip_s(self) -> float:
        """Return that of the slowest online peer."""
        return max((self._round_trips_s[peer] for peer in self.online_peers), default=0.0)

    def receive_reply(self, peer: int, reply: CommitReply, now_s: float) -> None:
        """Call `record_peer` first."""
        round_trip_s = measure_round_trip_s(reply.request_id, now_s)
        if round_trip_s > self._round_trips_s[peer] + _INTERVAL_MAX_S:  # The peer may have been stalled.
            self._probe_peer(peer, now_s)
        self._round_trips_s[peer] = round_trip_s
        saved_keys = self._pending.keys() & reply.saved_keys
        for key in saved_keys:
            del self._pending[key]
        if not reply.can_save:
            self.online_peers.remove(peer)
            return
        self._reset_unanswered_counts()
        if saved_keys:
            self.online_peers.sort(key=lambda other: other != peer)

    def assemble_entry(self, peer: int, fragment: CommitFragment) -> bytes | None:
        """Return the entry that `fragment` completes. The connections keep the order, so a gap is a loss."""
        fragments = [*self._fragments.pop(peer, [])[: fragment.fragment_index], fragment]
        if len(fragments) != fragment.fragment_index + 1 or fragments[0].key != fragment.key:
            return None
        if fragment.is_last:
            return b"".join(part.data for part in fragments)
        if len(fragments) < _FRAGMENT_COUNT_MAX:
            self._fragments[peer] = fragments
        return None

    def handle_timer(self, now_s: float) -> None:
        self.track_entries(now_s)
        if now_s < self.timer_s:
            return
        due = {key: entry for key, entry in self._pending.items() if entry.due_s <= now_s}
        start_s = now_s - min(_TRANSFER_TIME_S * len(self._pending), _TRANSFER_TIME_S_MAX)
        if any(e.unanswered_count >= _UNANSWERED_COUNT_MAX and e.added_at_s <= start_s for e in due.values()):
            self.online_peers.clear()
        if not self._has_peer():
            self._pending, due = {}, {}
        bodies = dict.fromkeys(due, b"")
        with suppress(StorageError):
            bodies = self._log.find_bodies(list(due))  # It lacks an entry whose transaction failed.
        for key, entry in due.items():
            is_alone = not self.online_peers and now_s >= entry.discovery_deadline_s
            if key not in bodies or entry.attempt_count == _ATTEMPT_COUNT_MAX or is_alone:
                del self._pending[key]
                bodies.pop(key, None)
        repeated = {key: bodies.pop(key) for key in list(bodies) if due[key].attempt_count}
        self._send_requests(self.online_peers[:1], bodies, now_s)
        # A peer whose announcements others have made may be online without having been heard.
        is_last = any(due[key].unanswered_count == _UNANSWERED_COUNT_MAX - 1 for key in repeated)
        self._send_requests(self._list_peers() if is_last else self.online_peers, repeated, now_s)
        self.timer_s = min((entry.due_s for entry in self._pending.values()), default=math.inf)

    def _send_requests(self, peers: list[int], bodies: dict[bytes, bytes], now_s: float) -> None:
        request_id, requests, keys = create_request_id(now_s), [], []
        fragments: list[CommitFragment] = []
        for key, body in bodies.items():
            entry = self._pending[key]
            interval_s = min(_INTERVAL_MIN_S * 2**entry.attempt_count, _INTERVAL_MAX_S)
            entry.due_s = now_s + interval_s + self.get_round_trip_s()
            is_fetch_late = len(body) > _BODY_BYTES_MAX and entry.attempt_count >= _FETCH_ATTEMPT_COUNT
            if not is_fetch_late:
                entry.attempt_count += bool(self.online_peers)
            elif not entry.unanswered_count and len(fragments) < _FRAGMENT_COUNT_MAX:
                entry.attempt_count += 1
                fragments += _split_entry(key, body)
            entry.unanswered_count += 1
            if 0 < len(body) <= _BODY_BYTES_MAX:
                requests.append(CommitRequest(request_id, [key], [body]))
            else:
                keys.append(key)
        for start in range(0, len(keys), _KEY_COUNT_MAX):
            requests.append(CommitRequest(request_id, keys[start : start + _KEY_COUNT_MAX], []))
        for peer in peers:
            for fragment in fragments:
                self._send_message(peer, fragment, now_s)
            for request in requests:
                self._send_message(peer, request, now_s)

    def _probe_peer(self, peer: int, now_s: float) -> None:
        self._send_message(peer, CommitRequest(create_request_id(now_s), [], []), now_s)

    def _has_peer(self) -> bool:
        return bool(self.online_peers) or self._is_awaiting_peers()

    def _reset_unanswered_counts(self) -> None:
        for entry in self._pending.values():
            entry.unanswered_count = 0

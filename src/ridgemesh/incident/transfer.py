"""The transfer of log entries in batches. The side that lacks them requests each batch."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.incident.messages import (
    DATA_BYTES_MAX,
    BatchFragment,
    BatchRequest,
    IncidentMessage,
    encode_message,
    parse_message,
)
from ridgemesh.messaging.incident_log import IncidentLog, LogBatch

# The prefixes that a coordinator names, in rows before its head. Logs usually differ in the last few rows.
DIGEST_DISTANCES = (*range(12), *(2**exponent for exponent in range(4, 27)))
REQUEST_TIMEOUT_S = 2.0

_ATTEMPT_COUNT_MAX = 3
_CURSOR_COUNT_MAX = 4  # In one request.
_FRAGMENT_COUNT_MIN = 4
_FRAGMENT_COUNT_MAX = 48  # For all requesters together. It leaves room in the uplink's socket buffer.
_FRAGMENT_INTERVAL_S = 0.002  # The mean. A burst has at most `_FRAGMENT_COUNT_MAX` fragments.
_QUEUED_FRAGMENT_COUNT_MAX = 1024

SendMessage = Callable[[int, IncidentMessage, float], None]


class BatchServer:
    def __init__(self, log: IncidentLog, send_message: SendMessage) -> None:
        self._log = log
        self._send_message = send_message
        self.timer_s = math.inf
        self._queue: deque[tuple[int, BatchFragment]] = deque(maxlen=_QUEUED_FRAGMENT_COUNT_MAX)
        self._next_burst_s = -math.inf
        self._request_times_s: dict[int, float] = {}

    def answer_request(self, peer: int, request: BatchRequest, now_s: float) -> None:
        log = self._log
        self._request_times_s[peer] = now_s
        requester_count = sum(now_s - time_s < REQUEST_TIMEOUT_S for time_s in self._request_times_s.values())
        fragment_count = min(request.fragment_count_max, _FRAGMENT_COUNT_MAX // requester_count)
        end = log.find_longest_prefix([request.target_digest])
        if end.digest != request.target_digest:  # It was announced before this node lost its disk.
            end = log.read_head()
        start = log.find_longest_prefix(request.held_digests)
        data = encode_message(log.read_batch(start, end, fragment_count * DATA_BYTES_MAX))
        parts = [data[offset : offset + DATA_BYTES_MAX] for offset in range(0, len(data), DATA_BYTES_MAX)]
        for index, part in enumerate(parts):
            self._queue.append((peer, BatchFragment(request.request_id, index, len(parts), part)))
        self.timer_s = max(now_s, self._next_burst_s)

    def handle_timer(self, now_s: float) -> None:
        """Pace the fragments, because a full socket buffer would drop proofs too."""
        if now_s < self.timer_s:
            return
        fragment_count = min(len(self._queue), _FRAGMENT_COUNT_MAX)
        for _ in range(fragment_count):
            self._send_message(*self._queue.popleft(), now_s)
        self._next_burst_s = now_s + fragment_count * _FRAGMENT_INTERVAL_S
        self.timer_s = self._next_burst_s if self._queue else math.inf


@dataclass(slots=True)
class _Target:
    digest: int
    common_digest: int  # Of the longest announced prefix that this log has too.
    timeout_count: int = 0


@dataclass(slots=True)
class _Request:
    peer: int
    request_id: int
    target_digest: int
    fragments: dict[int, bytes] = field(default_factory=dict)


class BatchFetcher:
    """Fetches from one peer at a time, because the first usually has all that the others announced."""

    def __init__(
        self,
        log: IncidentLog,
        random: Random,
        send_message: SendMessage,
        merge_entries: Callable[[list[bytes]], None],
    ) -> None:
        self.timer_s = math.inf
        self.has_failed = False  # The last target was abandoned.
        self._log = log
        self._random = random
        self._send_message = send_message
        self._merge_entries = merge_entries
        self._targets: dict[int, _Target] = {}  # By peer, in order of service.
        # By peer, newest last: the digest of a prefix of its log whose entries are all in this log.
        self._cursors: dict[int, int] = {}
        self._request: _Request | None = None
        self._fragment_count = _FRAGMENT_COUNT_MIN

    @property
    def is_idle(self) -> bool:
        return not self._targets

    @property
    def has_backlog(self) -> bool:
        """Whether the current transfer has already taken several batches."""
        return self._fragment_count == _FRAGMENT_COUNT_MAX

    def add_target(self, peer: int, digests: list[int], now_s: float) -> None:
        """Fetch the log that `peer` announced with `digests`, unless this log contains it."""
        if not self._is_held(digests[0]):
            timeout_count = self._targets[peer].timeout_count if peer in self._targets else 0
            common_digest = self._log.find_longest_prefix(digests).digest
            self._targets[peer] = _Target(digests[0], common_digest, timeout_count)
            if self._request is None:
                self.timer_s = now_s
        else:
            self.has_failed = False

    def receive_fragment(self, peer: int, fragment: BatchFragment, now_s: float) -> None:
        """If this raises an exception, the request times out."""
        request = self._request
        if request is None or (peer, fragment.request_id) != (request.peer, request.request_id):
            return
        request.fragments[fragment.fragment_index] = fragment.data
        self.timer_s = max(self.timer_s, now_s + REQUEST_TIMEOUT_S)
        if len(request.fragments) < fragment.fragment_count:
            return
        batch = parse_message(b"".join(data for _, data in sorted(request.fragments.items())))
        if not isinstance(batch, LogBatch):
            raise MalformedPacketError(f"fragments form a {type(batch).__name__}, expected a LogBatch")
        self._merge_entries(batch.bodies)
        self._cursors.pop(peer, None)
        self._cursors[peer] = batch.digest
        self._request, self.timer_s, self.has_failed = None, now_s, False
        self._targets[peer].timeout_count = 0
        self._fragment_count = min(2 * self._fragment_count, _FRAGMENT_COUNT_MAX)
        if batch.is_last:
            self._end_turn(peer, is_finished=self._targets[peer].digest == request.target_digest)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.timer_s = now_s + REQUEST_TIMEOUT_S  # In case a read fails.
        if request := self._request:
            self._request, target = None, self._targets[request.peer]
            target.timeout_count += 1
            self.has_failed = target.timeout_count >= _ATTEMPT_COUNT_MAX
            self._end_turn(request.peer, is_finished=self.has_failed)
        for peer, target in list(self._targets.items()):
            if not self._is_held(target.digest):
                self._send_request(peer, target, now_s)
                return
            self._end_turn(peer, is_finished=True)
        self.timer_s = math.inf

    def _end_turn(self, peer: int, is_finished: bool) -> None:
        target = self._targets.pop(peer)
        if not is_finished:
            self._targets[peer] = target
        self._fragment_count = _FRAGMENT_COUNT_MIN

    def _is_held(self, digest: int) -> bool:
        return digest in self._cursors.values() or self._log.has_prefix(digest)

    def _send_request(self, peer: int, target: _Target, now_s: float) -> None:
        digests = [
            target.common_digest,
            self._cursors.get(peer, target.common_digest),
            *list(self._cursors.values())[-_CURSOR_COUNT_MAX:],
            *self._log.list_digests(DIGEST_DISTANCES),
        ]
        request_id = self._random.getrandbits(32)
        self._request = _Request(peer, request_id, target.digest)
        self.timer_s = now_s + REQUEST_TIMEOUT_S * (1 + target.timeout_count)
        self._send_message(
            peer, BatchRequest(request_id, target.digest, digests, self._fragment_count), now_s
        )

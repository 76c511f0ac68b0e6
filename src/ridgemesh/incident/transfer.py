"""The transfer of log entries. The side that lacks them requests one window of batches at a time."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import count

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.incident.log import IncidentLog, LogBatch
from ridgemesh.incident.messages import (
    DATA_BYTES_MAX,
    BatchFragment,
    BatchOffer,
    BatchRequest,
    IncidentMessage,
    encode_message,
    parse_message,
)

# The prefixes that a coordinator names, in rows before its head. Logs usually differ in the last few rows.
DIGEST_DISTANCES = (*range(12), *(2**exponent for exponent in range(4, 27)))

_TIMEOUT_MIN_S = 2.0
_ROUND_TRIP_S_MAX = 10.0  # The member channel cannot open a session over a slower path.
_ATTEMPT_COUNT_MAX = 3
_CURSOR_COUNT_MAX = 4  # In one request.
# In fragments. A burst is the work of one timer, and is also the size of a batch.
_BURST_SIZE = 48
_WINDOW_SIZE_MIN = 4
_FRAGMENT_INTERVAL_S = 0.00025  # The mean, for all requesters together.
# A request's id is its sender's clock, so even the response to an abandoned request gives a round-trip time.
_ID_TICKS_PER_S = 1_000_000
_ID_COUNT = 2**32
_OFFER_WINDOW_SIZE = 4 * _BURST_SIZE  # A call-out to about 1,200 members.

SendMessage = Callable[[int, IncidentMessage, float], None]


class BatchServer:
    """Pauses while the uplink is congested, because a full write buffer would drop proofs too."""

    def __init__(
        self, log: IncidentLog, send_message: SendMessage, is_uplink_congested: Callable[[], bool]
    ) -> None:
        self._log = log
        self._is_uplink_congested = is_uplink_congested
        self._send_message = send_message
        self._responses: dict[int, Iterator[BatchFragment]] = {}  # By peer, in order of service.
        self._next_burst_s = -math.inf

    @property
    def timer_s(self) -> float:
        return self._next_burst_s if self._responses else math.inf

    def answer_request(self, peer: int, request: BatchRequest, now_s: float) -> None:
        self._responses[peer] = self._generate_fragments(request)
        self._next_burst_s = max(now_s, self._next_burst_s)

    def send_offer(self, peer: int, offer: BatchOffer, now_s: float) -> None:
        """Send `offer` and its entries, unless a response to `peer` is in progress."""
        if peer not in self._responses:
            self._send_message(peer, offer, now_s)
            self.answer_request(peer, _create_implied_request(offer), now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self._next_burst_s = now_s
        for _ in range(_BURST_SIZE):
            if not self._responses:
                return
            if self._is_uplink_congested():
                self._next_burst_s = now_s + _BURST_SIZE * _FRAGMENT_INTERVAL_S
                return
            peer = next(iter(self._responses))
            response = self._responses.pop(peer)
            if fragment := next(response, None):
                self._send_message(peer, fragment, now_s)
                self._responses[peer] = response
                self._next_burst_s += _FRAGMENT_INTERVAL_S

    def _generate_fragments(self, request: BatchRequest) -> Iterator[BatchFragment]:
        """Yield whole batches until one is the last, or `request.window_size` fragments have been sent."""
        log, indexes = self._log, count()
        end = log.find_longest_prefix([request.target_digest])
        if end.digest != request.target_digest:  # It was announced before this node lost its disk.
            end = log.read_head()
        digests = request.held_digests
        while True:
            # Concurrent responses share a burst, so that each requester soon has a whole batch to show.
            share = max(_BURST_SIZE // (1 + len(self._responses)), _WINDOW_SIZE_MIN)
            size_bytes_max = min(request.window_size, share) * DATA_BYTES_MAX
            batch = log.read_batch(log.find_longest_prefix(digests), end, size_bytes_max)
            data, digests = encode_message(batch), [batch.digest]
            while data:
                index, part, data = next(indexes), data[:DATA_BYTES_MAX], data[DATA_BYTES_MAX:]
                yield BatchFragment(request.request_id, index, not data, part)
            if batch.is_last or index + 1 >= request.window_size:
                return


@dataclass(slots=True)
class _Target:
    announced_at_s: float  # The first announcement that this log has not caught up with.
    digest: int = 0
    common_digest: int = 0  # Of the longest announced prefix that this log has too.
    timeout_count: int = 0
    window_size: int = _BURST_SIZE
    fragment_count: int = 0  # In merged batches.


@dataclass(slots=True)
class _Request:
    peer: int
    message: BatchRequest
    sent_at_s: float
    next_index: int = 0
    parts: list[bytes] = field(default_factory=list)  # Of the incomplete batch.
    has_failed: bool = False


class BatchFetcher:
    """Fetches from one peer at a time, because the first usually has all that the others announced.

    The window doubles while receiving it takes less than a round trip, and halves after a loss.
    """

    def __init__(
        self, log: IncidentLog, send_message: SendMessage, merge_entries: Callable[[list[bytes]], None]
    ) -> None:
        self.timer_s = math.inf
        self.has_failed = False  # The last target was abandoned.
        self.round_trips_s: dict[int, float] = {}  # The latest measurement, by peer.
        self._log = log
        self._send_message = send_message
        self._merge_entries = merge_entries
        self._targets: dict[int, _Target] = {}  # By peer, in order of service.
        # By peer, newest last: the digest of a prefix of its log whose entries are all in this log.
        self._cursors: dict[int, int] = {}
        self._request: _Request | None = None
        self._request_ticks = 0
        self._offer_ids: dict[int, int] = {}  # The latest, by peer. Such an id gives no round-trip time.

    @property
    def is_idle(self) -> bool:
        return not self._targets

    @property
    def has_backlog(self) -> bool:
        """Whether an unfinished transfer has already taken a full batch."""
        targets = self._targets
        return bool(targets) and any(target.fragment_count >= _BURST_SIZE for target in targets.values())

    def measure_lag_s(self, now_s: float) -> float:
        """Return for how long this log has lacked announced entries."""
        return max((now_s - target.announced_at_s for target in self._targets.values()), default=0.0)

    def record_merged_range(self, peer: int, start_digest: int, end_digest: int) -> None:
        """Note that this log has the entries between two prefixes of the log of `peer`."""
        if self._is_held(start_digest):
            self._set_cursor(peer, end_digest)

    def add_target(self, peer: int, digests: list[int], now_s: float) -> None:
        """Fetch the log that `peer` announced with `digests`, unless this log contains it."""
        if self._is_held(digests[0]):
            self.has_failed = False
            return
        common_digest = self._log.find_longest_prefix(digests).digest
        target = self._targets.setdefault(peer, _Target(now_s))
        target.digest, target.common_digest = digests[0], common_digest
        if self._request is None:
            self.timer_s = now_s

    def receive_offer(self, peer: int, offer: BatchOffer, now_s: float) -> None:
        """Await the offered fragments if they extend this log. Otherwise they are ignored."""
        message = _create_implied_request(offer)
        self._offer_ids[peer] = message.request_id
        if self._request or not self._is_held(offer.start_digest) or self._is_held(offer.end_digest):
            return
        self.add_target(peer, [offer.end_digest, offer.start_digest], now_s)
        self._request = _Request(peer, message, now_s)
        self.timer_s = now_s + self._get_timeout_s(peer)

    def receive_fragment(self, peer: int, fragment: BatchFragment, now_s: float) -> None:
        """If this raises an exception, the request times out."""
        if fragment.fragment_index == 0 and fragment.request_id != self._offer_ids.get(peer):
            self.round_trips_s[peer] = measure_round_trip_s(fragment.request_id, now_s)
        request = self._request
        if request is None or request.peer != peer or request.has_failed:
            return
        self.timer_s = max(self.timer_s, now_s + self._get_timeout_s(peer))
        if fragment.request_id != request.message.request_id or fragment.fragment_index < request.next_index:
            return
        if fragment.fragment_index > request.next_index:  # Both connections keep the order.
            self._handle_loss(peer, now_s)
            return
        request.next_index += 1
        request.parts.append(fragment.data)
        if fragment.is_batch_end:
            self._receive_batch(request, now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        if request := self._request:
            target = self._targets[request.peer]
            target.timeout_count += 1
            self._handle_loss(request.peer, now_s)
            if target.timeout_count >= _ATTEMPT_COUNT_MAX:
                self.has_failed = True
                del self._targets[request.peer]
        self.timer_s = now_s + _TIMEOUT_MIN_S  # In case a read fails.
        for peer, target in list(self._targets.items()):
            if not self._is_held(target.digest):
                self._send_request(peer, target, now_s)
                return
            del self._targets[peer]
        self.timer_s = math.inf

    def _receive_batch(self, request: _Request, now_s: float) -> None:
        peer, target = request.peer, self._targets[request.peer]
        request.has_failed = True  # A later batch must not move the cursor past one that was not merged.
        batch = parse_message(b"".join(request.parts))
        if not isinstance(batch, LogBatch):
            raise MalformedPacketError(f"fragments form a {type(batch).__name__}, expected a LogBatch")
        self._merge_entries(batch.bodies)
        request.has_failed = self.has_failed = False
        self._set_cursor(peer, batch.digest)
        target.timeout_count = 0
        target.fragment_count += len(request.parts)
        request.parts.clear()
        if not batch.is_last and request.next_index < request.message.window_size:
            return
        self._request, self.timer_s = None, now_s
        if batch.is_last:
            del self._targets[peer]
            if target.digest != request.message.target_digest:
                self._targets[peer] = _Target(request.sent_at_s, target.digest, target.common_digest)
        elif target.window_size < _BURST_SIZE or now_s - request.sent_at_s < 2 * self.round_trips_s.get(
            peer, 0
        ):
            target.window_size *= 2

    def _set_cursor(self, peer: int, digest: int) -> None:
        self._cursors.pop(peer, None)
        self._cursors[peer] = digest

    def _handle_loss(self, peer: int, now_s: float) -> None:
        """End the request, and serve the other targets first."""
        target = self._targets[peer] = self._targets.pop(peer)
        target.window_size = max(target.window_size // 2, _WINDOW_SIZE_MIN)
        self._request, self.timer_s = None, now_s

    def _get_timeout_s(self, peer: int) -> float:
        return _TIMEOUT_MIN_S + 2 * self.round_trips_s.get(peer, 0)

    def _is_held(self, digest: int) -> bool:
        # The newest cursor is the likeliest match.
        return digest in reversed(self._cursors.values()) or self._log.has_prefix(digest)

    def _send_request(self, peer: int, target: _Target, now_s: float) -> None:
        digests = [
            target.common_digest,
            self._cursors.get(peer, target.common_digest),
            *list(self._cursors.values())[-_CURSOR_COUNT_MAX:],
            *self._log.list_digests(DIGEST_DISTANCES),
        ]
        self._request_ticks = max(self._request_ticks + 1, _convert_to_ticks(now_s))
        message = BatchRequest(self._request_ticks % _ID_COUNT, target.digest, digests, target.window_size)
        self._request = _Request(peer, message, now_s)
        self.timer_s = now_s + self._get_timeout_s(peer) * (1 + target.timeout_count)
        self._send_message(peer, message, now_s)


def _create_implied_request(offer: BatchOffer) -> BatchRequest:
    return BatchRequest(
        offer.end_digest % _ID_COUNT, offer.end_digest, [offer.start_digest], _OFFER_WINDOW_SIZE
    )


def create_request_id(now_s: float) -> int:
    return _convert_to_ticks(now_s) % _ID_COUNT


def measure_round_trip_s(request_id: int, now_s: float) -> float:
    return min((_convert_to_ticks(now_s) - request_id) % _ID_COUNT / _ID_TICKS_PER_S, _ROUND_TRIP_S_MAX)


def _convert_to_ticks(now_s: float) -> int:
    return int(now_s * _ID_TICKS_PER_S)

"""The handhelds' requests for grants. A cell's backlog waits here, where it causes no collisions."""

import math
from bisect import bisect_left
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.access.cells.deadlines import STANDING_LEAD_S, TIMELY_SLACK_MAX_S, get_grace_s
from ridgemesh.radio.link.queue import compute_age_s, create_stamp
from ridgemesh.radio.tables import AddressTable, RecordList
from ridgemesh.radio.wire.cell_headers import REQUEST_BYTES_MAX, REQUEST_SIZES_BYTES, SLACK_MAX_S, SlotHeader
from ridgemesh.radio.wire.frame import Frame

_REQUEST_COUNT, _DEFERRED_COUNT = 28, 60  # Together they have 400 bytes. A gateway has no more.
_FREE_COUNT = 6  # For the new requests of one window.
_OVERDUE_COUNT = 6  # These stay in the table while others are deferred.
_DEFERRED_SIZES_BYTES = 22, 32, 48, 70, 102, 150, 222, REQUEST_BYTES_MAX
# Starved requests may precede timely ones with these bytes: for each timely byte, and for each second.
_CREDIT_PER_BYTE, _CREDIT_BYTES_PER_S = 0.2, 1.0
_GRANT_ATTEMPT_COUNT_MAX, _BUSY_ATTEMPT_COUNT_MAX = 7, 4
# After this many unused grants, or one fewer for a long grant, the handheld may have left. In a busy cell,
# further grants have only the room to repeat the request.
_FULL_ATTEMPT_COUNT, _LONG_GRANT_BYTES = 3, 70
_OVERDUE_WAIT_S = 30.0
# It moves the deadline of an overdue request into the past. This long after its deadline, one is starved.
_OVERDUE_SHIFT_S = SLACK_MAX_S + 60.0
_NO_ACK = -1


class GrantRequest(NamedTuple):
    address: int
    size_index: int  # In `REQUEST_SIZES_BYTES`.
    is_emergency: bool
    queued_stamp: int
    deadline_stamp: int
    ack_prefix: (
        int  # Half the first byte of the frame's id, if it had no packets. A prompt grant replaces it.
    )
    attempt_count: int = 0

    @property
    def payload_bytes(self) -> int:
        return REQUEST_SIZES_BYTES[self.size_index]

    @property
    def needs_ack(self) -> bool:
        return self.ack_prefix != _NO_ACK

    def measure_age_s(self, now_s: float) -> float:
        """It is negative until a standing request is due."""
        return compute_age_s(self.queued_stamp, now_s + SLACK_MAX_S) - SLACK_MAX_S

    def is_overdue(self, now_s: float) -> bool:
        is_late = self.measure_slack_s(now_s) < -get_grace_s(self.payload_bytes)
        return is_late and not (self.attempt_count or self.is_emergency)

    def is_starved(self, now_s: float) -> bool:
        return self.measure_slack_s(now_s) <= -_OVERDUE_SHIFT_S

    def measure_slack_s(self, now_s: float) -> float:
        return SLACK_MAX_S - compute_age_s(self.deadline_stamp, now_s + SLACK_MAX_S)

    def compute_rank(self, now_s: float) -> tuple[bool, float]:
        """A request that has missed its deadline yields to those that can still meet theirs."""
        return self.is_overdue(now_s), self.measure_slack_s(now_s)


class _DeferredRequest(NamedTuple):
    code: int  # The address times the length of `_DEFERRED_SIZES_BYTES`, plus an index in that.

    @property
    def address(self) -> int:
        return self.code // len(_DEFERRED_SIZES_BYTES)

    @property
    def payload_bytes(self) -> int:
        return _DEFERRED_SIZES_BYTES[self.code % len(_DEFERRED_SIZES_BYTES)]


def _compress_request(request: GrantRequest) -> _DeferredRequest:
    size_index = bisect_left(_DEFERRED_SIZES_BYTES, request.payload_bytes)
    return _DeferredRequest(request.address * len(_DEFERRED_SIZES_BYTES) + size_index)


class RequestQueue(AddressTable[GrantRequest]):
    """Requests that lack room are *deferred*: they wait in order of arrival, and return as overdue ones."""

    def __init__(self, arena: Arena) -> None:
        super().__init__(arena, "cell_requests", _REQUEST_COUNT, "B?HHbB", GrantRequest)
        self._deferred = RecordList(arena, "cell_deferred_requests", _DEFERRED_COUNT, "H", _DeferredRequest)
        self._credit_bytes = self._credited_s = 0.0

    def list_requests(self, now_s: float) -> list[GrantRequest]:
        """Return the requests, the most urgent first."""
        return sorted(self, key=lambda request: request.compute_rank(now_s))

    def has_credit(self, request: GrantRequest, now_s: float) -> bool:
        """Return whether the overdue `request` may precede timely ones, which would otherwise starve it."""
        return request.is_starved(now_s) and request.payload_bytes <= self._credit_bytes

    def measure_wait_s(self, now_s: float) -> float:
        """Return how long the oldest request has waited for its first grant. Overdue ones count little."""
        waits_s = (
            min(request.measure_age_s(now_s), _OVERDUE_WAIT_S if request.is_overdue(now_s) else math.inf)
            for request in self
            if not request.attempt_count
        )
        return max([0.0, *waits_s])

    def record_grants(self, granted: set[int], is_busy: bool, now_s: float) -> list[bytes]:
        """Count an attempt for each of `granted`. Return the acknowledgements that the others are owed."""
        requests = self.list_requests(now_s)
        self._update_credit([r for r in requests if r.address in granted and not r.attempt_count], now_s)
        self.clear()
        for request in requests:
            attempt_count = request.attempt_count + (request.address in granted)
            is_saving = is_busy and not request.is_emergency
            is_long = request.payload_bytes > _LONG_GRANT_BYTES
            size_index = request.size_index * (not is_saving or attempt_count + is_long < _FULL_ATTEMPT_COUNT)
            if attempt_count < (_BUSY_ATTEMPT_COUNT_MAX if is_saving else _GRANT_ATTEMPT_COUNT_MAX):
                self.put_record(
                    request._replace(size_index=size_index, ack_prefix=_NO_ACK, attempt_count=attempt_count)
                )
        self._balance_deferred(now_s)
        return [
            (request.ack_prefix << 9 | request.address).to_bytes(2)
            for request in requests
            if request.needs_ack and request.address not in granted
        ]

    def _update_credit(self, granted: list[GrantRequest], now_s: float) -> None:
        credit_bytes = self._credit_bytes + _CREDIT_BYTES_PER_S * (now_s - self._credited_s)
        credit_bytes += sum(
            r.payload_bytes * (-1 if r.is_overdue(now_s) else _CREDIT_PER_BYTE) for r in granted
        )
        self._credit_bytes, self._credited_s = min(max(credit_bytes, 0), REQUEST_BYTES_MAX), now_s

    def _balance_deferred(self, now_s: float) -> None:
        """Keep room for new requests in the table, and the oldest overdue ones."""
        overdue = [request for request in self.list_requests(now_s) if request.is_overdue(now_s)]
        needs_room = len(self) > _REQUEST_COUNT - _FREE_COUNT and len(overdue) > _OVERDUE_COUNT
        if not (needs_room or self._deferred.count):
            return
        recent = [request for request in overdue if not request.is_starved(now_s)]
        count = max(_OVERDUE_COUNT - len(overdue) + len(recent), 0)
        deferred = self._deferred.read_records()
        for request in recent[: _DEFERRED_COUNT + count - len(deferred)]:
            self.remove_record(request.address)
            deferred.append(_compress_request(request))
        count, stamp = min(count, _REQUEST_COUNT - len(self)), create_stamp(now_s - _OVERDUE_SHIFT_S)
        self._deferred.store_records(deferred[count:])
        for item in deferred[:count]:
            size_index = REQUEST_SIZES_BYTES.index(item.payload_bytes)
            self.put_record(GrantRequest(item.address, size_index, False, stamp, stamp, _NO_ACK))

    def receive_slot(self, frame: Frame, header: SlotHeader, now_s: float) -> None:
        """Any slot replaces the sender's request. A full table defers its least urgent one."""
        previous = self.get_record(frame.sender)
        self.remove_record(frame.sender)
        self._deferred.store_records(r for r in self._deferred.read_records() if r.address != frame.sender)
        if not header.request_bytes:
            return
        is_overdue = header.slack_s > TIMELY_SLACK_MAX_S and not header.is_standing
        age_s = -max(header.slack_s - STANDING_LEAD_S, 0) * header.is_standing
        if previous and not (previous.attempt_count or previous.is_overdue(now_s) or header.is_standing):
            age_s = max(previous.measure_age_s(now_s), 0)
        request = GrantRequest(
            frame.sender,
            REQUEST_SIZES_BYTES.index(header.request_bytes),
            header.is_emergency,
            queued_stamp=create_stamp(now_s - age_s),
            deadline_stamp=create_stamp(now_s + header.slack_s - _OVERDUE_SHIFT_S * is_overdue),
            ack_prefix=_NO_ACK if frame.hops or header.inquiry_age_s else frame.frame_id[0] >> 1,
        )
        if self.is_full:
            last = max(
                [request, *self],
                key=lambda item: (not item.is_emergency, not item.needs_ack, item.compute_rank(now_s)),
            )
            self._deferred.append_record(_compress_request(last))
            if last is request:
                return
            self.remove_record(last.address)
        self.put_record(request)

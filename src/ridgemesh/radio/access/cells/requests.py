"""The handhelds' requests for grants. A cell's backlog waits here, where it causes no collisions."""

import math
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.access.cells.deadlines import STANDING_LEAD_S, TIMELY_SLACK_MAX_S, get_grace_s
from ridgemesh.radio.link.queue import compute_age_s, create_stamp
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.cell_headers import REQUEST_SIZES_BYTES, SLACK_MAX_S, SlotHeader
from ridgemesh.radio.wire.frame import Frame

_REQUEST_COUNT = 40
_GRANT_ATTEMPT_COUNT_MAX, _BUSY_ATTEMPT_COUNT_MAX = 7, 4
# After this many unused grants, or one fewer for a long grant, the handheld may have left. In a busy cell,
# further grants only fit a repeated request.
_FULL_ATTEMPT_COUNT, _LONG_GRANT_BYTES = 3, 70
_OVERDUE_SLACK_S, _OVERDUE_WAIT_S = 350.0, 30.0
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
        """Return the age, which is negative until a standing request is due."""
        return compute_age_s(self.queued_stamp, now_s + SLACK_MAX_S) - SLACK_MAX_S

    def is_overdue(self, now_s: float) -> bool:
        return self.measure_slack_s(now_s) > TIMELY_SLACK_MAX_S

    def measure_slack_s(self, now_s: float) -> float:
        """A request that has missed its deadline yields to those that can still meet theirs."""
        slack_s = SLACK_MAX_S - compute_age_s(self.deadline_stamp, now_s + SLACK_MAX_S)
        is_overdue = slack_s < -get_grace_s(self.payload_bytes) and not self.attempt_count
        return slack_s + _OVERDUE_SLACK_S * is_overdue


class RequestQueue(AddressTable[GrantRequest]):
    def __init__(self, arena: Arena) -> None:
        super().__init__(arena, "cell_requests", _REQUEST_COUNT, "B?HHbB", GrantRequest)

    def list_requests(self, now_s: float) -> list[GrantRequest]:
        """Return the requests, the most urgent first."""
        return sorted(self, key=lambda request: request.measure_slack_s(now_s))

    def measure_wait_s(self, now_s: float) -> float:
        """Return the longest wait for a first grant.

        An overdue request counts as at most `_OVERDUE_WAIT_S`.
        """
        waits_s = (
            min(request.measure_age_s(now_s), _OVERDUE_WAIT_S if request.is_overdue(now_s) else math.inf)
            for request in self
            if not request.attempt_count
        )
        return max([0.0, *waits_s])

    def record_grants(self, granted: set[int], is_busy: bool, now_s: float) -> list[bytes]:
        """Count an attempt for each of `granted`. Return the acknowledgements due to the other handhelds."""
        requests = self.list_requests(now_s)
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
        return [
            (request.ack_prefix << 9 | request.address).to_bytes(2)
            for request in requests
            if request.needs_ack and request.address not in granted
        ]

    def receive_slot(self, frame: Frame, header: SlotHeader, now_s: float) -> None:
        """Any slot replaces the sender's request. A full queue drops its least urgent one."""
        previous = self.get_record(frame.sender)
        self.remove_record(frame.sender)
        if not header.request_bytes:
            return
        age_s = -max(header.slack_s - STANDING_LEAD_S, 0) * header.is_standing
        if previous and not (previous.attempt_count or previous.is_overdue(now_s) or header.is_standing):
            age_s = max(previous.measure_age_s(now_s), 0)
        request = GrantRequest(
            frame.sender,
            REQUEST_SIZES_BYTES.index(header.request_bytes),
            header.is_emergency,
            queued_stamp=create_stamp(now_s - age_s),
            deadline_stamp=create_stamp(now_s + header.slack_s),
            ack_prefix=_NO_ACK if frame.hops or header.inquiry_age_s else frame.frame_id[0] >> 1,
        )
        if self.is_full:
            last = max(
                [request, *self], key=lambda item: (not item.is_emergency, item.measure_slack_s(now_s))
            )
            if last is request:
                return
            self.remove_record(last.address)
        self.put_record(request)

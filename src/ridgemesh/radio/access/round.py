"""One round of a gateway's tree: a pass of frames down each branch, and a pass back up."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from ridgemesh.radio.access.calendar import Booking, Calendar, Footprint
from ridgemesh.radio.access.cycle import CONTROL_ALLOWANCE_BYTES, Cycle
from ridgemesh.radio.access.interference import InterferenceModel
from ridgemesh.radio.access.relay import GRANT_COUNT_MAX
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import CONTROL_HEADER_BYTES, FRAME_OVERHEAD_BYTES
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.wire.access_items import GRANT_BYTES, START_MODULUS, Direction, Grant, round_grant_bytes
from ridgemesh.radio.wire.routing_items import ADVERTISEMENT_BYTES_MIN

ROUND_BYTES_MAX = 400
UPWARD_BYTES_MAX = 380
_LOCATION_BYTES = 5
SPLIT = 0

_NEXT_HOP_BYTES = 2
_HANDHELD_OVERHEAD_BYTES = FRAME_OVERHEAD_BYTES + 10  # With the longest request and one acknowledgement.
_RELAY_OVERHEAD_BYTES = FRAME_OVERHEAD_BYTES + 1 + ADVERTISEMENT_BYTES_MIN


class Job(NamedTuple):
    """Work along `path`, which starts at the gateway."""

    age_s: float
    path: list[int]
    downward_bytes: int = 0  # From `path[first_index]` to the end.
    first_index: int = 0
    upward_bytes: int | None = None  # From the end to the gateway. With 0, the last node only answers.
    entry: QueueEntry | None = None
    listeners: Sequence[int] = ()
    earliest_upward: int = 0


class Round:
    """The frames that do `jobs`: at most one down and one up from each node."""

    def __init__(
        self, context: RadioContext, cycle: Cycle, calendar: Calendar, model: InterferenceModel, extra_delay_s: float, jobs: list[Job]
    ) -> None:
        self._context = context
        self._cycle = cycle
        self._calendar = calendar
        self._model = model
        self._extra_delay_s = extra_delay_s
        self.jobs = jobs
        self._downward_bytes: Counter[int] = Counter()
        self.upward_bytes: Counter[int] = Counter()
        self.children: defaultdict[int, list[int]] = defaultdict(list)
        self.bookings: list[Booking] = []
        self.branch_ends: dict[int, int] = {}
        for job in jobs:
            for parent, child in [*pairwise(job.path), *((job.path[-2], listener) for listener in job.listeners)]:
                if child not in self.children[parent]:
                    self.children[parent].append(child)
            for sender in job.path[job.first_index : -1]:
                self._downward_bytes[sender] += min(job.downward_bytes, ROUND_BYTES_MAX)
            if job.upward_bytes is not None:
                size_bytes = min(job.upward_bytes, UPWARD_BYTES_MAX)
                self.upward_bytes[job.path[-1]] += size_bytes
                for sender in job.path[1:-1]:
                    self.upward_bytes[sender] += size_bytes and size_bytes + _LOCATION_BYTES * (1 + size_bytes // 130)

    @property
    def is_oversized(self) -> bool:
        return (
            max(self._downward_bytes.values(), default=0) > ROUND_BYTES_MAX
            or max(self.upward_bytes.values(), default=0) > UPWARD_BYTES_MAX + 60
            or self._count_grants(self._context.own_address) > GRANT_COUNT_MAX
        )

    def find_own_start(self, earliest: int, own_control_bytes: int) -> int:
        own_address = self._context.own_address
        size_bytes = round_grant_bytes(self._measure_downward_frame(own_address, 0, own_control_bytes))
        footprint = self._model.create_relay_footprint(own_address, None, self.children[own_address])
        return self._calendar.find_start(footprint, earliest, self._cycle.measure_slot(size_bytes, self._extra_delay_s), [], False)

    def _measure_downward_frame(self, node: int, depth: int, control_bytes: int) -> int:
        grant_count = self._count_grants(node)
        size_bytes = _RELAY_OVERHEAD_BYTES + max(depth - 1, 0) + control_bytes + self._downward_bytes[node]
        next_hops = {job.path[job.path.index(node) + 1] for job in self.jobs if job.downward_bytes and node in job.path[job.first_index : -1]}
        return size_bytes + _NEXT_HOP_BYTES * len(next_hops) + (grant_count and CONTROL_HEADER_BYTES + GRANT_BYTES * grant_count)

    def book_frames(self, earliest: int, own_control_bytes: int) -> list[Grant]:
        """Return the grants of the round. The gateway's own is first."""
        return self._book_branch(self._context.own_address, None, 0, earliest, own_control_bytes)[0]

    def _count_grants(self, node: int) -> int:
        """Return the count of grants for the nodes below `node`."""
        return sum(
            self._count_grants(child) + 2 if self._has_two_frames(child) else child in self.upward_bytes or bool(self.children[child])
            for child in self.children[node]
        )

    def _has_two_frames(self, node: int) -> bool:
        children = self.children[node]
        if SPLIT and children and node in self.upward_bytes:
            return True
        return any(child in self.upward_bytes or self.children[child] for child in children)

    def _book_branch(self, node: int, parent: int | None, depth: int, earliest: int, control_bytes: int) -> tuple[list[Grant], int]:
        """Return the grants of `node` and those below it, and when its parent has received the last frame.

        A relay's two grants enclose those that it passes on. One that passes none on sends a single frame.
        """
        children, is_upward = self.children[node], node in self.upward_bytes
        if parent and not children and not is_upward:
            return [], earliest
        if parent and self._context.is_handheld(node):
            size_bytes = _HANDHELD_OVERHEAD_BYTES + self.upward_bytes[node]
            return self._book_frame(node, Direction.UP, self._model.create_handheld_footprint(node, parent), size_bytes, earliest)
        overhead_bytes = _RELAY_OVERHEAD_BYTES + max(depth - 1, 0) + control_bytes
        upward_bytes = self.upward_bytes[node] and self.upward_bytes[node] + _NEXT_HOP_BYTES
        size_bytes = self._measure_downward_frame(node, depth, control_bytes)
        earliest_upward = max((job.earliest_upward for job in self.jobs if job.path[-1] == node), default=0)
        if is_upward and not self._has_two_frames(node):
            footprint = self._model.create_relay_footprint(node, parent, children)
            direction = Direction.UP | Direction.DOWN if children else Direction.UP
            return self._book_frame(node, direction, footprint, size_bytes + upward_bytes, max(earliest, earliest_upward))
        footprint = self._model.create_relay_footprint(node, None, children)
        grants, received = self._book_frame(node, Direction.DOWN, footprint, size_bytes, earliest)
        end = received
        for child in children:
            child_grants, child_end = self._book_branch(child, node, depth + 1, received, CONTROL_ALLOWANCE_BYTES)
            self.branch_ends[child] = child_end
            grants, end = grants + child_grants, max(end, child_end)
        if parent and self._has_two_frames(node):
            self.upward_bytes[node] += 0
            footprint = self._model.create_relay_footprint(node, parent, ())
            last_grants, end = self._book_frame(node, Direction.UP, footprint, overhead_bytes + upward_bytes, max(end, earliest_upward))
            grants += last_grants
        return grants, end

    def _book_frame(self, node: int, direction: int, footprint: Footprint, size_bytes: int, earliest: int) -> tuple[list[Grant], int]:
        size_bytes = round_grant_bytes(min(size_bytes, self._context.parameters.mtu_bytes, 500))
        duration = self._cycle.measure_slot(size_bytes, self._extra_delay_s)
        start = self._calendar.find_start(footprint, earliest, duration, self.bookings, node != self._context.own_address)
        self.bookings.append(Booking(start % START_MODULUS, duration, *footprint))
        return [Grant(node, direction, start % START_MODULUS, size_bytes)], start + duration + self._cycle.turnaround

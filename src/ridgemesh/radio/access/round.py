"""One round of a gateway's tree: a pass of frames down each branch, and a pass back up."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from ridgemesh.radio.access.calendar import Booking, Calendar, Footprint
from ridgemesh.radio.access.cycle import CONTROL_ALLOWANCE_BYTES, RELAY_OVERHEAD_BYTES, Cycle, unwrap_tick
from ridgemesh.radio.access.interference import InterferenceModel
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import CONTROL_HEADER_BYTES, FRAME_OVERHEAD_BYTES, ITEM_PAYLOAD_BYTES_MAX
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.wire.access_items import GRANT_BYTES, START_MODULUS, Direction, Grant, round_grant_bytes

_PACKET_BYTES_MAX = 400  # In one frame.
_PACKET_SHARE_MAX = 0.8  # Of the MTU.
_NEXT_HOP_BYTES = 2
_LOCATION_BYTES = 5  # What a relay adds to a handheld's packet.
_HANDHELD_OVERHEAD_BYTES = FRAME_OVERHEAD_BYTES + 10  # With the longest request and one acknowledgement.


class RoundContext(NamedTuple):
    radio: RadioContext
    cycle: Cycle
    calendar: Calendar
    model: InterferenceModel
    extra_delay_s: float
    earliest: int
    own_control_bytes: int  # Of the gateway's acknowledgements, notices and beacon.


class Job(NamedTuple):
    """Work along `path`, which starts at the gateway."""

    age_s: float
    path: list[int]
    downward_bytes: int = 0  # From `path[first_index]` to the end.
    first_index: int = 0
    upward_bytes: int | None = None  # From the end to the gateway. With 0, the last node only answers.
    earliest_upward: int = 0
    entry: QueueEntry | None = None
    listeners: Sequence[int] = ()  # Further handhelds that the last downward frame must reach.


class Round:
    """The frames that do `jobs`. A relay that passes grants on sends two frames, and any other node one."""

    def __init__(self, context: RoundContext, jobs: list[Job]) -> None:
        self._context = context
        self._gateway = context.radio.own_address
        self._limit_bytes = min(
            _PACKET_BYTES_MAX, int(context.radio.parameters.mtu_bytes * _PACKET_SHARE_MAX)
        )
        self._downward_bytes: Counter[int] = Counter()
        self._upward_bytes: Counter[tuple[int, int]] = Counter()  # By parent and child.
        self._children: defaultdict[int, list[int]] = defaultdict(list)
        self._packet_links: set[tuple[int, int]] = set()
        self.jobs = jobs
        # The gateway's own grant is first. A relay's two enclose those that it passes on.
        self.grants: list[Grant] = []
        self.bookings: list[Booking] = []
        self.branch_intervals: dict[int, tuple[int, int]] = {}
        for job in jobs:
            self._add_job(job)
        self.grant_count = 1 + self._count_grants(self._gateway)

    def _add_job(self, job: Job) -> None:
        links = list(pairwise(job.path))
        for parent, child in links + [(job.path[-2], listener) for listener in job.listeners]:
            if child not in self._children[parent]:
                self._children[parent].append(child)
        for link in links[job.first_index :] if job.downward_bytes else ():
            self._downward_bytes[link[0]] += min(job.downward_bytes, self._limit_bytes)
            self._downward_bytes[link[0]] += _NEXT_HOP_BYTES * (link not in self._packet_links)
            self._packet_links.add(link)
        if job.upward_bytes is not None:
            size_bytes = min(job.upward_bytes, self._limit_bytes)
            self._upward_bytes[links[-1]] += size_bytes
            packet_count = math.ceil(size_bytes / ITEM_PAYLOAD_BYTES_MAX)
            for link in links[:-1]:
                self._upward_bytes[link] += size_bytes + _LOCATION_BYTES * packet_count

    @property
    def is_oversized(self) -> bool:
        packet_bytes = max([0, *self._downward_bytes.values(), *self._upward_bytes.values()])
        frame_bytes = self._measure_downward_frame(self._gateway, 0)
        return packet_bytes > self._limit_bytes or frame_bytes > self._context.radio.parameters.mtu_bytes

    def find_own_start(self) -> int:
        footprint = self._context.model.create_relay_footprint(
            self._gateway, None, self._children[self._gateway]
        )
        _, duration = self._measure_slot(self._measure_downward_frame(self._gateway, 0))
        return self._context.calendar.find_start(footprint, self._context.earliest, duration, [])

    def book_frames(self) -> None:
        received = self._book_downward_frame(self._gateway, 0, self._context.earliest)
        for child in self._children[self._gateway]:
            index = len(self.grants)
            end = self._book_branch(self._gateway, child, 1, received)
            if index < len(self.grants):
                self.branch_intervals[child] = unwrap_tick(self.grants[index].start_tick, received), end

    def _count_grants(self, node: int) -> int:
        """Return the count of grants for the nodes below `node`."""
        total = 0
        for child in self._children[node]:
            count = self._count_grants(child)
            total += (
                count + 2 if count else (node, child) in self._upward_bytes or bool(self._children[child])
            )
        return total

    def _measure_overhead(self, depth: int) -> int:
        control_bytes = CONTROL_ALLOWANCE_BYTES + depth - 1 if depth else self._context.own_control_bytes
        return RELAY_OVERHEAD_BYTES + control_bytes

    def _measure_downward_frame(self, node: int, depth: int) -> int:
        grant_count = self._count_grants(node)
        grant_bytes = grant_count and CONTROL_HEADER_BYTES + GRANT_BYTES * grant_count
        return self._measure_overhead(depth) + self._downward_bytes[node] + grant_bytes

    def _measure_slot(self, size_bytes: int) -> tuple[int, int]:
        context = self._context
        size_bytes = round_grant_bytes(min(size_bytes, context.radio.parameters.mtu_bytes))
        return size_bytes, context.cycle.measure_slot(size_bytes, context.extra_delay_s)

    def _book_downward_frame(self, node: int, depth: int, earliest: int) -> int:
        footprint = self._context.model.create_relay_footprint(node, None, self._children[node])
        return self._book_frame(
            node, Direction.DOWN, footprint, self._measure_downward_frame(node, depth), earliest
        )

    def _book_branch(self, parent: int, node: int, depth: int, earliest: int) -> int:
        """Book the frames of `node` and those below it. Return when the last one has been received."""
        model, children = self._context.model, self._children[node]
        upward_bytes = self._upward_bytes.get((parent, node))
        if self._count_grants(node):
            received = self._book_downward_frame(node, depth, earliest)
            earliest = max([self._book_branch(node, child, depth + 1, received) for child in children])
            children, size_bytes = [], self._measure_overhead(depth)
        elif upward_bytes is None:
            return self._book_downward_frame(node, depth, earliest) if children else earliest
        elif self._context.radio.is_handheld(node):
            footprint = model.create_handheld_footprint(node, parent)
            return self._book_frame(
                node, Direction.UP, footprint, _HANDHELD_OVERHEAD_BYTES + upward_bytes, earliest
            )
        else:
            size_bytes = self._measure_downward_frame(node, depth)
        size_bytes += upward_bytes + _NEXT_HOP_BYTES if upward_bytes else 0
        earliest = max([earliest, *(job.earliest_upward for job in self.jobs if job.path[-1] == node)])
        direction = Direction.UP | Direction.DOWN if children else Direction.UP
        return self._book_frame(
            node, direction, model.create_relay_footprint(node, parent, children), size_bytes, earliest
        )

    def _book_frame(
        self, node: int, direction: int, footprint: Footprint, size_bytes: int, earliest: int
    ) -> int:
        """Return when the frame's receivers can act on it."""
        size_bytes, duration = self._measure_slot(size_bytes)
        start = self._context.calendar.find_start(footprint, earliest, duration, self.bookings)
        self.bookings.append(Booking(start % START_MODULUS, duration, *footprint))
        self.grants.append(Grant(node, direction, start % START_MODULUS, size_bytes))
        return start + duration + self._context.cycle.turnaround

"""One round of a gateway's tree: a pass of frames down each branch, and a pass back up."""

from collections import Counter, defaultdict
from itertools import pairwise

from ridgemesh.radio.access.calendar import Booking, Calendar, Footprint
from ridgemesh.radio.access.cycle import CONTROL_ALLOWANCE_BYTES, Cycle
from ridgemesh.radio.access.interference import InterferenceModel
from ridgemesh.radio.access.relay import GRANT_COUNT_MAX
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import CONTROL_HEADER_BYTES, FRAME_OVERHEAD_BYTES
from ridgemesh.radio.wire.access_items import GRANT_BYTES, START_MODULUS, Direction, Grant, round_grant_bytes
from ridgemesh.radio.wire.routing_items import ADVERTISEMENT_BYTES_MIN

ROUND_BYTES_MAX = 330

_NEXT_HOP_BYTES = 2
_HANDHELD_OVERHEAD_BYTES = FRAME_OVERHEAD_BYTES + 10  # With the longest request and one acknowledgement.
_RELAY_OVERHEAD_BYTES = FRAME_OVERHEAD_BYTES + 1 + ADVERTISEMENT_BYTES_MIN


class Round:
    """Collects bytes along paths that start at the gateway, and then books a frame for each sender."""

    def __init__(
        self, context: RadioContext, cycle: Cycle, calendar: Calendar, model: InterferenceModel, extra_delay_s: float
    ) -> None:
        self._context = context
        self._cycle = cycle
        self._calendar = calendar
        self._model = model
        self._extra_delay_s = extra_delay_s
        self._limit_bytes = min(ROUND_BYTES_MAX, context.parameters.mtu_bytes * 2 // 3)
        self._downward_bytes: Counter[int] = Counter()
        self.upward_bytes: Counter[int] = Counter()
        self.children: defaultdict[int, list[int]] = defaultdict(list)
        self.bookings: list[Booking] = []
        self.branch_ends: dict[int, int] = {}

    def _add_path(self, path: list[int]) -> bool:
        links = [(parent, child) for parent, child in pairwise(path) if child not in self.children[parent]]
        nodes = [child for children in self.children.values() for child in children]
        grant_count = len(nodes) + sum(bool(self.children.get(node)) for node in nodes) + 2 * len(links)
        if (links and grant_count > GRANT_COUNT_MAX) or any(child in nodes for _, child in links):
            return False
        for parent, child in links:
            self.children[parent].append(child)
        return True

    def add_downward_bytes(self, path: list[int], first_index: int, size_bytes: int) -> bool:
        """Carry `size_bytes` from `path[first_index]` to the end of `path`, unless the round is full."""
        senders = path[first_index:-1]
        used_bytes = max(self._downward_bytes[sender] for sender in senders)
        if (used_bytes and used_bytes + size_bytes > self._limit_bytes) or not self._add_path(path):
            return False
        for sender in senders:
            self._downward_bytes[sender] += min(size_bytes, self._limit_bytes)
        return True

    def add_upward_bytes(self, path: list[int], size_bytes: int, forwarded_bytes: int) -> bool:
        """Give the last node of `path` a slot for `size_bytes`, and its ancestors room for `forwarded_bytes`."""
        if not self._add_path(path):
            return False
        for node in path[1:]:
            added_bytes = size_bytes if node == path[-1] else forwarded_bytes
            self.upward_bytes[node] = min(self.upward_bytes[node] + added_bytes, self._limit_bytes)
        return True

    def book_frames(self, earliest: int, own_control_bytes: int) -> list[Grant]:
        """Return the grants of the round. The gateway's own is first."""
        return self._book_branch(self._context.own_address, None, 0, earliest, own_control_bytes)[0]

    def _count_grants(self, node: int) -> int:
        """Return the count of grants for the nodes below `node`."""
        counts = [(child, self._count_grants(child)) for child in self.children[node]]
        return sum(count + 2 if count else child in self.upward_bytes or bool(self.children[child]) for child, count in counts)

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
        size_bytes = overhead_bytes + self._downward_bytes[node] + _NEXT_HOP_BYTES * len(children)
        grant_count = self._count_grants(node)
        if is_upward and not grant_count:
            footprint = self._model.create_relay_footprint(node, parent, children)
            direction = Direction.UP | Direction.DOWN if children else Direction.UP
            return self._book_frame(node, direction, footprint, size_bytes + upward_bytes, earliest)
        size_bytes += grant_count and CONTROL_HEADER_BYTES + GRANT_BYTES * grant_count
        footprint = self._model.create_relay_footprint(node, None, children)
        grants, received = self._book_frame(node, Direction.DOWN, footprint, size_bytes, earliest)
        end = received
        for child in children:
            child_grants, child_end = self._book_branch(child, node, depth + 1, received, CONTROL_ALLOWANCE_BYTES)
            self.branch_ends[child] = child_end
            grants, end = grants + child_grants, max(end, child_end)
        if parent and grant_count:
            self.upward_bytes[node] += 0
            footprint = self._model.create_relay_footprint(node, parent, ())
            last_grants, end = self._book_frame(node, Direction.UP, footprint, overhead_bytes + upward_bytes, end)
            grants += last_grants
        return grants, end

    def _book_frame(self, node: int, direction: int, footprint: Footprint, size_bytes: int, earliest: int) -> tuple[list[Grant], int]:
        size_bytes = round_grant_bytes(min(size_bytes, self._context.parameters.mtu_bytes, 500))
        duration = self._cycle.measure_slot(size_bytes, self._extra_delay_s)
        start = self._calendar.find_start(footprint, earliest, duration, self.bookings)
        self.bookings.append(Booking(start % START_MODULUS, duration, *footprint))
        return [Grant(node, direction, start % START_MODULUS, size_bytes)], start + duration + self._cycle.turnaround

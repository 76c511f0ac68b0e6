"""The frames that serve one branch of a gateway's tree: their sizes, their order and their slots."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

from ridgemesh.radio.frame import ACK_BYTES, ACK_ITEM_BYTES, SHORT_CONTROL_BYTES_MAX
from ridgemesh.radio.schedule.calendar import Booking, Calendar, create_booking
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.executor import (
    EMPTY_SLOT_BYTES,
    HANDHELD_SLOT_BYTES,
    NEXT_HOP_BYTES,
    RELAY_SLOT_BYTES,
)
from ridgemesh.radio.schedule.footprint import Footprint
from ridgemesh.radio.schedule.items import GRANT_BYTES, TIMESTAMP_BYTES, Grant, SlotKind, round_size_bytes

_SHORT_GRANT_COUNT_MAX = (SHORT_CONTROL_BYTES_MAX - TIMESTAMP_BYTES) // GRANT_BYTES


@dataclass(slots=True)
class _FramePlan:
    sender_path: Sequence[int]
    size_bytes: int
    receivers: list[int] = field(default_factory=list)
    grant_count: int = 0
    has_packets: bool = False
    has_ack_item: bool = False


class Batch:
    """Paths run from the gateway down. A frame's grant travels in the downward frames before it."""

    def __init__(self, is_handheld: Callable[[int], bool]) -> None:
        self._is_handheld = is_handheld
        self._frames: dict[tuple[SlotKind, int], _FramePlan] = {}
        self._report_grants: list[Grant] = []
        self._upward_sizes: dict[int, list[int]] = {}  # By source: new and repeated bytes.

    @property
    def upward_bytes(self) -> int:
        return sum(map(max, self._upward_sizes.values()))

    @property
    def grant_count(self) -> int:
        return len(self._frames) + len(self._report_grants)

    def get_frame_bytes_max(self, is_upward: bool) -> int:
        frames = (frame for (kind, _), frame in self._frames.items() if (kind == SlotKind.UP) == is_upward)
        return max((frame.size_bytes for frame in frames), default=0)

    def add_downward(self, path: Sequence[int], holder_depth: int, item_bytes: int) -> None:
        """Carry `item_bytes` from the node at `holder_depth` to the end of `path`."""
        for depth in range(holder_depth, len(path) - 1):
            frame = self._get_downward_frame(path[: depth + 2])
            # On the last hop, the next hop takes the bytes of the destination.
            needs_next_hop = item_bytes and not frame.has_packets and depth < len(path) - 2
            frame.size_bytes += item_bytes + NEXT_HOP_BYTES * needs_next_hop
            frame.has_packets |= item_bytes > 0

    def add_upward(self, path: Sequence[int], item_bytes: int, is_repetition: bool = False) -> None:
        """Carry `item_bytes` from the end of `path` to the gateway.

        A repeated slot also holds the reply to a packet that is sent again, so the two share their bytes.
        """
        sizes = self._upward_sizes.setdefault(path[-1], [0, 0])
        previous_bytes = max(sizes)
        sizes[is_repetition] += item_bytes
        item_bytes = max(sizes) - previous_bytes
        for depth, (parent, child) in enumerate(pairwise(path), 1):
            frame = self._get_frame(SlotKind.UP, child, path[: depth + 1], parent)
            # The handheld overhears its acknowledgement in its parent's frame.
            is_parent = depth == len(path) - 2 and self._is_handheld(path[-1])
            frame.size_bytes += item_bytes + ACK_BYTES * is_parent

    def add_ack_slot(self, path: Sequence[int], needs_ack_item: bool) -> None:
        """Let the handheld at the end of `path` show its parent that it received the granting frame."""
        frame = self._get_frame(SlotKind.UP, path[-1], path, path[-2])
        frame.size_bytes += ACK_ITEM_BYTES * (needs_ack_item and not frame.has_ack_item)
        frame.has_ack_item |= needs_ack_item

    def add_direct_slot(self, path: Sequence[int], item_bytes: int) -> None:
        """Let the handheld at the end of `path` exchange `item_bytes` with another handheld."""
        self._frames[SlotKind.DIRECT, path[-1]] = _FramePlan(path, HANDHELD_SLOT_BYTES + item_bytes)
        self._carry_grant(path)

    def add_report_grant(self, path: Sequence[int], grant: Grant) -> None:
        self._report_grants.append(grant)
        self._carry_grant(path)

    def _get_downward_frame(self, path: Sequence[int]) -> _FramePlan:
        if self._is_handheld(path[-1]):
            return self._get_frame(SlotKind.LOCAL, path[-2], path[:-1], path[-1])
        return self._get_frame(SlotKind.DOWN, path[-1], path[:-1], path[-1])

    def _get_frame(
        self, kind: SlotKind, address: int, sender_path: Sequence[int], receiver: int
    ) -> _FramePlan:
        frame = self._frames.get((kind, address))
        if frame is None:
            frame = self._frames[kind, address] = _FramePlan(sender_path, EMPTY_SLOT_BYTES + ACK_ITEM_BYTES)
            if kind == SlotKind.UP:
                frame.size_bytes = HANDHELD_SLOT_BYTES if self._is_handheld(address) else RELAY_SLOT_BYTES
            self._carry_grant(sender_path)
        if receiver not in frame.receivers:
            frame.receivers.append(receiver)
        return frame

    def _carry_grant(self, path: Sequence[int]) -> None:
        for length in range(2, len(path) + 1):
            frame = self._get_downward_frame(path[:length])
            frame.size_bytes += GRANT_BYTES + (frame.grant_count == _SHORT_GRANT_COUNT_MAX)
            frame.grant_count += 1

    def find_start_s(
        self, calendar: Calendar, get_footprint: Callable[[int, Sequence[int]], Footprint], earliest_s: float
    ) -> float:
        """Return the start that `book_frames` would give the gateway's own frame."""
        frame = min(self._frames.values(), key=lambda frame: len(frame.sender_path))
        return calendar.find_start_s(
            get_footprint(frame.sender_path[-1], frame.receivers), frame.size_bytes, earliest_s
        )

    def book_frames(
        self,
        calendar: Calendar,
        cycle: Cycle,
        get_footprint: Callable[[int, Sequence[int]], Footprint],
        earliest_s: float,
    ) -> tuple[list[Grant], list[Booking]]:
        """Give each frame the first free slot after its content has reached its sender."""
        grants, bookings = list(self._report_grants), []
        ready_s: dict[int, float] = {}

        def get_order(key: tuple[SlotKind, int]) -> tuple[bool, bool, int]:
            depth = len(self._frames[key].sender_path)
            is_upward = key[0] == SlotKind.UP
            return key[0] == SlotKind.DIRECT, is_upward, -depth if is_upward else depth

        for kind, address in sorted(self._frames, key=get_order):
            frame = self._frames[kind, address]
            size_bytes = min(round_size_bytes(frame.size_bytes), cycle.parameters.mtu_bytes)
            footprint = get_footprint(frame.sender_path[-1], frame.receivers)
            start_s = calendar.find_start_s(
                footprint, size_bytes, ready_s.get(frame.sender_path[-1], earliest_s)
            )
            received_s = start_s + cycle.get_slot_s(size_bytes) + cycle.turnaround_s
            for receiver in frame.receivers:
                ready_s[receiver] = max(ready_s.get(receiver, earliest_s), received_s)
            grants.append(Grant(address, kind, start_s, size_bytes))
            bookings.append(create_booking(start_s, size_bytes, footprint))
            calendar.add_bookings(bookings[-1:], earliest_s)
        return grants, bookings

"""A relay's children: their appointments, and the state of each link."""

import math
from typing import NamedTuple

from ridgemesh.radio.access.cells.periods import Span, compute_interval_s, find_free_start_s
from ridgemesh.radio.access.cells.plan import CHILD_COUNT_MAX, RelayPlan
from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.cell_headers import BACKLOG_BYTES_MAX

_ABSENT_MISS_COUNT = 6  # After this many appointments without a response, a child must join again.


class ChildLink(NamedTuple):
    address: int
    due_s: float  # The start of the next or current appointment.
    interval_s: float  # Between appointments, as sent in the last poll.
    duration_s: float  # The mean duration of a visit.
    lag_s: float = 0.0  # The drift per miss of a child that has not received `interval_s`.
    needed_period_s: float = 0.0  # The period that the child's subtree needs.
    timeout_share: float = 0.0  # The share of polls that time out.
    has_loss: bool = False  # Since the last long frame received. Only a second loss shrinks the frames.
    backlog_bytes: int = 0
    mean_response_bytes: float = 0.0
    limit_bytes: int = BACKLOG_BYTES_MAX
    sequence: int = 0  # The sequence number of the last poll.
    history: int = 0  # Bit i is set if the response to poll `sequence - i` was accepted.
    miss_count: int = 0
    needs_beacon: bool = True
    update_id: int = 0  # As for `UpdateOutbox.take_frame`.
    frequency: int = -1  # The child's home frequency, or -1 if unknown.

    def skip_appointments(self, time_s: float) -> "ChildLink":
        """Return the record with the first appointment from `time_s` on."""
        count = max(math.ceil((time_s - self.due_s) / self.interval_s), 0)
        return self._replace(due_s=self.due_s + count * self.interval_s)


class ChildTable(AddressTable[ChildLink]):
    """An absent child keeps its record and sequence numbers until the table is full."""

    def __init__(self, station: Station) -> None:
        super().__init__(
            station.context.arena, "cell_children", CHILD_COUNT_MAX, "dfeeee?HeHBBB?Bb", ChildLink
        )
        self._station = station

    def apply_plan(self, plan: RelayPlan, kept_addresses: set[int], origin_s: float, now_s: float) -> None:
        """Those of `kept_addresses` that are children keep their appointments. The others get the plan's."""
        kept = {child.address: child for child in self.list_children() if child.address in kept_addresses}
        self.clear()
        for child in kept.values():
            self.put_record(child.skip_appointments(now_s))
        for visit in plan.children:
            if visit.child not in kept:
                due_s, duration_s = origin_s + visit.offset_s, self._station.timing.exchange_s
                self.put_record(
                    ChildLink(visit.child, due_s, plan.period_s, duration_s).skip_appointments(now_s)
                )

    def has_child(self, address: int) -> bool:
        child = self.get_record(address)
        return child is not None and child.miss_count < _ABSENT_MISS_COUNT

    def list_children(self, excluded_address: int = 0) -> list[ChildLink]:
        return [c for c in self if c.address != excluded_address and c.miss_count < _ABSENT_MISS_COUNT]

    def _list_spans(self, address: int, own_visits: list[Span], origin_s: float) -> list[Span]:
        """Return the visits of all but the child `address`, with start times relative to `origin_s`."""
        spans = own_visits + [(child.due_s, child.duration_s) for child in self.list_children(address)]
        return [(start_s - origin_s, duration_s) for start_s, duration_s in spans]

    def add_child(self, address: int, own_visits: list[Span], now_s: float) -> None:
        """Give a relay that asks to join an appointment in the longest gap, unless it has a working one."""
        period_s, child = self._station.period_s, self.get_record(address)
        if child is None:
            absent_children = [other.address for other in self if not self.has_child(other.address)]
            if self.is_full and not absent_children:
                return
            if self.is_full:
                self.remove_record(absent_children[-1])
            child = ChildLink(address, 0, 0, self._station.timing.exchange_s)
        elif not child.miss_count:
            return
        due_s = now_s + find_free_start_s(self._list_spans(address, own_visits, now_s), period_s)
        self.put_record(child._replace(due_s=due_s, interval_s=period_s, miss_count=0, needs_beacon=True))

    def choose_interval_s(self, child: ChildLink, own_visits: list[Span]) -> float:
        """Return the time from the current appointment of `child` to its next."""
        if child.miss_count:  # The child may have missed the last change.
            return child.interval_s
        spans = self._list_spans(child.address, own_visits, child.due_s)
        return compute_interval_s(child.duration_s, spans, self._station.period_s, child.interval_s)

    def find_next_child(self, excluded_address: int = 0) -> tuple[float, int]:
        """Return when the next visit's first poll is due, and its child."""
        appointments = (
            (child.due_s + child.lag_s * child.miss_count, child.address)
            for child in self.list_children(excluded_address)
        )
        return min(appointments, default=(math.inf, 0))

    def get_frequency(self, address: int) -> int:
        """Return the home frequency of the child `address`, or -1 if it is unknown."""
        child = self.get_record(address)
        return child.frequency if child else -1

    def set_frequency(self, address: int, frequency: int) -> None:
        if child := self.get_record(address):
            self.put_record(child._replace(frequency=frequency))

    def request_beacons(self) -> None:
        for child in self:
            self.put_record(child._replace(needs_beacon=True))

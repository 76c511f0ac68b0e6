"""The slots that a gateway and its neighbors have booked, and which of them would break each other."""

import math
import struct
from collections.abc import Iterable
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.footprint import FOOTPRINT_FORMAT, Footprint
from ridgemesh.radio.schedule.items import TICK_S, decode_size, decode_time_s, encode_size, encode_time
from ridgemesh.radio.tables import RecordList

_FOOTPRINT = struct.Struct(">" + FOOTPRINT_FORMAT)
_BOOKING_FORMAT = f"HB{_FOOTPRINT.size}s"
_REPORT_SLOT_FORMAT = "HH" + _BOOKING_FORMAT
BOOKING = struct.Struct(">" + _BOOKING_FORMAT)
REPORT_SLOT = struct.Struct(">" + _REPORT_SLOT_FORMAT)
_BOOKING_COUNT = 68
_REPORT_SLOT_COUNT = 20
_SEARCH_CYCLE_COUNT = 6
_TOLERANCE_S = 0.6 * TICK_S  # For rounding.


class Booking(NamedTuple):
    start_ticks: int
    size_code: int
    encoded_footprint: bytes


class ReportSlot(NamedTuple):
    """A booking that repeats in every cycle."""

    gateway: int
    relay: int
    start_ticks: int
    size_code: int
    encoded_footprint: bytes

    @property
    def size_bytes(self) -> int:
        return decode_size(self.size_code)

    @property
    def offset_s(self) -> float:
        return decode_time_s(self.start_ticks, 0)


def create_booking(start_s: float, size_bytes: int, footprint: Footprint) -> Booking:
    return Booking(encode_time(start_s), encode_size(size_bytes), encode_footprint(footprint))


def encode_footprint(footprint: Footprint) -> bytes:
    return _FOOTPRINT.pack(*footprint)


def parse_footprint(booking: Booking | ReportSlot) -> Footprint:
    return Footprint._make(_FOOTPRINT.unpack(booking.encoded_footprint))


class Calendar:
    def __init__(self, arena: Arena, cycle: Cycle) -> None:
        self._cycle = cycle
        self._evicted_until_s = -math.inf  # In mesh time.
        self._bookings = RecordList(arena, "radio_bookings", _BOOKING_COUNT, _BOOKING_FORMAT, Booking._make)
        self.report_slots = RecordList(
            arena, "radio_report_slots", _REPORT_SLOT_COUNT, _REPORT_SLOT_FORMAT, ReportSlot._make
        )

    def add_bookings(self, added: Iterable[Booking], mesh_time_s: float) -> None:
        """Store `added`. On overflow, the short frames of other trees' handhelds are left unprotected.

        If that is not enough, the bookings that end first are evicted, and all time until then is busy.
        """
        bookings = [*self._bookings.read_records(), *added]
        ends = [(self._get_interval(booking, mesh_time_s)[1], booking) for booking in bookings]
        ends = sorted((pair for pair in ends if pair[0] > mesh_time_s), reverse=True)
        if len(ends) > _BOOKING_COUNT:
            foreign = (pair for pair in ends if parse_footprint(pair[1]).is_from_foreign_handheld)
            for pair in sorted(foreign, key=lambda pair: pair[1].size_code)[: len(ends) - _BOOKING_COUNT]:
                ends.remove(pair)
        self._bookings.store_records(booking for _, booking in ends)
        if len(ends) > _BOOKING_COUNT:
            self._evicted_until_s = max(self._evicted_until_s, ends[_BOOKING_COUNT][0])
        elif len(ends) < _BOOKING_COUNT:
            self._evicted_until_s = -math.inf  # A booking that outlasted the evicted ones has ended.

    def replace_report_slots(self, gateway: int, slots: Iterable[ReportSlot], is_own: bool) -> None:
        others = [slot for slot in self.report_slots.read_records() if slot.gateway != gateway]
        self.report_slots.store_records([*slots, *others] if is_own else [*others, *slots])

    def find_start_s(self, footprint: Footprint, size_bytes: int, earliest_s: float) -> float:
        """Return the first time from `earliest_s` at which the frame conflicts with nothing."""
        cycle = self._cycle
        earliest_s = math.ceil(max(earliest_s, self._evicted_until_s) / TICK_S - 0.01) * TICK_S
        periodic = [
            (0.0, cycle.request_window_s),
            *self._list_conflicts(footprint, self.report_slots.read_records(), 0),
        ]
        busy = self._list_conflicts(footprint, self._bookings.read_records(), earliest_s)
        for index in range(_SEARCH_CYCLE_COUNT):
            origin_s = (earliest_s // cycle.period_s + index) * cycle.period_s
            busy += [(origin_s + start_s, origin_s + end_s) for start_s, end_s in periodic]
        return _find_gap_s(busy, cycle.get_slot_s(size_bytes), earliest_s)

    def find_offset_s(
        self, footprint: Footprint, size_bytes: int, earliest_s: float, slots: Iterable[ReportSlot]
    ) -> float:
        """Return the first offset from `earliest_s` at which a report conflicts with none of `slots`."""
        return _find_gap_s(
            self._list_conflicts(footprint, slots, 0), self._cycle.get_slot_s(size_bytes), earliest_s
        )

    def _list_conflicts(
        self, footprint: Footprint, bookings: Iterable[Booking | ReportSlot], reference_s: float
    ) -> list[tuple[float, float]]:
        return [
            self._get_interval(booking, reference_s)
            for booking in bookings
            if footprint.conflicts_with(parse_footprint(booking))
        ]

    def _get_interval(self, booking: Booking | ReportSlot, reference_s: float) -> tuple[float, float]:
        start_s = decode_time_s(booking.start_ticks, reference_s)
        return start_s, start_s + self._cycle.get_slot_s(decode_size(booking.size_code))


def _find_gap_s(busy: list[tuple[float, float]], duration_s: float, start_s: float) -> float:
    for busy_start_s, busy_end_s in sorted(busy):
        if busy_start_s >= start_s + duration_s - _TOLERANCE_S:
            break
        if busy_end_s > start_s + _TOLERANCE_S:
            start_s = busy_end_s
    return start_s

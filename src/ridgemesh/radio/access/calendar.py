"""The frames that this gateway and its peers have booked, and the search for a free interval."""

from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.access.cycle import Cycle
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.wire.access_items import START_MODULUS

BOOKING_FORMAT = "HHB?QQ"
BOOKING_COUNT_MAX = 96
_DELAY_COST = 0.1
_BASE_WEIGHT = 0


class Footprint(NamedTuple):
    """What a frame needs and disturbs. Masks have a bit for each relay id."""

    relay_id: int  # The sender, or the relay of a handheld that sends.
    is_from_handheld: bool
    harmful_mask: int  # The relays that must not transmit.
    exposed_mask: int  # The relays that receive a relay's frame, or that a handheld's frame disturbs.


class Booking(NamedTuple):
    start_tick: int  # Modulo START_MODULUS.
    duration: int
    relay_id: int
    is_from_handheld: bool
    harmful_mask: int
    exposed_mask: int


def _is_harmed_by(frame: Footprint | Booking, other: Footprint | Booking) -> bool:
    if not other.is_from_handheld:
        return bool(frame.harmful_mask >> other.relay_id & 1)
    receiver_mask = 1 << frame.relay_id if frame.is_from_handheld else frame.exposed_mask
    return bool(receiver_mask & other.exposed_mask)


def _unwrap_tick(tick: int, now_tick: int) -> int:
    return now_tick + (tick - now_tick + START_MODULUS // 2) % START_MODULUS - START_MODULUS // 2


class Calendar:
    """When full, it forgets the bookings that end first, because a new one is least likely to meet those."""

    def __init__(self, arena: Arena, cycle: Cycle) -> None:
        self._cycle = cycle
        self._bookings = RecordList(arena, "radio_calendar", BOOKING_COUNT_MAX, BOOKING_FORMAT, Booking)

    def add_bookings(self, bookings: list[Booking], now_tick: int) -> None:
        def get_end(booking: Booking) -> int:
            return _unwrap_tick(booking.start_tick, now_tick) + booking.duration

        current = [booking for booking in self._bookings.read_records() + bookings if get_end(booking) > now_tick]
        self._bookings.store_records(sorted(current, key=get_end, reverse=True))

    def find_start(self, footprint: Footprint, earliest: int, duration: int, tentative: list[Booking], is_flexible: bool) -> int:
        """Return the first start from `earliest` on that conflicts with no window and no booking."""
        intervals, companions = [], []
        area_mask = footprint.harmful_mask | footprint.exposed_mask
        for booking in self._bookings.read_records() + tentative:
            start = _unwrap_tick(booking.start_tick, earliest)
            if start + booking.duration <= earliest:
                continue
            if _is_harmed_by(footprint, booking) or _is_harmed_by(booking, footprint):
                intervals.append((start, start + booking.duration))
            elif is_flexible:
                weight = ((booking.harmful_mask | booking.exposed_mask) & area_mask).bit_count() / area_mask.bit_count()
                companions.append((start, start + booking.duration, weight + _BASE_WEIGHT))
        intervals.sort()

        def find_first_start(start: int) -> int:
            start = self._cycle.skip_window(start, duration)
            for busy_start, busy_end in intervals:
                if busy_start < start + duration and start < busy_end:
                    start = self._cycle.skip_window(busy_end, duration)
            return start

        def compute_gain(start: int) -> float:
            overlap = sum(weight * max(min(end, start + duration) - max(other, start), 0) for other, end, weight in companions)
            return overlap - _DELAY_COST * (start - first)

        first = find_first_start(earliest)
        starts = {find_first_start(start) for other, end, _ in companions for start in (other, end - duration) if start > first}
        return max(sorted({first, *starts}), key=compute_gain)

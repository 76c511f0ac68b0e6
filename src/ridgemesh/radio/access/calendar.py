"""The frames that this gateway and its peers have booked, and the search for a free interval."""

from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.access.cycle import Cycle, unwrap_tick
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.wire.access_items import START_MODULUS

BOOKING_FORMAT = "HHB?QQ"
BOOKING_COUNT_MAX = 72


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


class Calendar:
    """When full, it forgets the bookings that end first, and treats all time until their end as booked."""

    def __init__(self, arena: Arena, cycle: Cycle) -> None:
        self._cycle = cycle
        self._bookings = RecordList(arena, "radio_calendar", BOOKING_COUNT_MAX, BOOKING_FORMAT, Booking)
        self._updated_tick = self._forgotten_end = 0

    def _list_bookings(self, tick: int) -> list[Booking]:
        """After a long pause, the stored ticks would wrap into the future."""
        return self._bookings.read_records() if abs(tick - self._updated_tick) < START_MODULUS // 4 else []

    def add_bookings(self, bookings: list[Booking], now_tick: int) -> None:
        def get_end(booking: Booking) -> int:
            return unwrap_tick(booking.start_tick, now_tick) + booking.duration

        current = [
            booking for booking in self._list_bookings(now_tick) + bookings if get_end(booking) > now_tick
        ]
        self._updated_tick = now_tick
        current.sort(key=get_end, reverse=True)
        self._bookings.store_records(current)
        if len(current) > BOOKING_COUNT_MAX:
            self._forgotten_end = get_end(current[BOOKING_COUNT_MAX])

    def find_start(self, footprint: Footprint, earliest: int, duration: int, tentative: list[Booking]) -> int:
        """Return the first start from `earliest` on that conflicts with no window and no booking."""
        if 0 < self._forgotten_end - earliest < START_MODULUS // 4:
            earliest = self._forgotten_end
        intervals = sorted(
            (start := unwrap_tick(booking.start_tick, earliest), start + booking.duration)
            for booking in self._list_bookings(earliest) + tentative
            if _is_harmed_by(footprint, booking) or _is_harmed_by(booking, footprint)
        )
        start = self._cycle.skip_window(earliest, duration)
        for busy_start, busy_end in intervals:
            if busy_start < start + duration and start < busy_end:
                start = self._cycle.skip_window(busy_end, duration)
        return start

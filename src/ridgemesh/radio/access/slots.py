"""What all scheduled nodes share: they transmit in granted slots, or in a random-access slot."""

import math
from abc import abstractmethod
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.access import cycle
from ridgemesh.radio.access.base import AccessParts, ChannelAccess
from ridgemesh.radio.access.cycle import GUARD_S, Cycle, count_ticks
from ridgemesh.radio.access.modem import IMMEDIATE_PERSISTENCE
from ridgemesh.radio.frame import ControlType, Frame
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.wire.access_items import START_MODULUS, TICKS_PER_S, Grant, parse_grants

RANDOM_ACCESS = 0  # The direction of a slot that was not granted.

_SLOT_COUNT = 4
_LATENESS_MAX_S = 2 * GUARD_S
_ACCESS_BACKOFF_GROWTH = 1.4
_ACCESS_BACKOFF_CYCLES_MAX = 8.0
_PROMPT_ATTEMPT_COUNT = 6
_PRIORITY_ATTEMPT_COUNT = 2
_PRIORITY_SHARE = 0.6


class Slot(NamedTuple):
    start: int
    direction: int
    size_bytes: int


class SlotAccess(ChannelAccess):
    def __init__(self, parts: AccessParts) -> None:
        super().__init__(parts)
        self._cycle = Cycle(self._context.parameters, self._context.time_scale)
        self._slots = RecordList(self._context.arena, "radio_slots", _SLOT_COUNT, "qBH", Slot)
        self._slot_start_s = math.inf
        self._attempt_count = 0  # Random-access frames since the last answer.

    @abstractmethod
    def _get_access_due_s(self) -> float:
        """Return when this node needs a slot, given that it has none."""

    @abstractmethod
    def _obtain_slot(self, now_s: float) -> None: ...

    @abstractmethod
    def _build_frame(self, slot: Slot, now_s: float) -> bytes | None: ...

    def get_timer(self) -> float:
        return self._slot_start_s if self._slots.count else self._get_access_due_s()

    def handle_timer(self, now_s: float) -> None:
        if not self._slots.count:
            self._obtain_slot(now_s)
            return
        slot, *later_slots = self._slots.read_records()
        is_late = now_s - self._slot_start_s > _LATENESS_MAX_S
        self._store_slots(later_slots, now_s)
        if is_late or not (size_bytes := self._modem.request_frame_bytes(slot.size_bytes, now_s)):
            return
        frame = None
        if slot.direction == RANDOM_ACCESS and size_bytes >= self._transceiver.measure_standalone_bytes(now_s):
            frame = self._transceiver.take_standalone_frame(now_s)
        if frame := frame or self._build_frame(slot._replace(size_bytes=size_bytes), now_s):
            self._modem.transmit_frame(frame, IMMEDIATE_PERSISTENCE, now_s)

    def _get_tick(self, now_s: float) -> int:
        return count_ticks(self._context.clock.get_mesh_time_s(now_s))

    def _get_local_time_s(self, tick: int, now_s: float) -> float:
        # The extra millisecond keeps a timestamp from being rounded down to the previous tick.
        return now_s + tick / TICKS_PER_S - self._context.clock.get_mesh_time_s(now_s) + 1e-3

    def _store_slots(self, slots: list[Slot], now_s: float) -> None:
        """Keep `slots`, except those that a change of the timebase has moved into the far future."""
        slots = sorted(slot for slot in slots if slot.start < self._get_tick(now_s) + START_MODULUS // 2)
        self._slots.store_records(slots)
        self._slot_start_s = self._get_local_time_s(slots[0].start, now_s) if slots else math.inf

    def _select_random_slot(self, size_bytes: int, cycle_count: float, now_s: float) -> None:
        """Draw a slot within `cycle_count` cycles, or more of them after many attempts."""
        size_bytes = max(size_bytes, self._transceiver.measure_standalone_bytes(now_s))
        if self._link.emergency_due_s > now_s:
            exponent = min(max(self._attempt_count - _PROMPT_ATTEMPT_COUNT, 0), 20)
            cycle_count *= min(_ACCESS_BACKOFF_GROWTH**exponent, _ACCESS_BACKOFF_CYCLES_MAX)
        is_priority = (self._attempt_count >= _PRIORITY_ATTEMPT_COUNT or self._link.emergency_due_s <= now_s) and self._context.random.random() < _PRIORITY_SHARE
        is_priority = is_priority and cycle.PRIORITY_SLOT_COUNT > 0
        if is_priority:
            size_bytes = max(size_bytes, cycle.LONG_SLOT_BYTES)
        starts = self._cycle.list_access_starts(self._get_tick(now_s), size_bytes, cycle_count, is_priority)
        self._store_slots([Slot(self._context.random.choice(starts), RANDOM_ACCESS, size_bytes)], now_s)

    def _accept_grants(self, frame: Frame, now_s: float) -> list[Grant] | None:
        """Take this node's slots from `frame`. Return the grants that they enclose, or None without any."""
        try:
            grants = parse_grants(frame.controls.get(ControlType.GRANTS, b""))
        except MalformedPacketError:
            return None
        indexes = [index for index, grant in enumerate(grants) if grant.address == self._context.own_address]
        # Between another relay's two grants, this node's are for that relay to pass on.
        if not indexes or {grant.address for grant in grants[: indexes[0]]} & {grant.address for grant in grants[indexes[0] :]}:
            return None
        tick = self._get_tick(now_s)
        slots = [
            Slot(tick + (start_tick - tick) % START_MODULUS, direction, size_bytes)
            for _, direction, start_tick, size_bytes in (grants[index] for index in indexes)
        ]
        self._store_slots(slots + [slot for slot in self._slots.read_records() if slot.direction != RANDOM_ACCESS], now_s)
        self._attempt_count = 0
        return grants[indexes[0] : indexes[-1]]

    def _compute_blind_time_s(self, size_bytes: int) -> float:
        """Return how long before its arrival a frame of `size_bytes` stopped taking acknowledgements."""
        duration = self._cycle.measure_slot(size_bytes, self._modem.extra_delay_s) + 2 * self._cycle.turnaround
        return duration / TICKS_PER_S - 2 * self._context.parameters.jitter_s

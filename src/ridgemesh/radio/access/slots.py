"""What all scheduled nodes share: they transmit in granted slots, or in a random-access slot."""

import math
from abc import abstractmethod
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.access.base import AccessParts, ChannelAccess
from ridgemesh.radio.access.cycle import GUARD_S, Cycle, count_ticks, round_access_bytes, unwrap_tick
from ridgemesh.radio.access.modem import IMMEDIATE_PERSISTENCE
from ridgemesh.radio.access.preemption import PREEMPTION_BYTES_MAX, PREEMPTION_PERSISTENCE, Preemption
from ridgemesh.radio.frame import ControlType, Frame
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.wire.access_items import START_MODULUS, TICKS_PER_S, Direction, Grant, parse_grants

RANDOM_ACCESS = 0  # The direction of a slot that was not granted.
SLOT_COUNT_MAX = 4

_LATENESS_MAX_S = 2 * GUARD_S
_ACCESS_BACKOFF_GROWTH = 1.4
_ACCESS_BACKOFF_EXPONENT_MAX = 6
_PROMPT_ATTEMPT_COUNT = 6


class Slot(NamedTuple):
    start: int
    direction: int
    size_bytes: int


class SlotAccess(ChannelAccess):
    def __init__(self, parts: AccessParts) -> None:
        super().__init__(parts)
        self._cycle = Cycle(self._context.parameters, self._context.time_scale)
        self._slots = RecordList(self._context.arena, "radio_slots", SLOT_COUNT_MAX + 1, "qBH", Slot)
        self._slot_start_s = math.inf
        self._has_random_slot = False
        self._preemption = Preemption(self._context, self._link)
        self._is_slot_imminent = False  # A frame outside the schedule would last into this node's next slot.
        self._attempt_count = 0  # Random-access frames since the last answer.

    @abstractmethod
    def _get_access_due_s(self) -> float:
        """Return when this node needs a slot, given that it has none."""

    @abstractmethod
    def _obtain_slot(self, now_s: float) -> None: ...

    @abstractmethod
    def _build_frame(self, slot: Slot, now_s: float) -> bytes | None: ...

    @property
    def has_granted_slot(self) -> bool:
        return any(slot.direction != RANDOM_ACCESS for slot in self._slots.read_records())

    @abstractmethod
    def _build_emergency_frame(self, size_bytes: int, now_s: float) -> bytes: ...

    @abstractmethod
    def _get_routine_timeout_s(self, entry: QueueEntry, now_s: float) -> float: ...

    def get_ack_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        if entry.is_emergency:
            return self._preemption.draw_ack_timeout_s(entry)
        return self._get_routine_timeout_s(entry, now_s)

    def get_timer(self) -> float:
        slot_s = self._slot_start_s if self._slots.count else self._get_access_due_s()
        if self._slots.count and not self._has_random_slot:  # A busy relay always holds a granted slot.
            slot_s = min(slot_s, self._transceiver.standalone_due_s)
        return slot_s if self._is_slot_imminent else min(slot_s, self._preemption.due_s)

    def _preempt_schedule(self, now_s: float) -> None:
        airtime_s = self._context.parameters.get_airtime_s(PREEMPTION_BYTES_MAX)
        self._is_slot_imminent = now_s + airtime_s > self._slot_start_s
        if self._is_slot_imminent:
            return
        if size_bytes := self._modem.request_frame_bytes(PREEMPTION_BYTES_MAX, now_s):
            frame = self._build_emergency_frame(size_bytes, now_s)
            self._preemption.record_frame(len(frame), now_s)
            self._modem.transmit_frame(frame, PREEMPTION_PERSISTENCE, now_s)

    def handle_timer(self, now_s: float) -> None:
        if self._preemption.due_s <= now_s < self._slot_start_s and not self._is_slot_imminent:
            self._preempt_schedule(now_s)
            return
        if not self._slots.count:
            self._obtain_slot(now_s)
            return
        if now_s < self._slot_start_s:
            self._select_random_slot(0, 1, now_s)
            return
        slot, *later_slots = self._slots.read_records()
        is_late = now_s - self._slot_start_s > _LATENESS_MAX_S
        self._store_slots(later_slots, now_s)
        if is_late or not (size_bytes := self._modem.request_frame_bytes(slot.size_bytes, now_s)):
            return
        if slot.direction & Direction.UP:
            self._link.repeat_emergencies(now_s)
        frame = None
        if slot.direction == RANDOM_ACCESS and size_bytes >= self._transceiver.measure_standalone_bytes(
            now_s
        ):
            frame = self._transceiver.take_standalone_frame(now_s)
        if frame := frame or self._build_frame(slot._replace(size_bytes=size_bytes), now_s):
            self._preemption.record_frame(0, now_s)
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
        self._has_random_slot = any(slot.direction == RANDOM_ACCESS for slot in slots)
        self._is_slot_imminent = False
        self._slot_start_s = self._get_local_time_s(slots[0].start, now_s) if slots else math.inf

    def _select_random_slot(self, size_bytes: int, cycle_count: float, now_s: float) -> None:
        """Draw a slot within `cycle_count` cycles, or more of them after many attempts."""
        slots = self._slots.read_records()
        if any(slot.direction == RANDOM_ACCESS for slot in slots):
            return
        size_bytes = round_access_bytes(max(size_bytes, self._transceiver.measure_standalone_bytes(now_s)))
        exponent = min(max(self._attempt_count - _PROMPT_ATTEMPT_COUNT, 0), _ACCESS_BACKOFF_EXPONENT_MAX)
        cycle_count *= _ACCESS_BACKOFF_GROWTH**exponent
        start = self._context.random.choice(
            self._cycle.list_access_starts(self._get_tick(now_s), size_bytes, cycle_count)
        )
        self._store_slots([*slots, Slot(start, RANDOM_ACCESS, size_bytes)], now_s)

    def _accept_grants(self, frame: Frame, now_s: float) -> list[Grant]:
        """Take this node's slots from `frame`. Return their grants with those that they enclose."""
        try:
            grants = parse_grants(frame.controls.get(ControlType.GRANTS, b""))
        except MalformedPacketError:
            return []
        addresses = [grant.address for grant in grants]
        indexes = [index for index, address in enumerate(addresses) if address == self._context.own_address]
        # Between another relay's two grants, this node's are for that relay to pass on.
        if not indexes or set(addresses[: indexes[0]]).intersection(addresses[indexes[0] :]):
            return []
        tick = self._get_tick(now_s)
        slots = [
            slot
            for slot in self._slots.read_records()
            if slot.direction != RANDOM_ACCESS or self._transceiver.standalone_due_s <= now_s
        ]
        for _, direction, start_tick, size_bytes in (grants[index] for index in indexes):
            slots.append(Slot(unwrap_tick(start_tick, tick), direction, size_bytes))
        self._store_slots(slots, now_s)
        self._attempt_count = 0
        return grants[indexes[0] : indexes[-1] + 1]

    def _compute_blind_time_s(self, size_bytes: int) -> float:
        """Return how long before its arrival a frame of `size_bytes` stopped taking acknowledgements."""
        duration = (
            self._cycle.measure_slot(size_bytes, self._modem.extra_delay_s) + 2 * self._cycle.turnaround
        )
        return duration / TICKS_PER_S - 2 * self._context.parameters.jitter_s

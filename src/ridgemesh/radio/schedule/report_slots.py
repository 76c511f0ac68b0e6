"""A gateway's assignment of periodic report slots to the relays of its tree."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from ridgemesh.core.arena import Arena
from ridgemesh.radio.schedule.calendar import Calendar, ReportSlot, create_booking
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.executor import LEASE_CYCLES
from ridgemesh.radio.schedule.footprint import Footprint
from ridgemesh.radio.schedule.items import Grant, SlotKind
from ridgemesh.radio.schedule.survey import TREE_RELAY_COUNT
from ridgemesh.radio.tables import AddressTable

_REPORT_BYTES_MIN = 24  # With 2 for each ancestor, it holds a beacon.
_REPORT_STEP_BYTES = 6
_HANDHELDS_PER_STEP = 25
_FEW_HANDHELD_COUNT = 12  # Such a relay may report before the last request slot has reached it.
_LATEST_OFFSET_CYCLES = 0.6
_NEW_GRANT_COPY_COUNT = 2
_RENEWAL_CYCLES = LEASE_CYCLES // 4  # From this age a lease is renewed in any frame to its relay.


class ReportSlots:
    def __init__(self, own_address: int, arena: Arena, cycle: Cycle, calendar: Calendar) -> None:
        # Relay, cycles since its latest grant, and copies of a changed grant that are still to be sent.
        self._leases = AddressTable(arena, "radio_leases", TREE_RELAY_COUNT, "BB")
        self._own_address = own_address
        self._cycle = cycle
        self._calendar = calendar

    def list_own_slots(self) -> list[ReportSlot]:
        return [
            slot for slot in self._calendar.report_slots.read_records() if slot.gateway == self._own_address
        ]

    def assign_slots(
        self, parent_paths: Iterable[Sequence[int]], get_footprint: Callable[[int, Sequence[int]], Footprint]
    ) -> bool:
        """Give a slot to each relay on `parent_paths`, one path per handheld. Return whether any changed.

        A relay reports after its children. It keeps its slot unless that conflicts with one of this tree or
        of a gateway with a lower address.
        """
        cycle, calendar = self._cycle, self._calendar
        handheld_counts = Counter(
            tuple(path[:end]) for path in parent_paths for end in range(2, len(path) + 1)
        )
        previous = {slot.relay: slot for slot in self.list_own_slots()}
        foreign = [slot for slot in calendar.report_slots.read_records() if slot.gateway != self._own_address]
        senior = [slot for slot in foreign if slot.gateway < self._own_address]
        slots: list[ReportSlot] = []
        ready_s: dict[int, float] = {}
        for path in sorted(handheld_counts, key=lambda path: (-len(path), handheld_counts[path], path))[
            -TREE_RELAY_COUNT:
        ]:
            *_, parent, relay = path
            footprint = get_footprint(relay, [parent])
            size_bytes = (
                _REPORT_BYTES_MIN
                + 2 * (len(path) - 1)
                + _REPORT_STEP_BYTES * (handheld_counts[path] // _HANDHELDS_PER_STEP)
            )
            earliest_s = ready_s.get(
                relay,
                cycle.request_window_s
                + cycle.parameters.latency_s * (handheld_counts[path] > _FEW_HANDHELD_COUNT),
            )
            old = previous.get(relay)
            is_kept = (
                old is not None
                and old.offset_s > earliest_s - 0.02
                and calendar.find_offset_s(footprint, size_bytes, old.offset_s, senior + slots)
                == old.offset_s
            )
            if old and is_kept:
                offset_s = old.offset_s
            else:
                pending = [slot for slot in previous.values() if slot.relay not in path]
                placed = {slot.relay for slot in slots}
                others = foreign + slots + [slot for slot in pending if slot.relay not in placed]
                offset_s = calendar.find_offset_s(footprint, size_bytes, earliest_s, others)
            if offset_s > _LATEST_OFFSET_CYCLES * cycle.period_s:
                continue
            ready_s[parent] = max(
                ready_s.get(parent, 0), offset_s + cycle.get_slot_s(size_bytes) + cycle.turnaround_s
            )
            slots.append(
                ReportSlot(self._own_address, relay, *create_booking(offset_s, size_bytes, footprint))
            )
            lease = self._leases.get_record(relay)
            if lease is None or old is None or old[:4] != slots[-1][:4]:
                lease = (relay, 0, _NEW_GRANT_COPY_COUNT)
            self._leases.put_record((relay, min(lease[1] + 1, LEASE_CYCLES), lease[2]))
        for relay in previous.keys() - {slot.relay for slot in slots}:
            self._leases.remove_record(relay)
        calendar.replace_report_slots(self._own_address, slots, is_own=True)
        return slots != list(previous.values())

    def list_renewals(self) -> list[tuple[int, bool]]:
        """Return each relay whose lease can be renewed, and whether that is worth a frame of its own."""
        return [
            (relay, copy_count > 0 or age_cycles >= 2 * _RENEWAL_CYCLES)
            for relay, age_cycles, copy_count in self._leases
            if age_cycles >= (1 if copy_count else _RENEWAL_CYCLES)
        ]

    def request_renewal(self, relay: int) -> None:
        if lease := self._leases.get_record(relay):
            self._leases.put_record((relay, lease[1], 1))

    def take_grant(self, relay: int) -> Grant:
        """Return the grant that renews the lease of a relay from `list_renewals`."""
        (slot,) = (slot for slot in self.list_own_slots() if slot.relay == relay)
        lease = self._leases.get_record(relay)
        self._leases.put_record((relay, 0, max(0, lease[2] - 1) if lease else 0))
        return Grant(relay, SlotKind.REPORT, slot.offset_s, slot.size_bytes)

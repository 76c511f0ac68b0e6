"""A relay in a scheduled tree. It reports demands upward, and passes grants downward."""

import math
from itertools import groupby

from ridgemesh.radio.access.base import AccessParts
from ridgemesh.radio.access.cycle import CONTROL_ALLOWANCE_BYTES, DOUBLE_SLOT_BYTES, LONG_SLOT_BYTES
from ridgemesh.radio.access.demands import DemandTable
from ridgemesh.radio.access.slots import RANDOM_ACCESS, Slot, SlotAccess
from ridgemesh.radio.frame import CONTROL_HEADER_BYTES, ControlType, Frame, encode_control
from ridgemesh.radio.link.builder import FrameBuilder
from ridgemesh.radio.link.queue import EntryState, QueueEntry, create_stamp
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.transceiver import BEACON_GRACE_S
from ridgemesh.radio.wire.access_items import START_MODULUS, Demand, Direction, Grant, encode_backlog, encode_demand, encode_grants
from ridgemesh.radio.wire.location import Location

GRANT_COUNT_MAX = 24
RESERVATION_MARGIN_S = 0.5

_RELAY_SLOT_COUNT = 2
_POLL_TIMEOUT_S = 60.0
_RELAY_ACK_TIMEOUT_S = 50.0


class RelayAccess(SlotAccess):
    def __init__(self, parts: AccessParts, router: RelayRouter) -> None:
        super().__init__(parts)
        self._router = router
        self._demands = DemandTable(self._context, router, self._link.acks)
        self._grants = RecordList(self._context.arena, "radio_grants", 2 * GRANT_COUNT_MAX, "HBHH", Grant)
        self._polling_parent = 0
        self._poll_deadline_s = -math.inf

    def _get_access_due_s(self) -> float:
        """A relay that is being polled needs random access only for an emergency."""
        link = self._link
        due_s = min(link.due_s, link.acks.urgent_since_s, self._router.beacon_due_s)
        if self._polling_parent == self._router.parent:
            due_s = max(due_s, self._poll_deadline_s)
        return min(due_s, link.emergency_due_s, self._transceiver.standalone_due_s)

    def _obtain_slot(self, now_s: float) -> None:
        self._select_random_slot(DOUBLE_SLOT_BYTES if self._link.emergency_due_s <= now_s else LONG_SLOT_BYTES, 1, now_s)

    def _expect_poll(self, timeout_s: float, now_s: float) -> None:
        self._polling_parent = self._router.parent
        self._poll_deadline_s = now_s + timeout_s * self._context.time_scale

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        is_addressed = self._demands.observe_frame(frame, now_s)
        if frame.sender == self._router.parent and (grants := self._accept_grants(frame, now_s)) is not None:
            is_addressed = True
            self._hold_grants(grants)
            self._reserve_new_entries(now_s)
            self._expect_poll(_POLL_TIMEOUT_S, now_s)
        if is_addressed and (frame.advertisement is None or frame.advertisement.is_complete):
            self._link.detect_losses(frame.sender, self._compute_blind_time_s(size_bytes), now_s)

    def _list_held_grants(self, slots: list[Slot]) -> list[Grant]:
        """Return the grant of each of `slots`, followed by the grants that its frame passes on."""
        starts, grants, is_held = {slot.start % START_MODULUS for slot in slots}, [], False
        for grant in self._grants.read_records():
            if grant.address == self._context.own_address:
                is_held = grant.start_tick in starts
            grants += [grant] * is_held
        return grants

    def _hold_grants(self, grants: list[Grant]) -> None:
        self._grants.store_records(self._list_held_grants(self._slots.read_records()) + grants)

    def _reserve_new_entries(self, now_s: float) -> None:
        """Keep the last downward slot for the packets that came with its grant."""
        starts = [slot.start for slot in self._slots.read_records() if slot.direction & Direction.DOWN]
        stamp = create_stamp(now_s)
        entries = [entry for entry in self._link.list_sendable_entries() if not entry.is_upward and entry.queued_stamp == stamp]
        if starts and entries:
            self._link.reserve_entries(entries, self._get_local_time_s(starts[-1], now_s) + RESERVATION_MARGIN_S, now_s)

    def _list_downward_entries(self, receivers: set[int], is_granted: bool, now_s: float) -> list[QueueEntry]:
        """Return the reserved packets, and then those whose next hops can answer without further slots."""
        entries = [entry for entry in self._link.list_sendable_entries(EntryState.RESERVED) if entry.due_s < now_s + RESERVATION_MARGIN_S + 0.2 or not self._router.has_own_uplink]
        if self._router.has_own_uplink:
            return group_by_next_hop(entries)
        return group_by_next_hop(entries) + group_by_next_hop([
            entry
            for entry in self._link.list_sendable_entries()
            if not entry.is_upward and (entry.next_hop in receivers or not is_granted)
        ])

    def _build_frame(self, slot: Slot, now_s: float) -> bytes | None:
        direction = slot.direction
        if direction == RANDOM_ACCESS:
            if now_s < self._get_access_due_s():
                return None
            direction = Direction.UP | Direction.DOWN
            self._attempt_count += 1
            self._expect_poll(_POLL_TIMEOUT_S / 3, now_s)
        grants = self._list_held_grants([slot])[1:]
        receivers = {grant.address for grant in grants}
        entries = self._list_downward_entries(receivers, slot.direction != RANDOM_ACCESS, now_s) if direction & Direction.DOWN else []
        self._demands.record_grants({grant.address for grant in grants if grant.direction & Direction.UP})
        if direction & Direction.UP:
            receivers.add(self._router.parent)
            entries += [entry for entry in self._link.list_sendable_entries() if entry.is_upward]
        builder = self._transceiver.start_frame(slot.size_bytes, receivers, now_s)
        if grants:
            builder.add_item(encode_control(ControlType.GRANTS, encode_grants(grants)))
        control_bytes = builder.feedback_bytes + self._transceiver.measure_beacon_bytes(now_s - BEACON_GRACE_S)
        if direction & Direction.UP:
            control_bytes += len(self._encode_demands(entries, builder.room_bytes)) + 1
        builder.add_packets([entry for entry in entries if not entry.is_upward], 2 * bool(direction & Direction.UP))
        builder.add_packets([entry for entry in entries if entry.is_upward], min(control_bytes, max(CONTROL_ALLOWANCE_BYTES, builder.room_bytes // 5)))
        if direction & Direction.UP:
            builder.add_item(self._encode_demands(builder.entries, builder.room_bytes))
        return self._transceiver.finish_relay_frame(builder, True, now_s + self._modem.extra_delay_s, now_s)

    def _encode_demands(self, sent_entries: list[QueueEntry], room_bytes: int) -> bytes:
        """Return the item with as many demands as fit, counting the queued packets but `sent_entries`."""
        link, own_address = self._link, self._context.own_address
        entries = group_by_next_hop([entry for entry in link.list_sendable_entries() if entry not in sent_entries])
        backlog_bytes = link.measure_entries(entry for entry in entries if entry.is_upward)
        demands = [
            Demand(next_hop, Location(own_address), True, link.measure_entries(group))
            for next_hop, group in groupby((entry for entry in entries if not entry.is_upward), lambda entry: entry.next_hop)
        ]
        demands += self._demands.list_demands()
        requesters = {demand.address for demand in demands if not demand.is_downward}
        demands += [
            Demand(entry.next_hop, Location(own_address, self._router.locations.get_footprint(entry.next_hop) or b""), False, 68)
            for entry in entries
            if entry.kind == 2 and entry.next_hop == entry.destination and entry.next_hop not in requesters
        ]
        body = encode_backlog(backlog_bytes) if backlog_bytes or demands else b""
        for demand in demands:
            part = encode_demand(demand, own_address)
            if CONTROL_HEADER_BYTES + len(body + part) <= room_bytes:
                body += part
            else:  # The backlog asks for room to report the rest.
                backlog_bytes += len(part)
                body = encode_backlog(backlog_bytes) + body[1:]
        return encode_control(ControlType.DEMANDS, body)

    def get_ack_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        """A handheld answers before this relay's upward slot, in which a loss can then be reported."""
        if self._slots.count and not entry.is_upward and self._context.is_handheld(entry.next_hop):
            return self._slot_start_s - now_s - 1e-3
        return _RELAY_ACK_TIMEOUT_S * self._context.time_scale / (4 if entry.is_emergency else 1)


def group_by_next_hop(entries: list[QueueEntry]) -> list[QueueEntry]:
    """Order `entries` so that a frame names each next hop once. The oldest packet's next hop is first."""
    next_hops = [entry.next_hop for entry in entries]
    return sorted(entries, key=lambda entry: next_hops.index(entry.next_hop))

"""A relay in a scheduled tree. It reports demands upward, and passes grants downward."""

import math
from collections import Counter

from ridgemesh.radio.access.base import AccessParts
from ridgemesh.radio.access.cycle import (
    CONTROL_ALLOWANCE_BYTES,
    SHORT_SLOT_BYTES,
    unwrap_tick,
)
from ridgemesh.radio.access.demands import DemandTable, estimate_reply_bytes
from ridgemesh.radio.access.slots import RANDOM_ACCESS, Slot, SlotAccess
from ridgemesh.radio.frame import CONTROL_HEADER_BYTES, ControlType, Frame, encode_control
from ridgemesh.radio.link.queue import EntryState, QueueEntry, create_stamp
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.transceiver import BEACON_GRACE_S
from ridgemesh.radio.wire.access_items import (
    START_MODULUS,
    Demand,
    Direction,
    Grant,
    encode_backlog,
    encode_demand,
    encode_grants,
)
from ridgemesh.radio.wire.location import Location

HELD_GRANT_COUNT_MAX = 40

_RESERVATION_MARGIN_S = 0.2
_POLL_TIMEOUT_S = 60.0
_UNPOLLED_INTERVAL_S = 10.0
_RELAY_ACK_TIMEOUT_S = 50.0
_DEMANDS_BYTES_MIN = 2
_DEMANDS_BYTES_MAX = 255
_CONTROL_SHARE = 0.2  # Of a large slot.


class RelayAccess(SlotAccess):
    def __init__(self, parts: AccessParts, router: RelayRouter) -> None:
        super().__init__(parts)
        self._router = router
        self._demands = DemandTable(self._context, router, self._link.acks)
        self._grants = RecordList(self._context.arena, "radio_grants", HELD_GRANT_COUNT_MAX, "HBHH", Grant)
        self.demand_proof_slot = self._demands.demand_proof_slot
        self._polling_parent = 0
        self._poll_deadline_s = -math.inf

    def _get_access_due_s(self) -> float:
        """A relay that is being polled needs no random access."""
        link = self._link
        due_s = min(link.due_s, link.acks.urgent_since_s, self._router.beacon_due_s)
        if self._polling_parent == self._router.parent:
            due_s = max(due_s, self._poll_deadline_s)
        return min(due_s, self._transceiver.standalone_due_s)

    def _obtain_slot(self, now_s: float) -> None:
        self._select_random_slot(SHORT_SLOT_BYTES, 1, now_s)

    def _expect_poll(self, timeout_s: float, now_s: float) -> None:
        self._polling_parent = self._router.parent
        self._poll_deadline_s = now_s + timeout_s * self._context.time_scale

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        self._preemption.observe_frame(frame, now_s)
        is_addressed = self._demands.observe_frame(frame, now_s)
        if frame.sender == self._router.parent and (grants := self._accept_grants(frame, now_s)):
            is_addressed = True
            self._expect_poll(max(_POLL_TIMEOUT_S, 3 * len(self._router.neighbors)), now_s)
            if grants[0].direction & Direction.DOWN:
                entries = self._link.list_sendable_entries()
                entries = [
                    entry
                    for entry in entries
                    if not entry.is_upward and entry.queued_stamp == create_stamp(now_s)
                ]
                self._hold_round(
                    grants[:-1], entries, unwrap_tick(grants[0].start_tick, self._get_tick(now_s)), now_s
                )
        if is_addressed:
            self._link.detect_losses(frame.sender, self._compute_blind_time_s(size_bytes), now_s)

    def _list_held_grants(self, slots: list[Slot]) -> list[Grant]:
        """Return the grant of each of `slots`, followed by the grants that its frame passes on."""
        starts, grants, is_held = {slot.start % START_MODULUS for slot in slots}, [], False
        for grant in self._grants.read_records():
            if grant.address == self._context.own_address:
                is_held = grant.start_tick in starts
            grants += [grant] * is_held
        return grants

    def _count_free_grants(self) -> int:
        return HELD_GRANT_COUNT_MAX - len(self._list_held_grants(self._slots.read_records()))

    def _hold_round(self, grants: list[Grant], entries: list[QueueEntry], start: int, now_s: float) -> None:
        """Keep the downward slot at `start` for the packets and grants for which it was booked."""
        self._grants.store_records(self._list_held_grants(self._slots.read_records()) + grants)
        self._link.reserve_entries(
            entries, self._get_local_time_s(start, now_s) + _RESERVATION_MARGIN_S, now_s
        )

    def _build_frame(self, slot: Slot, now_s: float) -> bytes | None:
        link, is_granted = self._link, slot.direction != RANDOM_ACCESS
        if not is_granted:
            if now_s < self._get_access_due_s():
                return None
            self._attempt_count += 1
            self._expect_poll(_UNPOLLED_INTERVAL_S, now_s)
        grants = self._list_held_grants([slot])[1:]
        self._demands.record_grants(grants, now_s)
        receivers = {grant.address for grant in grants}
        # The parent usually overhears a downward frame, so that carries its acknowledgement too.
        builder = self._transceiver.start_frame(slot.size_bytes, receivers | {self._router.parent}, now_s)
        if grants:
            builder.add_item(encode_control(ControlType.GRANTS, encode_grants(grants)))
        # Other downward packets go only to neighbors that have a slot in which to answer.
        entries = [
            entry
            for entry in link.list_sendable_entries(EntryState.RESERVED)
            if entry.due_s < now_s + 2 * _RESERVATION_MARGIN_S
        ]
        entries += [
            entry
            for entry in link.list_sendable_entries()
            if not entry.is_upward and (entry.next_hop in receivers or not is_granted)
        ]
        next_hops = [entry.next_hop for entry in entries]
        entries.sort(key=lambda entry: (entry.state != EntryState.RESERVED, next_hops.index(entry.next_hop)))
        builder.add_packets(entries, _DEMANDS_BYTES_MIN * (slot.direction != Direction.DOWN))
        if slot.direction != Direction.DOWN:
            entries = [entry for entry in link.list_sendable_entries() if entry.is_upward]
            control_bytes = builder.feedback_bytes + self._transceiver.measure_beacon_bytes(
                now_s - BEACON_GRACE_S
            )
            control_bytes += (
                len(self._encode_demands(builder.entries + entries, builder.room_bytes, now_s)) + 1
            )
            builder.add_packets(
                entries,
                min(control_bytes, max(CONTROL_ALLOWANCE_BYTES, int(builder.room_bytes * _CONTROL_SHARE))),
            )
            builder.add_item(
                self._encode_demands(builder.entries, builder.room_bytes - builder.new_feedback_bytes, now_s)
            )
        return self._transceiver.finish_relay_frame(builder, True, now_s + self._modem.extra_delay_s, now_s)

    def _build_emergency_frame(self, size_bytes: int, now_s: float) -> bytes:
        builder = self._transceiver.start_frame(size_bytes, None, now_s)
        entries = (entry for entry in self._link.list_sendable_entries() if entry.is_emergency)
        builder.add_packets(entries, 0)
        return self._transceiver.finish_relay_frame(builder, True, None, now_s)

    def _encode_demands(self, sent_entries: list[QueueEntry], room_bytes: int, now_s: float) -> bytes:
        """Return the item with as many demands as fit, counting the queued packets but `sent_entries`."""
        link, own_address = self._link, self._context.own_address
        entries = [entry for entry in link.list_sendable_entries() if entry not in sent_entries]
        backlog_bytes = link.measure_entries(entry for entry in entries if entry.is_upward)
        demands = [demand for demand, _ in self._demands.list_aged_demands(now_s)]
        sizes: Counter[tuple[int, bool]] = Counter()
        for entry in (entry for entry in entries if not entry.is_upward):
            sizes[entry.next_hop, True] += link.measure_entries([entry])
            if entry.next_hop == entry.destination and all(
                demand.address != entry.next_hop for demand in demands
            ):
                sizes[entry.next_hop, False] += estimate_reply_bytes(entry)
        for (child, is_downward), size_bytes in (+sizes).items():
            footprint = None if is_downward else self._router.locations.get_footprint(child)
            demands.insert(0, Demand(child, Location(own_address, footprint or b""), is_downward, size_bytes))
        body = b""
        for part in (encode_demand(demand, own_address) for demand in demands):
            if CONTROL_HEADER_BYTES + 1 + len(body + part) <= min(room_bytes, _DEMANDS_BYTES_MAX):
                body += part
            else:  # The backlog asks for room to report the rest.
                backlog_bytes += len(part)
        return encode_control(
            ControlType.DEMANDS, encode_backlog(backlog_bytes) + body if backlog_bytes or body else b""
        )

    def _get_answer_deadline_s(self, child: int, now_s: float) -> float:
        """A child answers before this relay's upward slot, in which a loss can then be reported."""
        return self._slot_start_s - _RESERVATION_MARGIN_S / 100

    def _get_routine_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        timeout_s = _RELAY_ACK_TIMEOUT_S * self._context.time_scale
        if not entry.is_upward:
            return min(self._get_answer_deadline_s(entry.next_hop, now_s) - now_s, timeout_s)
        return timeout_s

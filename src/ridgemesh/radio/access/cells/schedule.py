"""A relay's scheduler in cells: it selects the next visit to its parent, cell frame or poll of a child."""

import math

from ridgemesh.radio.access.cells.alignment import find_step
from ridgemesh.radio.access.cells.children import ChildTable
from ridgemesh.radio.access.cells.discovery import Discovery
from ridgemesh.radio.access.cells.early_copies import list_due_emergencies, send_early_copy
from ridgemesh.radio.access.cells.packets import fill_frame
from ridgemesh.radio.access.cells.periods import Span, approach_period_s
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.access.cells.polls import Poller
from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.access.cells.timing import CELL_HEADER_BYTES
from ridgemesh.radio.access.cells.visits import Visitor
from ridgemesh.radio.access.cells.windows import WINDOW_MIN_S, CellServer
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.wire.cell_headers import (
    CellAnnouncement,
    CellHeader,
    PollHeader,
    ResponseHeader,
    SlotHeader,
    UnsolicitedHeader,
)
from ridgemesh.radio.wire.frame import Frame, get_frame_id

_STARVED_S = 20.0  # After this long without a cell frame, or with a backlog, the children wait for a window.
_FORCED_WINDOW_S = 3.6
_LINK_LIFETIME_S = 90.0  # After a longer interruption, a plan replaces all appointments.
_EARLY_COPY_S = 1.5  # An early copy must not delay a visit.
_AVAILABLE_MAX_S = 11.0  # The maximum duration of one cell frame with its grants.
# A relay without an appointment here uses contention on this frequency, and answers within these times.
_GUEST_FRAME_BYTES = 140
_GUEST_ANSWER_S = 1.5
_GUEST_TIMEOUT_S = 20.0


class RelaySchedule:
    def __init__(self, station: Station, now_s: float) -> None:
        self._station, self.discovery = station, Discovery(station, now_s)
        self._children = ChildTable(station)
        self._poller, self._cell = Poller(station, self._children), CellServer(station)
        self.visitor = Visitor(station)
        self.frequency = self._update_id = self._version = 0
        self._planned_children: tuple[int, ...] = ()
        self._emergency_due_s = math.inf  # When a new emergency may interrupt the random access slots.
        self.has_started = self._is_aligned = False
        self._announcement: CellAnnouncement | None = None  # It precedes the next cell frame.
        self._announced_s = 0.0
        self._idle_end_s = self._long_window_s = self._unscheduled_s = self._period_updated_s = -math.inf
        self._urgent_window_s = self._exchange_s = -math.inf  # The last start time of each.
        self.cell_overhead_s = station.timing.get_airtime_s(CELL_HEADER_BYTES) + station.timing.latency_max_s

    def apply_plan(self, plan: RelayPlan, origin_s: float, now_s: float) -> None:
        """`origin_s` is the node's time at which the plan's first period started."""
        is_running = self.has_started and now_s < self._cell.sent_s + _LINK_LIFETIME_S
        kept_children = {child.address for child in self._children} - {plan.parent}
        planned_children = tuple(visit.child for visit in plan.children)
        if plan.version != self._version:  # An adopted child stays, since the planner may not know of it yet.
            kept_children -= set(self._planned_children) - set(planned_children)
        self._planned_children = planned_children
        self._children.apply_plan(plan, kept_children if is_running else set(), origin_s, now_s)
        self.visitor.apply_plan(plan, is_running and plan.parent == self.visitor.parent, origin_s, now_s)
        self.frequency, self.has_started, self._announcement = plan.frequency, True, None
        self._version, self._poller.child = plan.version, 0
        self._idle_end_s = self._cell.sent_s = self._period_updated_s = now_s
        self._is_aligned = plan.is_aligned
        tree, own_address = self._station.router.tree, self._station.context.own_address
        for child in tree.list_children(own_address):
            if not self._children.has_child(child):
                tree.remove_relay(child)
        self._station.modem.change_frequency(plan.frequency, now_s)

    def is_linked(self, relay: int) -> bool:
        """Return whether `relay` is the parent or a child."""
        return relay == self.visitor.parent or self._children.has_child(relay)

    def announce_change(self, announcement: CellAnnouncement, change_s: float) -> None:
        self._announcement, self._announced_s = announcement, change_s

    def get_timer(self) -> float:
        if self.visitor.is_visiting:
            return self.visitor.timer_s
        return self._poller.timer_s if self._poller.child else min(self._idle_end_s, self._emergency_due_s)

    def handle_frame_end(self, now_s: float) -> None:
        self._poller.handle_frame_end(now_s)

    def handle_timer(self, now_s: float) -> bytes | None:
        """Call this only while the modem is free."""
        visitor, poller = self.visitor, self._poller
        if visitor.is_visiting:
            data = visitor.handle_timer(self.frequency, self._compute_needed_period_s(), now_s)
            if not visitor.is_visiting:
                self._station.modem.change_frequency(self.frequency, now_s)
            return data
        if poller.child:
            return poller.handle_timer(self.frequency, visitor.departure_s, now_s)
        if now_s >= visitor.departure_s:
            self._idle_end_s = now_s
            visitor.start_visit(now_s)
            return None
        self._emergency_due_s = math.inf
        if (data := self._send_early_copy(now_s)) or now_s < self._idle_end_s:
            return data
        if self._station.modem.frequency != self.frequency:  # An announcement or a scan has ended.
            self._station.modem.change_frequency(self.frequency, now_s)
            return None
        return self._start_activity(now_s)

    def _compute_needed_period_s(self) -> float:
        """Return the longest period that a relay of this one's subtree needs."""
        own_s = self._station.load.needed_period_s
        return max([own_s, *(child.needed_period_s for child in self._children.list_children())])

    def _update_period(self, now_s: float) -> None:
        station, elapsed_s, self._period_updated_s = self._station, now_s - self._period_updated_s, now_s
        if not self.visitor.parent:
            needed_s, root = self._compute_needed_period_s(), station.context.own_address
            station.period_s = approach_period_s(station.period_s, needed_s, root, elapsed_s)

    def _list_own_visits(self) -> list[Span]:
        return [(self.visitor.due_s, self.visitor.duration_s)] * bool(self.visitor.parent)

    def _send_early_copy(self, now_s: float) -> bytes | None:
        visitor, entries = self.visitor, list_due_emergencies(self._station, now_s)
        for next_hop in dict.fromkeys(entry.next_hop for entry in entries):
            is_parent = next_hop == visitor.parent != 0
            frequency = visitor.frequency if is_parent else self._children.get_frequency(next_hop)
            if frequency >= 0 and now_s + _EARLY_COPY_S < visitor.departure_s:
                entries = [entry for entry in entries if entry.next_hop == next_hop]
                return send_early_copy(self._station, entries, frequency, now_s)
        return None

    def _start_activity(self, now_s: float) -> bytes | None:
        station, cell, departure_s = self._station, self._cell, self.visitor.departure_s
        due_s, child = self._children.find_next_child()
        self._update_period(now_s)
        cell.repeat_unconfirmed_proofs(now_s)
        cell.handle_unanswered_packets(now_s)
        entries = station.link.list_sendable_entries(now_s)
        cell_entries = [entry for entry in entries if not station.context.is_relay(entry.next_hop)]
        limit_s = due_s
        is_starved = now_s - cell.sent_s > _STARVED_S or (
            now_s - self._long_window_s > station.period_s
            and cell.measure_wait_s(cell_entries, now_s) > _STARVED_S
        )
        # For an emergency, one window may delay each poll.
        is_urgent = self._urgent_window_s <= self._exchange_s and cell.has_emergency(cell_entries)
        if due_s < now_s + _FORCED_WINDOW_S and (is_starved or is_urgent):
            self._urgent_window_s = now_s
            limit_s = now_s + _FORCED_WINDOW_S
        limit_s = min(limit_s, departure_s, now_s + _AVAILABLE_MAX_S)
        is_aligned = False
        if self._is_aligned and not child:  # Polls for an absent child would disturb the grid anyway.
            start_s, end_s = find_step(station.timing, station.context.clock.get_mesh_time_s(now_s))
            is_aligned, limit_s = not start_s, min(limit_s, now_s + (start_s or end_s))
            # Only a backlog justifies a frame between two steps, which disturbs the other cells.
            has_backlog = cell.measure_wait_s([], now_s) > 0 or cell.has_emergency(cell_entries)
            if start_s and not (has_backlog and limit_s - now_s >= self.cell_overhead_s + WINDOW_MIN_S):
                self._idle_end_s = limit_s
                station.load.record_work(limit_s - now_s, now_s)
                return None
        if data := self.discovery.send_announcement(self.frequency, limit_s, now_s):
            self._idle_end_s = max(self.discovery.listening_end_s, now_s)
            return data
        is_idle = not (cell_entries or cell.measure_wait_s([], now_s))
        if scan_end_s := self.discovery.start_scan(self.frequency, is_idle, limit_s, now_s):
            self._idle_end_s = scan_end_s
            return None
        if limit_s >= now_s + _FORCED_WINDOW_S:
            self._long_window_s = now_s
        if limit_s - now_s >= self.cell_overhead_s + WINDOW_MIN_S:
            if data := self._send_unscheduled_frame(entries, limit_s, now_s):
                return data
            data, has_beacon = cell.send_frame(
                cell_entries, self.frequency, station.is_full(entries), is_aligned, limit_s, now_s
            )
            if has_beacon:
                self._children.request_beacons()
                self.visitor.needs_beacon = True
            self._idle_end_s = cell.window_end_s
            return data
        if now_s >= due_s:
            self._start_exchange(child, now_s)
        else:
            self._idle_end_s = min(due_s, departure_s)
        return None

    def _start_exchange(self, address: int, now_s: float) -> None:
        child = self._children.get_record(address)
        assert child is not None
        interval_s = self._children.choose_interval_s(child, self._list_own_visits())
        self._exchange_s = now_s
        self._poller.start_exchange(child, interval_s, now_s)

    def _send_unscheduled_frame(
        self, entries: list[QueueEntry], limit_s: float, now_s: float
    ) -> bytes | None:
        """Send a roster update, or the packets for a relay that has no appointment, between cell frames."""
        station, timing = self._station, self._station.timing
        if self._unscheduled_s >= self._cell.sent_s:
            return None
        data, self._update_id = station.updates.take_frame(
            lambda target: not self.is_linked(target), self._update_id, now_s
        )
        if self._announcement and not data:
            header = self._announcement._replace(delay_s=max(int(self._announced_s - now_s), 0))
            data, self._announcement = station.seal_frame(header, (), None, now_s), None
        guests = [
            entry.next_hop
            for entry in entries
            if not entry.is_upward
            and station.context.is_relay(entry.next_hop)
            and not self._children.has_child(entry.next_hop)
        ]
        if guests and not data:
            candidates = station.list_link_candidates(entries, guests[0], False, now_s)
            selected, _ = fill_frame(candidates, _GUEST_FRAME_BYTES)
            data = station.seal_frame(None, selected, None, now_s)
            station.link.record_attempts(
                [item.entry for item in selected],
                get_frame_id(data),
                lambda entry: now_s + _GUEST_TIMEOUT_S * (1 + entry.attempt_count),
                now_s,
            )
        if data:
            station.modem.send_frame(data, now_s, senses_carrier=True)
            end_s = now_s + timing.get_airtime_s(len(data)) + _GUEST_ANSWER_S * bool(guests)
            self._unscheduled_s, self._idle_end_s = now_s, min(end_s, limit_s)
        return data or None

    def receive_frame(self, frame: Frame, frame_bytes: int, margin_db: float | None, now_s: float) -> None:
        header, own_address, visitor = frame.header, self._station.context.own_address, self.visitor
        if any(hop.packet.is_emergency and hop.next_hop == own_address for hop in frame.hops):
            self._emergency_due_s = max(now_s, self._cell.grants_end_s)
        if isinstance(header, SlotHeader):
            if header.relay == own_address:
                self._cell.receive_slot(frame, header, margin_db, now_s)
        elif isinstance(header, ResponseHeader):
            if header.parent == own_address and self._children.has_child(frame.sender):
                self._poller.receive_response(frame, header, frame_bytes, now_s)
        elif isinstance(header, UnsolicitedHeader):
            if header.neighbor == own_address:
                self._receive_unsolicited_frame(frame, header, now_s)
        elif frame.sender == self.visitor.parent:
            if isinstance(header, PollHeader) and header.child == own_address:
                visitor.receive_poll(frame, header, frame_bytes, now_s)
            elif isinstance(header, CellHeader):
                visitor.receive_cell_frame(header, now_s)
            elif isinstance(header, PollHeader):
                visitor.receive_other_poll(now_s)

    def _receive_unsolicited_frame(self, frame: Frame, header: UnsolicitedHeader, now_s: float) -> None:
        station, children, sender = self._station, self._children, frame.sender
        is_request = header.is_upward and not (frame.hops and children.has_child(sender))
        if is_request and sender not in (self.visitor.parent, self._poller.child):
            children.add_child(sender, self._list_own_visits(), now_s)
        if header.frequency < station.context.parameters.frequency_count:
            children.set_frequency(sender, header.frequency)
        if children.has_child(sender) if header.is_upward else sender == self.visitor.parent:
            station.accept_hops(frame, now_s)

"""A relay's part in the schedule: it follows its parent, and collects and reports demand."""

import math
from collections import Counter
from collections.abc import Iterable

from ridgemesh.radio.beacon import parse_beacon
from ridgemesh.radio.frame import ControlType, Frame
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import EntryState, QueueEntry, compute_digest
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule import items
from ridgemesh.radio.schedule.base import (
    LATENESS_MAX_S,
    AccessContext,
    measure_item_bytes,
    split_entries,
)
from ridgemesh.radio.schedule.executor import EMPTY_SLOT_BYTES, GrantExecutor, RelayTables
from ridgemesh.radio.schedule.items import Demand, SlotKind
from ridgemesh.radio.schedule.polling import POLL_BYTES, POLL_INTERVAL_CYCLES, PollPolicy
from ridgemesh.radio.schedule.subtree import Subtree
from ridgemesh.radio.schedule.survey import SignalLog, encode_survey

_BACKLOG_BYTES_MAX = 300
_UNSURVEYED_WAIT_CYCLES = 3
_UNSURVEYED_ATTEMPT_COUNT = 2
_SURVEY_INTERVAL_S = 90.0


class RelayScheduler(GrantExecutor):
    """Without the lease of a report slot, a relay requests slots as a handheld does."""

    def __init__(
        self, context: AccessContext, router: RelayRouter, signals: SignalLog, tables: RelayTables
    ) -> None:
        super().__init__(context, router, tables)
        self._subtree = Subtree(context.own_address, context.roster, router, tables.surveys)
        self._router = router
        self._signals = signals
        self._own_survey_digest = bytes(4)
        self._attachment = (0, 0)
        self._tree_id = 0
        self._survey_due_s = -math.inf
        self._poll_due_s = -math.inf
        self._poll_policy = PollPolicy(router, tables.surveys, self._cycle.period_s)

    def _get_slot_wait_s(self, entry: QueueEntry) -> float:
        if entry.digest == self._own_survey_digest and not self._has_lease:
            return 0.0
        if entry.is_upward or (entry.kind != PacketKind.ATTACH and self._surveys.get_path(entry.destination)):
            return math.inf
        return self._get_unsurveyed_wait_s(entry)

    def _get_unsurveyed_wait_s(self, entry: QueueEntry) -> float:
        """A destination that stays silent has probably left, and each further attempt breaks slots."""
        is_exhausted = entry.attempt_count >= _UNSURVEYED_ATTEMPT_COUNT
        return math.inf if is_exhausted else _UNSURVEYED_WAIT_CYCLES * self._cycle.period_s

    def _read_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        own_address, controls = self._context.own_address, frame.controls
        is_addressed = False
        for packet, next_hop, is_upward in frame.hops:
            if next_hop == own_address:
                is_addressed = True
                if packet.kind is PacketKind.SURVEY and is_upward:
                    self._subtree.store_surveys(packet.payload)
                    self._timer_s = now_s
        if ControlType.BEACON in controls:
            self._read_beacon(frame, now_s)
        if frame.sender == self._neighbors.parent:
            self._observe_parent(frame)
            if ControlType.DOWN_SLOT in controls and (self._read_grants(frame, now_s) or is_addressed):
                self._reset_unacknowledged(frame.sender, size_bytes, now_s)
        elif ControlType.REQUEST in controls:
            self._read_request(frame, now_s)
        elif ControlType.UP_SLOT in controls and (is_addressed or self._is_child(frame.sender)):
            if self._is_handheld(frame.sender):
                if not any(
                    entry.source == frame.sender for entry in self._link.list_entries(EntryState.WAITING)
                ):
                    self._add_demands([Demand(frame.sender, 0, 0)], now_s)  # Ends the gateway's attempts.
            elif self.is_scheduled:
                self._reset_unacknowledged(frame.sender, size_bytes, now_s)
                demands = items.parse_demands(controls[ControlType.UP_SLOT])
                self._add_demands(demands, now_s)
                has_backlog = any(demand[:2] == (frame.sender, 0) for demand in demands)
                self._poll_policy.record_backlog(frame.sender, has_backlog)
            else:
                self._router.request_beacon(now_s)

    def _is_child(self, address: int) -> bool:
        neighbor = self._neighbors.get_neighbor(address)
        is_advertised = neighbor is not None and neighbor.path[1:2] == (self._context.own_address,)
        return is_advertised or len(self._surveys.get_path(address)) == 2

    def _read_beacon(self, frame: Frame, now_s: float) -> None:
        beacon = parse_beacon(frame.controls[ControlType.BEACON])
        survey = self._surveys.get_survey(frame.sender)
        if survey and beacon.ancestors[:1] != (survey.parent,):
            self._surveys.remove_survey(frame.sender)
        if frame.sender == self._neighbors.parent and not beacon.is_scheduled:
            self._lease_end_s = now_s
        self._timer_s = now_s

    def _read_request(self, frame: Frame, now_s: float) -> None:
        request = items.parse_request(frame.controls[ControlType.REQUEST])
        if request is None:
            return
        is_own = self._router.routes.is_attached(frame.sender)
        if not self.is_scheduled:
            if is_own:
                self._router.request_beacon(now_s)
            return
        # Requests collide differently at each relay, so any relay of the tree passes one on.
        if not is_own and (request.tree_id != self._get_tree_id() or self._has_reported(now_s)):
            return
        next_hop = self._router.routes.get_next_hop(frame.sender)
        is_route_lost = not (next_hop or self._neighbors.parent) and self._is_handheld(frame.sender)
        if is_route_lost or (is_own and next_hop == frame.sender):
            self._subtree.assume_survey(frame.sender)
        if not self._is_handheld(frame.sender) and self._is_child(frame.sender):
            self._poll_policy.record_backlog(frame.sender, True)
        if request.is_proof_missing and not self._resend_proofs(frame.sender, now_s) and not is_own:
            self._add_demands([Demand(frame.sender, items.MISSING_PROOF_DEPTH, 0)], now_s)
        if request.size_bytes:
            self._add_demands([Demand(frame.sender, 0, request.size_bytes)], now_s)

    def _has_reported(self, now_s: float) -> bool:
        """Return whether the next report is a cycle away, by when the request has probably been served."""
        wait_s = self._report_start_s - self._clock.get_mesh_time_s(now_s)
        return self._cycle.period_s / 2 < wait_s < math.inf

    def _resend_proofs(self, handheld: int, now_s: float) -> bool:
        entries = [
            entry for entry in self._link.list_entries(EntryState.RETAINED) if entry.destination == handheld
        ]
        self._link.reset_entries(entries, now_s)
        return bool(entries)

    def _add_demands(self, added: Iterable[Demand], now_s: float) -> None:
        demands = {demand[:2]: demand for demand in (*self._tables.demands.read_records(), *added)}
        self._tables.demands.store_records(demands.values())

    def _read_grants(self, frame: Frame, now_s: float) -> bool:
        """Take the parent's grants if they are for this relay's subtree, and return whether they are."""
        own_address = self._context.own_address
        grants = items.parse_grants(frame.controls[ControlType.DOWN_SLOT], self._clock.get_mesh_time_s(now_s))
        if not any(
            self._surveys.get_path(grant.address) for grant in grants if not self._is_handheld(grant.address)
        ):
            return False
        hops = (hop for hop in frame.hops if hop.next_hop == own_address)
        entries = [entry for hop in hops for entry in self._link.find_packet(hop.packet, hop.is_upward)]
        self._accept_batch(grants, entries, now_s)
        served = {(grant.address, 0) for grant in grants if grant.kind == SlotKind.UP}
        demands = self._tables.demands.read_records()
        self._tables.demands.store_records(demand for demand in demands if demand[:2] not in served)
        return True

    def _run_schedule(self, now_s: float) -> None:
        self._follow_parent(now_s)
        self._update_mode(now_s)
        if self.is_scheduled and now_s >= self._poll_due_s:
            self._poll_due_s = now_s + POLL_INTERVAL_CYCLES * self._cycle.period_s
            self._poll_children(now_s)
        mesh_time_s = self._clock.get_mesh_time_s(now_s)
        start_s = min(self._use_grants(mesh_time_s, now_s), self._use_report_slot(mesh_time_s, now_s))
        self._timer_s = min(self._get_local_time_s(start_s, now_s), now_s + self._cycle.period_s)

    def _poll_children(self, now_s: float) -> None:
        for child in self._neighbors.list_neighbors():
            if self._is_child(child.address):
                self._subtree.assume_survey(child.address)
                if self._poll_policy.needs_poll(child, now_s):
                    self._add_demands([Demand(child.address, 0, POLL_BYTES)], now_s)

    def _follow_parent(self, now_s: float) -> None:
        attachment, tree_id = self._get_attachment(), self._get_tree_id()
        self._subtree.remove_obsolete_packets()
        if (attachment, tree_id) != (self._attachment, self._tree_id):
            self._lease_end_s = now_s
        self._tree_id = tree_id
        if (
            not attachment[0]
            or self._neighbors.uses_turns
            or (self._surveys.is_empty and not self.is_scheduled)
        ):
            self._attachment = (0, 0)
            return
        is_new_parent, self._attachment = attachment != self._attachment, attachment
        if is_new_parent:
            self._subtree.mark_surveys_unreported()
        if is_new_parent or now_s >= self._survey_due_s:
            self._survey_due_s = now_s + _SURVEY_INTERVAL_S
            parent = self._neighbors.get_parent()
            # A relay with a backlog but no grants under a scheduled parent is unknown to the gateway.
            is_unknown = (
                parent
                and parent.is_scheduled
                and now_s >= max(self._lease_end_s, self._granted_s + _SURVEY_INTERVAL_S)
            )
            if (
                is_new_parent
                or self._signals.has_changed
                or (is_unknown and self._link.queue.used_bytes + self._tables.demands.count)
            ):
                survey = self._signals.take_survey(self._context.own_address, attachment[0], now_s)
                if survey:
                    self._link.remove_entries(self._link.queue.find_entries(self._own_survey_digest))
                    packet = self._create_survey_packet(encode_survey(survey))
                    self._own_survey_digest = compute_digest(packet, is_upward=True)
                    self._signals.has_changed = not self._link.enqueue_packets([packet], True, now_s)
        self._subtree.report_surveys(now_s)

    def _has_schedule(self, now_s: float) -> bool:
        return self._is_parent_scheduled()

    def _update_mode(self, now_s: float) -> None:
        was_scheduled = self.is_scheduled
        if self._has_lease != (now_s < self._lease_end_s):
            self._has_lease, self._report_start_s = not self._has_lease, math.inf
            self._link.update_due_time()
        self._set_scheduled(self._has_schedule(now_s))
        if was_scheduled and not self.is_scheduled:
            self._tables.demands.store_records(())
            self._router.request_beacon(now_s)

    def _use_report_slot(self, mesh_time_s: float, now_s: float) -> float:
        """Send a report if its slot has begun, and return the start of the next."""
        if not self.is_scheduled or not self._neighbors.parent:
            self._report_start_s = math.inf
        elif not mesh_time_s < self._report_start_s < math.inf:
            is_on_time = 0 <= mesh_time_s - self._report_start_s <= LATENESS_MAX_S
            if self._has_lease:
                offset_s = self._report_grant.start_s
                if is_on_time:
                    self._send_upward(self._report_grant.size_bytes, True, now_s)
            else:
                offset_s = self._draw_request_offset_s()
                if is_on_time:
                    self._request_slot(now_s)
            self._report_start_s = self._cycle.get_next_time_s(
                offset_s, mesh_time_s + is_on_time * self._cycle.period_s / 2
            )
        return self._report_start_s

    def _request_slot(self, now_s: float) -> None:
        demands = [demand for demand in self._tables.demands.read_records() if not self._is_overheard(demand)]
        self._tables.demands.store_records(demands)
        size_bytes = sum(map(measure_item_bytes, self._list_sendable(SlotKind.UP, 0, now_s)))
        size_bytes = min(size_bytes, _BACKLOG_BYTES_MAX) + items.DEMAND_BYTES * len(
            demands + self._list_own_demands([], 1)
        )
        size_bytes += self._link.acks.measure_item_bytes([self._neighbors.parent])
        if size_bytes:
            self._count_unanswered_cycle(now_s)
            self._transmit_request(size_bytes, False, now_s)

    def _send_upward(self, size_bytes: int, is_report: bool, now_s: float) -> None:
        """Send demands and packets. Demands go first in a report, and fill spare room otherwise."""
        parent = self._neighbors.get_parent()
        if parent is None:
            return
        entries = self._list_sendable(SlotKind.UP, 0, now_s)
        ack_bytes = self._link.acks.measure_item_bytes([parent.address])
        room_bytes = size_bytes - EMPTY_SLOT_BYTES - ack_bytes
        relayed = self._tables.demands.read_records()
        # Overheard requests have another path, and are worthless a cycle later.
        overheard = [demand for demand in relayed if self._is_overheard(demand)]
        relayed = [demand for demand in relayed if demand not in overheard]
        packet_bytes = sum(map(measure_item_bytes, entries)) + 2 * bool(entries)
        is_covered = packet_bytes + is_report * len(relayed + overheard) * items.DEMAND_BYTES <= room_bytes
        # A held slot carries the oldest packets, and its frame reports what it leaves behind.
        is_covered |= is_report and any(
            grant[:2] == (self._context.own_address, SlotKind.UP)
            for grant in self._tables.grants.read_records()
        )
        if is_report:
            demands = (
                self._list_own_demands([] if is_covered else entries, parent.depth + 1) + relayed + overheard
            )
        else:
            demands = self._list_own_demands([], parent.depth + 1) + relayed
            if not is_covered:
                room_bytes -= items.DEMAND_BYTES
                entries, excess = split_entries(entries, room_bytes + ack_bytes - 2)
                demands = self._list_own_demands(excess, parent.depth + 1)
                room_bytes = items.DEMAND_BYTES
            elif self._has_lease:
                room_bytes -= packet_bytes
        demands = demands[: max(0, room_bytes // items.DEMAND_BYTES)]
        has_beacon = is_report and not demands and not entries and self._router.beacon_due_s <= now_s
        is_keepalive = now_s >= self._get_keepalive_due_s()
        if not (
            demands
            or entries
            or ack_bytes
            or self._link.acks.list_neighbors(now_s, 0)
            or has_beacon
            or is_keepalive
        ):
            return
        body = self._create_timestamp(now_s) + items.encode_demands(demands)
        if self._transmit_in_slot(
            ControlType.UP_SLOT, body, [parent.address], entries, size_bytes, now_s, has_beacon
        ):
            self._tables.demands.store_records(demand for demand in relayed if demand not in demands)
            if is_report and (self._unanswered_count or any(demand not in overheard for demand in demands)):
                self._count_unanswered_cycle(now_s)

    def _is_overheard(self, demand: Demand) -> bool:
        return self._is_handheld(demand.address) and not self._router.routes.is_attached(demand.address)

    def _list_own_demands(self, upward_entries: list[QueueEntry], depth: int) -> list[Demand]:
        """Return demands for `upward_entries`, and for the packets that wait to go down."""
        sizes: Counter[tuple[int, int]] = Counter()
        downward_entries = [
            entry for entry in self._link.list_entries(EntryState.WAITING) if not entry.is_upward
        ]
        for entry in upward_entries + downward_entries:
            key = (
                (self._context.own_address, 0)
                if entry.is_upward
                else (entry.destination, min(depth, items.HOLDER_DEPTH_MAX))
            )
            sizes[key] += measure_item_bytes(entry)
        return [Demand(*key, min(size, _BACKLOG_BYTES_MAX)) for key, size in sizes.items()]

"""A relay's part in the schedule: it follows its parent, and collects and reports demand."""

import math
from collections import Counter

from ridgemesh.radio.beacon import parse_beacon
from ridgemesh.radio.frame import ACK_ITEM_BYTES, ControlType, Frame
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
from ridgemesh.radio.schedule.cycle import OVERRUN_BYTES
from ridgemesh.radio.schedule.demands import estimate_reply_bytes
from ridgemesh.radio.schedule.executor import (
    ACK_SLOT_BYTES,
    EMPTY_SLOT_BYTES,
    NEXT_HOP_BYTES,
    GrantExecutor,
    RelayTables,
)
from ridgemesh.radio.schedule.items import Demand, SlotKind
from ridgemesh.radio.schedule.polling import POLL_INTERVAL_CYCLES, PollPolicy
from ridgemesh.radio.schedule.subtree import Subtree
from ridgemesh.radio.schedule.survey import SignalLog, encode_survey

_BACKLOG_BYTES_MAX = 400
_BEACON_WAIT_CYCLES = 4  # For spare room in a slot, before it demands its own.
_UNSURVEYED_WAIT_CYCLES = 3
_UNSURVEYED_ATTEMPT_COUNT = 2
_RESTART_LEASE_CYCLES = 4
_PARENT_SILENCE_CYCLES = 1.6
_SURVEY_INTERVAL_S = 60.0
_SURVEY_REFRESH_ROUNDS = 30


class RelayScheduler(GrantExecutor):
    """Without the lease of a report slot, a relay requests slots as a handheld does."""

    def __init__(
        self, context: AccessContext, router: RelayRouter, signals: SignalLog, tables: RelayTables
    ) -> None:
        super().__init__(context, router, tables)
        self._subtree = Subtree(context.own_address, context.roster, router, tables.surveys)
        self._signals = signals
        self._own_survey_digest = bytes(4)
        self._attachment = (0, 0)
        self._tree_id = 0
        self._survey_due_s = -math.inf
        self._survey_round = 0
        self._poll_due_s = -math.inf
        self._poll_policy = PollPolicy(router, tables.surveys, self._cycle.period_s)

    def _get_slot_wait_s(self, entry: QueueEntry) -> float:
        if entry.digest == self._own_survey_digest and not self._has_lease:
            return _UNSURVEYED_WAIT_CYCLES * self._cycle.period_s * (entry.attempt_count > 0)
        if entry.is_upward or (entry.kind != PacketKind.ATTACH and self._surveys.get_path(entry.destination)):
            return math.inf
        return self._get_unsurveyed_wait_s(entry)

    def _get_unsurveyed_wait_s(self, entry: QueueEntry) -> float:
        """A destination that stays silent has probably left, and each further attempt breaks slots."""
        is_exhausted = entry.attempt_count >= _UNSURVEYED_ATTEMPT_COUNT
        is_exhausted |= self._router.routes.is_detached(entry.destination)
        return math.inf if is_exhausted else _UNSURVEYED_WAIT_CYCLES * self._cycle.period_s

    def _read_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        own_address, controls = self._context.own_address, frame.controls
        is_addressed = False
        for packet, next_hop, is_upward in frame.hops:
            if next_hop == own_address:
                is_addressed = True
                if packet.kind is PacketKind.SURVEY and is_upward:
                    self._subtree.store_surveys(packet.payload, now_s)
                    self._timer_s = now_s
                elif packet.kind is PacketKind.SURVEY:
                    self._signals.has_changed = True  # The parent asks for it.
        if ControlType.BEACON in controls:
            self._read_beacon(frame, now_s)
        if frame.sender == self._neighbors.parent:
            self._observe_parent(frame)
            if ControlType.DOWN_SLOT in controls and (self._read_grants(frame, now_s) or is_addressed):
                self._reset_unacknowledged(frame.sender, size_bytes, now_s)
            return
        if ControlType.UP_SLOT in controls and (is_addressed or self._is_child(frame.sender)):
            self._read_upward_frame(frame, size_bytes, now_s)
        if ControlType.REQUEST in controls and (
            is_addressed or not frame.is_in_slot or self._is_child(frame.sender)
        ):
            self._read_request(frame, now_s)

    def _read_upward_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        self._record_child_frame(frame.sender, now_s)
        if self._is_handheld(frame.sender):
            return
        if self.is_scheduled:
            self._reset_unacknowledged(frame.sender, size_bytes, now_s)
            demands = items.parse_demands(frame.controls[ControlType.UP_SLOT])
            for demand in demands:
                self._add_demand(demand, now_s)
            if any(self._is_route_lost(demand.address) for demand in demands):
                self._router.request_beacon(now_s)  # The child has missed this gateway's restart.
            has_backlog = any(demand[:2] == (frame.sender, 0) for demand in demands)
            self._poll_policy.record_backlog(frame.sender, has_backlog)
        else:
            self._router.request_beacon(now_s)

    def _is_route_lost(self, address: int) -> bool:
        """Only a root can tell, because it has a route to every handheld of its tree."""
        has_route = self._router.routes.get_next_hop(address) != 0
        return self._is_handheld(address) and not (has_route or self._neighbors.parent)

    def _is_child(self, address: int) -> bool:
        neighbor = self._neighbors.get_neighbor(address)
        is_advertised = neighbor is not None and neighbor.path[1:2] == (self._context.own_address,)
        return is_advertised or len(self._surveys.get_path(address)) == 2

    def _read_beacon(self, frame: Frame, now_s: float) -> None:
        beacon = parse_beacon(frame.controls[ControlType.BEACON])
        survey = self._surveys.get_survey(frame.sender)
        if survey and beacon.ancestors[:1] != (survey.parent,):
            self._subtree.remove_relay(frame.sender, survey.parent, now_s)
        if frame.sender == self._neighbors.parent and not beacon.is_scheduled:
            self._lease_end_s = now_s
        self._timer_s = now_s

    def _read_request(self, frame: Frame, now_s: float) -> None:
        request = items.parse_request(frame.controls[ControlType.REQUEST])
        if request is None:
            return
        if request.new_parent == self._context.own_address:
            self._router.attach_child(frame.sender, now_s)
            self._subtree.assume_survey(frame.sender)
            self._timer_s = now_s
        elif request.new_parent and not self._router.routes.is_attached(frame.sender):
            return
        is_own = self._router.routes.is_attached(frame.sender)
        if not self.is_scheduled:
            if is_own or self._is_child(frame.sender):
                self._router.request_beacon(now_s)
            return
        # Requests collide differently at each relay, so any relay of the tree passes one on.
        if not is_own and (request.tree_id != self._get_tree_id() or self._has_reported(now_s)):
            return
        next_hop = self._router.routes.get_next_hop(frame.sender)
        if self._is_route_lost(frame.sender) or (is_own and next_hop == frame.sender):
            self._subtree.assume_survey(frame.sender)
        if not self._is_handheld(frame.sender) and self._is_child(frame.sender):
            self._poll_policy.record_backlog(frame.sender, True)
        if request.missed_frame_mask:
            self._add_demand(
                Demand(frame.sender, items.MISSING_PROOF_DEPTH, request.missed_frame_mask), now_s
            )
        if request.size_bytes:
            self._add_demand(Demand(frame.sender, 0, request.size_bytes), now_s, frame.is_in_slot)
        if request.direct_bytes:
            self._add_demand(Demand(frame.sender, items.DIRECT_DEPTH, request.direct_bytes), now_s)

    def _has_reported(self, now_s: float) -> bool:
        """Return whether the next report is a cycle away, by when the request has probably been served."""
        wait_s = self._report_start_s - self._clock.get_mesh_time_s(now_s)
        return self._cycle.period_s / 2 < wait_s < math.inf

    def _add_demand(self, demand: Demand, now_s: float, is_remainder: bool = False) -> None:
        self._repair_unused_slots(now_s)
        if demand.holder_depth == items.MISSING_PROOF_DEPTH and self._is_child(demand.address):
            self._resend_proofs(demand.address, demand.size_bytes, now_s)
        elif demand.holder_depth or not (
            self._is_handheld(demand.address)
            and any(
                grant.size_bytes >= demand.size_bytes for grant in self._demands.list_grants(demand.address)
            )
            and not is_remainder
        ):
            self._demands.add_demand(demand, now_s, is_remainder)

    def demand_slot(self, child: int, size_bytes: int, now_s: float) -> None:
        """Demand `size_bytes` on behalf of the handheld `child`, in addition to what it has requested."""
        requested_bytes = sum(r.size_bytes for r in self._demands.list_waiting() if r.key == (child, 0))
        self._add_demand(Demand(child, 0, requested_bytes + size_bytes), now_s, is_remainder=True)

    def count_waiting_children(self) -> int:
        """Return how many of this node's own handhelds wait for a slot."""
        addresses = {record.address for record in self._demands.list_waiting()}
        return sum(self._is_handheld(address) and self._is_child(address) for address in addresses)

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
        waiting = [entry for entry in self._link.list_entries(EntryState.WAITING) if entry not in entries]
        self.accept_batch(grants, entries + waiting, now_s)
        self._subtree.check_grants(grants)
        served = {(g.address, 0) for g in grants if g.kind == SlotKind.UP and g.size_bytes > ACK_SLOT_BYTES}
        served.update((g.address, items.DIRECT_DEPTH) for g in grants if g.kind == SlotKind.DIRECT)
        self._demands.remove_records(
            [record for record in self._demands.list_waiting() if record[:2] in served]
        )
        return True

    def _run_schedule(self, now_s: float) -> None:
        self._follow_parent(now_s)
        self._update_mode(now_s)
        if self.is_scheduled and now_s >= self._poll_due_s:
            self._poll_due_s = now_s + POLL_INTERVAL_CYCLES * self._cycle.period_s
            self._poll_children(now_s)
            if not self._router.routes.list_attached():
                self._lease_end_s = now_s  # The gateway frees the slot without notice.
        mesh_time_s = self._clock.get_mesh_time_s(now_s)
        start_s = min(self._use_grants(mesh_time_s, now_s), self._use_report_slot(mesh_time_s, now_s))
        self._timer_s = min(self._get_local_time_s(start_s, now_s), now_s + self._cycle.period_s)

    def _poll_children(self, now_s: float) -> None:
        for child in self._neighbors.list_neighbors():
            if self._is_child(child.address):
                self._subtree.assume_survey(child.address)
                if self._poll_policy.needs_survey(child, now_s):
                    self._subtree.query_survey(child.address, now_s)
                if self._poll_policy.needs_poll(child, now_s):
                    self._add_demand(Demand(child.address, 0, 0), now_s)

    def _follow_parent(self, now_s: float) -> None:
        attachment, tree_id = self._get_attachment(), self._get_tree_id()
        self._subtree.remove_obsolete_packets()
        if (attachment[0], tree_id) != (self._attachment[0], self._tree_id):
            self._lease_end_s = now_s
        elif attachment != self._attachment:
            # The slot stays in use until a restarted parent assigns another.
            self._lease_end_s = min(self._lease_end_s, now_s + _RESTART_LEASE_CYCLES * self._cycle.period_s)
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
            self._survey_round += 1
            if (
                is_new_parent
                or (self._has_lease and self._survey_round % _SURVEY_REFRESH_ROUNDS == 0)
                or self._signals.has_changed
                or (is_unknown and (self._link.queue.used_bytes or self._demands.list_waiting()))
            ):
                survey = self._signals.take_survey(self._context.own_address, attachment[0], now_s)
                if survey:
                    self._link.remove_entries(self._link.queue.find_entries(self._own_survey_digest))
                    packet = self._create_survey_packet(encode_survey(survey))
                    self._own_survey_digest = compute_digest(packet, is_upward=True)
                    self._signals.has_changed = not self._link.enqueue_packets([packet], True, now_s)
        self._report_surveys(now_s)

    def _report_surveys(self, now_s: float) -> None:
        if self.is_scheduled:
            for record in self._demands.list_waiting():
                self._subtree.release_survey(record.address)
            for entry in self._link.queue.list_entries():
                self._subtree.release_survey(entry.source if entry.is_upward else entry.destination)
        self._subtree.report_surveys(now_s)

    def _has_schedule(self, now_s: float) -> bool:
        return self._is_parent_scheduled()

    def _update_mode(self, now_s: float) -> None:
        was_scheduled = self.is_scheduled
        if self._has_lease != (now_s < self._lease_end_s):
            self._has_lease, self._report_start_s = not self._has_lease, math.inf
            self._link.update_due_time()
        self._set_scheduled(self._has_schedule(now_s), now_s)
        if was_scheduled and not self.is_scheduled:
            self._demands.clear()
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
        self._repair_unused_slots(now_s)
        waiting = self._demands.list_waiting()
        self._demands.remove_records([record for record in waiting if self._is_overheard(record.address)])
        size_bytes = sum(map(measure_item_bytes, self._list_sendable(SlotKind.UP, 0, now_s)))
        size_bytes = min(size_bytes, _BACKLOG_BYTES_MAX) + items.DEMAND_BYTES * len(
            self._list_demands([], 1, now_s)
        )
        size_bytes += self._measure_overdue_beacon_bytes(now_s)
        if size_bytes or self._link.acks.has_unsent_ack(self._neighbors.parent):
            self._count_unanswered_cycle(now_s)
            self._transmit_request(self._encode_request(max(size_bytes, 1)), now_s)

    def _send_upward(self, size_bytes: int, is_report: bool, now_s: float) -> None:
        """Send demands and packets. Demands go first in a report, and fill spare room otherwise."""
        parent = self._neighbors.get_parent()
        if parent is None:
            return
        self._repair_unused_slots(now_s)
        entries = self._list_sendable(SlotKind.UP, 0, now_s)
        ack_bytes = self._link.acks.measure_item_bytes([parent.address])
        demands = self._list_demands([], parent.depth + 1, now_s)
        reserved_bytes = ack_bytes + len(demands) * items.DEMAND_BYTES if is_report else ACK_ITEM_BYTES
        entries, excess = split_entries(
            entries, size_bytes - EMPTY_SLOT_BYTES - NEXT_HOP_BYTES - reserved_bytes
        )
        # A held slot carries the oldest packets, and its frame reports what it leaves behind.
        own_slot = (self._context.own_address, SlotKind.UP)
        if sum(grant[:2] == own_slot for grant in self._tables.grants.read_records()) <= (not is_report):
            demands = self._list_demands(excess, parent.depth + 1, now_s)
        used_bytes = (
            EMPTY_SLOT_BYTES
            + ack_bytes
            + sum(map(measure_item_bytes, entries))
            + NEXT_HOP_BYTES * bool(entries)
        )
        demands = demands[: max(1, (size_bytes - used_bytes) // items.DEMAND_BYTES)]
        used_bytes += len(demands) * items.DEMAND_BYTES
        size_bytes = min(max(size_bytes, used_bytes + 1), size_bytes + OVERRUN_BYTES)
        is_idle = not (demands or entries or self._link.acks.has_unsent_ack(parent.address))
        beacon_bytes = self._router.measure_beacon_bytes(now_s)
        has_room = (is_report and is_idle) or used_bytes + beacon_bytes <= size_bytes
        has_beacon = has_room and self._router.beacon_due_s <= now_s
        body = self._create_timestamp(now_s) + items.encode_demands(demands)
        if not self._transmit_in_slot(
            ControlType.UP_SLOT, body, [parent.address], entries, size_bytes, now_s, has_beacon
        ):
            return
        self._demands.mark_reported(demands, now_s)
        # Only a child's own demand is kept. The relay that holds any other repeats it.
        self._demands.remove_records(
            [
                record
                for record in self._demands.list_waiting()
                if (is_report or record.demand in demands)
                and (record.is_downward or not record.size_bytes or not self._is_child(record.address))
            ]
        )
        if is_report and (self._unanswered_count or any(not self._is_overheard(d.address) for d in demands)):
            self._count_unanswered_cycle(now_s)

    def _measure_overdue_beacon_bytes(self, now_s: float) -> int:
        is_overdue = now_s > self._router.beacon_due_s + _BEACON_WAIT_CYCLES * self._cycle.period_s
        return self._router.measure_beacon_bytes(now_s) if is_overdue else 0

    def _is_parent_silent(self, now_s: float) -> bool:
        """A scheduled parent with handhelds below it sends in every cycle."""
        parent = self._neighbors.get_parent()
        timeout_s = _PARENT_SILENCE_CYCLES * self._cycle.period_s
        return parent is not None and self._has_lease and now_s - parent.heard_s > timeout_s

    def _is_overheard(self, address: int) -> bool:
        return self._is_handheld(address) and not self._router.routes.is_attached(address)

    def _list_demands(self, upward_entries: list[QueueEntry], depth: int, now_s: float) -> list[Demand]:
        """Return demands for `upward_entries`, for the packets that wait to go down, and those of others.

        Of the others, the unreported ones are first, and overheard requests, which have another path, last.
        """
        sizes: Counter[tuple[int, int]] = Counter()
        for entry in upward_entries:
            sizes[self._context.own_address, 0] += measure_item_bytes(entry)
        for entry in self._link.list_entries(EntryState.WAITING):
            if not entry.is_upward and self._subtree.find_path(entry.destination):
                sizes[entry.destination, min(depth, items.HOLDER_DEPTH_MAX)] += measure_item_bytes(entry)
                if self._is_handheld(entry.destination) and (
                    reply_bytes := estimate_reply_bytes(self._link.queue.read_packet(entry))
                ):
                    sizes[entry.destination, 0] += reply_bytes
        records = self._demands.list_waiting()
        for record in sorted(records, key=lambda r: (self._is_overheard(r.address), r.state, r.due_s)):
            sizes[record[:2]] = max(sizes[record[:2]], record.size_bytes)
        if beacon_bytes := self._measure_overdue_beacon_bytes(now_s):
            sizes[self._context.own_address, 0] += beacon_bytes
        if self._is_parent_silent(now_s):
            sizes.setdefault((self._context.own_address, 0), 0)  # Asks for a poll.
        return [Demand(*key, min(size, _BACKLOG_BYTES_MAX)) for key, size in sizes.items()]

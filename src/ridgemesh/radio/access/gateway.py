"""A gateway decides whether its tree is scheduled, and plans the tree's rounds."""

import math
from typing import NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.base import AccessParts
from ridgemesh.radio.access.calendar import Calendar
from ridgemesh.radio.access.cycle import CONTROL_ALLOWANCE_BYTES, count_ticks
from ridgemesh.radio.access.exchange import PeerPort, ScheduleExchange
from ridgemesh.radio.access.interference import InterferenceModel, create_mask
from ridgemesh.radio.access.relay import RelayAccess
from ridgemesh.radio.access.round import ROUND_BYTES_MAX, Round
from ridgemesh.radio.access.slots import Slot
from ridgemesh.radio.duty_cycle import has_low_duty_cycle
from ridgemesh.radio.frame import ControlType, Frame
from ridgemesh.radio.link.queue import EntryState, QueueEntry
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.access_items import START_MODULUS, TICKS_PER_S
from ridgemesh.radio.wire.routing_items import RelayReport

_LOAD_MEMORY_S = 120.0
_PACKET_OVERHEAD_BYTES = 15
_ENGAGE_LOAD = 0.12
_DISENGAGE_LOAD = 0.06
_FULL_LOAD = 0.45
_SCHEDULED_HANDHELD_COUNT_MIN = 8
_STATE_INTERVAL_S = 10.0
_TURN_S = 0.2
_TURN_COUNT_MAX = 12
_ROUND_INTERVAL_S = 5.0
_POLL_INTERVAL_S = 25.0
_POLL_BYTES = 60
_POLL_EARLY_SHARE = 0.6
_POLL_INTERVAL_PER_RELAY_S = 1.0
_SLACK_SHARE = 1.0
_SLACK_BYTES = 22
_LOAD_PRICE = 0.0
_REPLY_BYTES = 70
_LOCATION_BYTES = 5
_BRANCH_COUNT = 32


class _Branch(NamedTuple):
    address: int
    busy_until_s: float


class _Poll(NamedTuple):
    address: int
    polled_s: float
    byte_rate: float
    miss_count: int


class GatewayAccess(RelayAccess):
    """Without an uplink, a gateway is a relay in another tree."""

    def __init__(self, parts: AccessParts, router: RelayRouter, port: PeerPort, now_s: float) -> None:
        super().__init__(parts, router)
        context = self._context
        self._calendar = Calendar(context.arena, self._cycle)
        self._model = InterferenceModel(context, router.locations)
        self._exchange = ScheduleExchange(context, port)
        self._branches = AddressTable(context.arena, "radio_branches", _BRANCH_COUNT, "d", _Branch)
        self._polls = AddressTable(context.arena, "radio_polls", 40, "deB", _Poll)
        self._turn = context.roster.get_gateway_index(context.own_address)
        self.is_engaged = False
        self._load = self._area_load = 0.0
        self.review_due_s = self._plan_due_s = self._planned_s = now_s

    def measure_frame(self, frame: Frame) -> None:
        """Count the packets that this gateway sends or hears as the airtime that contention would need."""
        get_airtime_s = self._context.parameters.get_airtime_s
        for hop in frame.hops:
            self._load += get_airtime_s(_PACKET_OVERHEAD_BYTES + len(hop.packet.payload)) / _LOAD_MEMORY_S / self._context.time_scale

    def review_load(self, now_s: float) -> None:
        context, router, exchange = self._context, self._router, self._exchange
        self.review_due_s = now_s + _STATE_INTERVAL_S
        decay = math.exp(-_STATE_INTERVAL_S / _LOAD_MEMORY_S / context.time_scale)
        self._load *= decay
        router.root_cost += (_LOAD_PRICE * self._load - router.root_cost) / 30
        for poll in self._polls:
            self._polls.put_record(poll._replace(byte_rate=poll.byte_rate * decay))
        report = router.create_report()
        self._model.store_report(context.own_address, report)
        relays = [context.own_address, *router.tree.list_relays()]
        exchange.own_mask = create_mask(map(context.get_relay_id, relays))
        exchange.heard_mask = self._model.compute_heard_mask(relays)
        self._area_load = max(self._get_own_load(), exchange.get_adjacent_load(now_s))
        is_able = self._modem.reports_ready and self.has_signal_reports and not has_low_duty_cycle(context.parameters)
        self.is_engaged = bool(is_able) and self._area_load > (_DISENGAGE_LOAD if self.is_engaged else _ENGAGE_LOAD)
        if router.has_own_uplink:
            exchange.send_message(self._get_own_load(), (), (), now_s)

    has_signal_reports = False

    def _get_own_load(self) -> float:
        """A few handhelds cannot congest a tree, because each waits for its acknowledgements."""
        return self._load * (len(self._router.locations) >= _SCHEDULED_HANDHELD_COUNT_MIN)

    def receive_report(self, relay: int, report: RelayReport, now_s: float) -> None:
        self._model.store_report(relay, report)
        self._exchange.add_peers(report.other_roots, 1, now_s)
        if report.lost_handhelds:
            self._exchange.send_message(self._get_own_load(), report.lost_handhelds, (), now_s)

    def receive_message(self, peer: int, content: bytes, now_s: float) -> None:
        message = self._exchange.receive_message(peer, content, now_s)
        self._router.receive_peer_time(message.timebase_id, message.mesh_time_s, now_s)
        self._router.page_handhelds(message.pages)
        if message.bookings and message.timebase_id == self._context.clock.timebase_id:
            self._calendar.add_bookings(message.bookings, self._get_tick(now_s))

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        super().observe_frame(frame, size_bytes, now_s)
        if ControlType.DEMANDS in frame.controls and (poll := self._polls.get_record(frame.sender)):
            self._polls.put_record(poll._replace(miss_count=0))
        for hop in frame.hops:
            if hop.next_hop == self._context.own_address and hop.location and hop.packet.kind is PacketKind.MESSAGE:
                if poll := self._polls.get_record(hop.location.relay):
                    self._polls.put_record(poll._replace(byte_rate=poll.byte_rate + (len(hop.packet.payload) + 8) / _LOAD_MEMORY_S))

    def _get_access_due_s(self) -> float:
        return self._plan_due_s if self._router.has_own_uplink else super()._get_access_due_s()

    def _list_downward_entries(self) -> list[QueueEntry]:
        return self._link.list_sendable_entries(EntryState.RESERVED) if self._router.has_own_uplink else super()._list_downward_entries()

    def _obtain_slot(self, now_s: float) -> None:
        if not self._router.has_own_uplink:
            super()._obtain_slot(now_s)
            return
        # Gateways plan in turns, so that each knows the others' latest bookings.
        tick, turn_length = self._get_tick(now_s), count_ticks(_TURN_S)
        turn_count = min(len(self._context.roster.list_short_addresses(Role.GATEWAY)), _TURN_COUNT_MAX) or 1
        period_index = tick // (turn_length * turn_count) + 1
        turn = (self._turn + self._turn // turn_count * period_index) % turn_count
        is_own_turn = now_s - self._plan_due_s < _TURN_S / 2
        if not is_own_turn and (start := ((period_index - 1) * turn_count + turn) * turn_length) >= tick:
            self._plan_due_s = self._get_local_time_s(start, now_s)
            return
        self._plan_due_s = self._get_local_time_s((period_index * turn_count + turn) * turn_length, now_s)
        if now_s >= self._transceiver.standalone_due_s and tick % self._cycle.period > self._cycle.period - turn_length * turn_count:
            super()._obtain_slot(now_s)
        elif is_own_turn:
            self._plan_round(now_s)

    def _is_free(self, path: list[int], now_s: float) -> bool:
        branch = self._branches.get_record(path[1]) if len(path) > 1 else None
        return len(path) > 1 and (branch is None or branch.busy_until_s <= now_s)

    def _plan_round(self, now_s: float) -> None:
        context, router, link = self._context, self._router, self._link
        pressure = min(self._area_load / _FULL_LOAD, 1) * context.time_scale
        if now_s < self._planned_s + _ROUND_INTERVAL_S * pressure and link.emergency_due_s > now_s:
            return
        round_ = Round(context, self._cycle, self._calendar, self._model, self._modem.extra_delay_s)
        entries = []
        for entry in link.list_sendable_entries():
            path = router.find_path(entry.destination)
            if self._is_free(path, now_s) and round_.add_downward_bytes(path, 0, link.measure_entries([entry])):
                entries.append(entry)
                if entry.kind == PacketKind.MESSAGE:
                    round_.add_upward_bytes(path, _REPLY_BYTES, _REPLY_BYTES + _LOCATION_BYTES)
                elif link.needs_ack(entry._replace(next_hop=entry.destination, attempt_count=entry.attempt_count * (len(path) == 2))):
                    round_.add_upward_bytes(path, 0, 0)
        granted_bytes = 0
        for demand in self._demands.list_demands():
            path = router.tree.find_path(demand.location.relay)
            path += [demand.address] * bool(path)
            if not self._is_free(path, now_s):
                continue
            if demand.is_downward:
                if round_.add_downward_bytes(path, len(path) - 2, demand.size_bytes):
                    round_.add_upward_bytes(path, 0, 0)
            elif not context.is_handheld(demand.address):
                round_.add_upward_bytes(path, demand.size_bytes, demand.size_bytes * 9 // 8)
            elif granted_bytes < ROUND_BYTES_MAX:
                granted_bytes += demand.size_bytes
                round_.add_upward_bytes(path, demand.size_bytes, demand.size_bytes + _LOCATION_BYTES * (1 + demand.size_bytes // 130))
        tick = self._get_tick(now_s)
        relays = router.tree.list_relays()
        # A poll finds something new only once a window has passed.
        window_start_s = now_s - tick % self._cycle.period / TICKS_PER_S
        interval_s = max(_POLL_INTERVAL_S * pressure, _POLL_INTERVAL_PER_RELAY_S * len(router.neighbors))
        polls = {relay: self._polls.get_record(relay) or _Poll(relay, -math.inf, 0.0, 0) for relay in relays}
        urgencies = {
            relay: 1 if 0 < poll.miss_count < 3 else (poll.polled_s < window_start_s) and (now_s - poll.polled_s) * (1 / (interval_s + 1) + poll.byte_rate / _POLL_BYTES)
            for relay, poll in polls.items()
            if self._is_free(router.tree.find_path(relay), now_s)
        }
        is_needed = min(link.acks.urgent_since_s, router.beacon_due_s) <= now_s
        if not (is_needed or round_.children[context.own_address] or max(urgencies.values(), default=0) >= 1):
            return
        for relay, urgency in sorted(urgencies.items(), key=lambda item: -item[1]):
            if urgency >= _POLL_EARLY_SHARE or relay in round_.upward_bytes:
                poll = polls[relay]
                expected_bytes = poll.byte_rate * min(now_s - poll.polled_s, 60) * _SLACK_SHARE * (poll.polled_s < window_start_s or poll.miss_count > 0)
                slack_bytes = int(expected_bytes) + _SLACK_BYTES
                round_.add_upward_bytes(router.tree.find_path(relay), slack_bytes, slack_bytes * 9 // 8)
        builder = self._transceiver.start_frame(0, round_.children[context.own_address], now_s)
        control_bytes = max(builder.feedback_bytes + self._transceiver.measure_beacon_bytes(now_s + 2) + 2, CONTROL_ALLOWANCE_BYTES)
        own_grant, *grants = round_.book_frames(tick + 1, control_bytes)
        self._calendar.add_bookings(round_.bookings, tick)
        self._exchange.send_message(self._get_own_load(), (), round_.bookings, now_s)
        start = tick + (own_grant.start_tick - tick) % START_MODULUS
        self._store_slots([Slot(start, own_grant.direction, own_grant.size_bytes)], now_s)
        self._grants.store_records(grants)
        self._planned_s = now_s
        link.reserve_entries(entries, self._slot_start_s + 0.5, now_s)
        for branch in self._branches:
            if branch.busy_until_s <= now_s:
                self._branches.remove_record(branch.address)
        for child in round_.children[context.own_address]:
            self._branches.put_record(_Branch(child, self._get_local_time_s(round_.branch_ends[child], now_s)))
        for grant in grants:
            if grant.direction & 1 and (poll := polls.get(grant.address)):
                polled_s = self._get_local_time_s(tick + (grant.start_tick - tick) % START_MODULUS, now_s)
                is_child = grant.address in round_.children[context.own_address]
                self._polls.put_record(poll._replace(polled_s=polled_s, miss_count=min(poll.miss_count + 1, 9) * is_child))

    def get_ack_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        branch = self._branches.get_record(entry.next_hop)
        if branch and self._router.has_own_uplink and self._context.is_handheld(entry.next_hop):
            return branch.busy_until_s - now_s
        return super().get_ack_timeout_s(entry, now_s)

    def get_debug(self):
        return round(self._load, 2)

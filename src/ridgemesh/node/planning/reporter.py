"""A relay's or gateway's side of planning: it reports its measurements, and installs its share."""

import math
from collections import Counter
from operator import attrgetter
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.context import NodeContext
from ridgemesh.node.health.neighbor_monitor import OBSERVATION_INTERVAL_S
from ridgemesh.node.planning.messages import (
    NO_CELL,
    REPORT_REQUEST,
    CellCount,
    LinkReport,
    PlanOrder,
    TreeReport,
    compute_timing_digest,
    encode_timing,
    parse_order,
)
from ridgemesh.radio.relay_network import RelayNetwork
from ridgemesh.radio.tables import AddressTable

TREE_REPORT_INTERVAL_S = 30.0

_LINK_COUNT_MAX = 24
_CELL_COUNT_MAX = 48  # With the links, they fit one backbone packet.
_SAMPLE_COUNT_MAX = 40  # A level is the mean of this many observations, because slow fading lasts minutes.
_SAMPLE_BIAS_DB = 2.0  # The bias of a single observation: a weak link is decoded only at a fading peak.
_PLAIN_LEVEL_DB = 10  # Assumed for a modem without signal reports.
_REPORT_DELAY_S = 60.0, 180.0  # In contention. After a boot, most neighbors have been heard by then.
_REPORT_INTERVAL_MIN_S, _REPORT_INTERVAL_MAX_S, _REPORT_INTERVAL_GROWTH = 200.0, 3600.0, 3
_CELL_REPORT_INTERVAL_MAX_S = 600.0  # Reports in a cell have the current utilization.
_CHANGE_REPORT_DELAY_S = 45.0  # In a cell, after a new neighbor or a change of a high utilization.
_BUSY_UTILIZATION, _UTILIZATION_STEP = 0.68, 0.07
_LOAD_MEMORY_S = 120.0
_EARLY_REPORT_MESSAGE_COUNT = 2  # While its cell can start, a root reports after this many messages.


class _Level(NamedTuple):
    address: int
    level_db: float
    sample_count: int


class _CellTraffic(NamedTuple):
    relay: int
    message_count: int


class PlanReporter:
    """Reports are not acknowledged. They follow the boot and each path change, and then back off.

    In cells, a relay no longer hears the neighbors on other frequencies, so their levels never expire here.
    """

    def __init__(self, context: NodeContext, arena: Arena, now_s: float) -> None:
        self._context = context
        self._levels = AddressTable(arena, "survey_levels", _LINK_COUNT_MAX, "eB", _Level)
        cell_count = _CELL_COUNT_MAX if context.role is Role.GATEWAY else 1
        self._traffic = AddressTable(arena, "survey_traffic", cell_count, "B", _CellTraffic)
        self._due_s, self._interval_s = now_s + context.random.uniform(*_REPORT_DELAY_S), 0.0
        self._path_hash = self._message_count = self._reported_link_count = 0
        self._reported_utilization = _BUSY_UTILIZATION
        self.timer_s = math.inf  # For `is_early_report_due`.
        self._load, self._load_updated_s = 0.0, now_s

    def observe_radio(self, radio: RelayNetwork, now_s: float) -> bool:
        """Record the neighbors' levels, and return whether a report is due. Call this at each observation."""
        self._record_levels(radio, now_s)
        if not radio.has_uplink:
            return False
        access, is_in_cell = radio.cell_access, radio.cell_access.is_in_cell
        states = is_in_cell, access.is_modem_slow, access.needs_first_frequency(now_s)
        path_hash = hash((*radio.get_status(now_s)["path"], *states))
        if path_hash != self._path_hash:
            self._path_hash, self._interval_s = path_hash, 0
            # The relay may need a new share. A root's reports use no airtime.
            if is_in_cell or not radio.parent:
                self._due_s = now_s
            else:
                self._due_s = min(self._due_s, now_s + self._context.random.uniform(*_REPORT_DELAY_S))
        utilization = max(access.utilization, _BUSY_UTILIZATION)
        has_load_changed = abs(utilization - self._reported_utilization) >= _UTILIZATION_STEP
        if is_in_cell and (has_load_changed or len(self._levels) > self._reported_link_count):
            self._due_s = min(self._due_s, now_s + _CHANGE_REPORT_DELAY_S)
        if now_s < self._due_s:
            return False
        self._reported_link_count, self._reported_utilization = len(self._levels), utilization
        interval_s = max(_REPORT_INTERVAL_GROWTH * self._interval_s, _REPORT_INTERVAL_MIN_S)
        interval_max_s = _CELL_REPORT_INTERVAL_MAX_S if is_in_cell else _REPORT_INTERVAL_MAX_S
        self._interval_s = min(interval_s, interval_max_s) if radio.parent else TREE_REPORT_INTERVAL_S
        self._due_s = now_s + self._interval_s - 1
        return True

    def _record_levels(self, radio: RelayNetwork, now_s: float) -> None:
        levels = {level.address: level for level in self._levels}
        for neighbor in radio.list_neighbors(now_s):
            address, margin_db = neighbor["short_address"], neighbor["margin_db"]
            _, mean_db, count = levels.get(address, (address, 0.0, 0))
            if not count or neighbor["silent_s"] <= OBSERVATION_INTERVAL_S:
                count = min(count + 1, _SAMPLE_COUNT_MAX)
                mean_db += ((_PLAIN_LEVEL_DB if margin_db is None else max(margin_db, 0)) - mean_db) / count
                levels[address] = _Level(address, mean_db, count)
        self._levels.clear()
        for level in sorted(levels.values(), key=attrgetter("level_db"))[-_LINK_COUNT_MAX:]:
            self._levels.put_record(level)

    def is_early_report_due(self, radio: RelayNetwork, now_s: float) -> bool:
        if now_s < self.timer_s:
            return False
        self.timer_s = math.inf
        return not radio.parent and radio.cell_access.awaits_start

    def record_message(self, relay: int, now_s: float) -> None:
        """Count a message or a proof that has reached this gateway from the cell of `relay`."""
        _, count = self._traffic.get_record(relay) or (relay, 0)
        self._traffic.put_record(_CellTraffic(relay, min(count + 1, 0xFF)))
        self._load, self._load_updated_s = self._get_load(now_s) + 3600 / _LOAD_MEMORY_S, now_s
        self._message_count += 1
        if self._message_count == _EARLY_REPORT_MESSAGE_COUNT:
            self.timer_s = now_s

    def _get_load(self, now_s: float) -> float:
        return self._load * math.exp((self._load_updated_s - now_s) / _LOAD_MEMORY_S)

    def create_link_report(self, radio: RelayNetwork, now_s: float) -> LinkReport:
        parameters, share, access = self._context.radio_parameters, radio.plan, radio.cell_access
        return LinkReport(
            version=share.version if share else 0,
            parent=radio.parent,
            is_displaced=access.is_displaced,
            frequency_count=1 if access.is_modem_slow else parameters.frequency_count,
            frequency=share.frequency if share and not share.is_withdrawal else NO_CELL,
            timing_digest=compute_timing_digest(encode_timing(parameters)),
            needs_first_frequency=access.needs_first_frequency(now_s),
            is_deaf=access.is_in_cell and access.is_deaf,
            utilization=access.utilization if access.is_in_cell else None,
            levels_db={
                address: max(level_db - _SAMPLE_BIAS_DB / count, 0)
                for address, level_db, count in self._levels
            },
        )

    def create_tree_report(self, radio: RelayNetwork, now_s: float) -> TreeReport:
        roster, clock = self._context.roster, radio.clock
        assert roster is not None
        counts = Counter(radio.find_last_relay(handheld) for handheld, _ in radio.list_routes())
        message_counts = dict(self._traffic)
        cells = [
            CellCount(relay, counts[relay], message_counts.get(relay, 0))
            for role in (Role.GATEWAY, Role.RELAY)
            for relay in roster.list_short_addresses(role)
            if radio.list_route(relay)
        ]
        self._traffic.clear()
        self._message_count = 0
        return TreeReport(
            clock.timebase_id,
            round(clock.get_mesh_time_s(now_s)),
            min(round(self._get_load(now_s)), 0xFFFF),
            encode_timing(self._context.radio_parameters),
            cells[:_CELL_COUNT_MAX],
            self.create_link_report(radio, now_s),
        )

    def receive_order(self, data: bytes, radio: RelayNetwork, now_s: float) -> None:
        """Apply an order, unless it is outdated or unusable. The caller answers with a report in any case."""
        if len(data) == len(REPORT_REQUEST) and data != REPORT_REQUEST:
            radio.cell_access.schedule_start(data[0], now_s)
        try:
            order = parse_order(data)
        except MalformedPacketError:
            return
        if self._is_applicable(order, radio):
            radio.install_plan(order.share, now_s)

    def _is_applicable(self, order: PlanOrder, radio: RelayNetwork) -> bool:
        parameters, share, held = self._context.radio_parameters, order.share, radio.plan
        if order.timebase_id != radio.clock.timebase_id:
            return False
        assert self._context.membership is not None
        recipient = share.appointment.child if share.appointment else share.root
        return (
            recipient == self._context.membership.short_address
            and max(share.frequency, share.parent_frequency, share.backup_frequency)
            < parameters.frequency_count
            and (held is None or share.effective_s > held.effective_s)
        )

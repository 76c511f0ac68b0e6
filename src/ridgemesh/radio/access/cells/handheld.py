"""Channel access at a handheld that can use cells: which cell it is in, and when it listens elsewhere."""

import math
from typing import Any, NamedTuple

from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.demand import DemandEstimator
from ridgemesh.radio.access.cells.load import get_planner_settings
from ridgemesh.radio.access.cells.selection import CellTable
from ridgemesh.radio.access.cells.slots import SlotClient
from ridgemesh.radio.access.cells.sweep import BroadcastSweep
from ridgemesh.radio.access.cells.switch import (
    SEARCH_INTERVAL_MAX_S,
    SEARCH_INTERVAL_MIN_S,
    AccessMode,
    SwitchingAccess,
)
from ridgemesh.radio.access.cells.timing import GUARD_S, SlotTiming
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.link.queue import EntryState
from ridgemesh.radio.wire.cell_headers import CellAnnouncement, CellHeader, PollHeader
from ridgemesh.radio.wire.frame import Frame

# The cost reductions that justify a change of cell.
_NEW_MESSAGE_HYSTERESIS = 0.33  # The message also serves as its update.
_IDLE_HYSTERESIS = 1.4
_BUSY_HYSTERESIS = 2.1  # A change makes it resend its unproven messages.
_IDLE_PRICE_WEIGHT = 0.4  # A move that needs an update or repeats messages adds to the load.
_STEADY_PRICE_MAX, _HYSTERESIS_PER_PRICE = 2.0, 0.25  # A higher price also varies more.
_CONFIRMED_HYSTERESIS_SHARE = 0.7  # The gain that must remain with the new cell's current price.
_FAILURE_COST = 0.5  # Per consecutive unacknowledged frame, after the first `_FREE_FAILURE_COUNT`.
_FREE_FAILURE_COUNT = 2
_SCAN_SHARE = 0.25  # The share of windows without an own slot that are used for scans.
_WEAK_SCAN_SHARE = 0.9
_WEAK_COST = 0.8  # A link with a higher cost, including missed frames, is weak.
_SCAN_MIN_S = 1.0
_CELL_TIMEOUT_MIN_S, _CELL_TIMEOUT_PERIOD_COUNT = 30.0, 2.2
_LOSS_MISS_COUNT = 4
_ATTACH_MARGIN_DB = 3.0  # Until the search has lasted `_SELECTIVE_SEARCH_S`.
_SELECTIVE_SEARCH_S = 40.0
_UNCOVERED_SEARCH_INTERVAL_S = 180.0  # Without a relay, if it has never heard a cell.
_SWEEP_DELAY_S = 8.0
_CHANGE_DELAY_S = 1.5  # By then, the last frame of the previous plan has arrived.


class _Move(NamedTuple):
    """A change of cell based on a stale price. The first frame of the new cell confirms or reverts it."""

    previous: SlotClient
    gain_min: float
    price_weight: float


class HandheldCellAccess(SwitchingAccess):
    def __init__(self, parts: RadioParts, congestion: CellCongestionControl, now_s: float) -> None:
        super().__init__(parts, congestion, now_s)
        context = parts.context
        self._timing = SlotTiming(context.parameters)
        settings = get_planner_settings(context.parameters)
        self._table = CellTable(settings, context.parameters.frequency_count, context.random)
        self._sweep = BroadcastSweep(parts, self._modem)
        self._client: SlotClient | None = None
        self._move: _Move | None = None
        self._demand = DemandEstimator()
        self._announcements: dict[int, CellAnnouncement] = {}  # By relay, until `_change_due_s`.
        self._scan_end_s = self._timeout_s = math.inf
        self._was_idle = False  # At the last cell frame.

    def _get_sweep_due_s(self) -> float:
        """Without any sign of cells, contention sends a broadcast. In a cell, a slot can go first."""
        if self._mode is AccessMode.CONTENTION and not (self._table.cells or self._sweep.has_started):
            return math.inf
        due_s = self._sweep.get_due_s() + _SWEEP_DELAY_S * (self._mode is AccessMode.CELL)
        return due_s if due_s == math.inf else max(due_s, self._modem.free_s, self._contention_end_s)

    def get_timer(self) -> float:
        due_s = self._get_sweep_due_s()
        return due_s if self._sweep.has_started else min(due_s, super().get_timer())

    def send_due_frame(self, now_s: float) -> bytes | None:
        if now_s >= self._get_sweep_due_s():
            return self._sweep.send_frame(now_s)
        return None if self._sweep.has_started else super().send_due_frame(now_s)

    def _handle_change_timer(self, now_s: float) -> None:
        announcements, self._announcements = self._announcements, {}
        if any(announcement.is_withdrawal for announcement in announcements.values()):
            self._table.cells.clear()
            self._client = None
            self._enter_contention(now_s)
            return
        for relay, announcement in announcements.items():
            self._table.cells[relay].frequency = announcement.frequency
        if self._client and self._mode is AccessMode.CELL:
            self._attach_to_relay(self._client.relay, now_s)
        elif (
            not self._parts.router.has_uplink
            or self._parts.router.parent in announcements
            or len(announcements) > 1
        ):
            # Another relay would need an update, which the next message provides at no cost.
            relay = self._table.select_cell(
                self._parts.router.parent, _IDLE_HYSTERESIS, now_s, _IDLE_PRICE_WEIGHT
            )
            self._attach_to_relay(relay, now_s)

    def _attach_to_relay(self, relay: int, now_s: float) -> None:
        cell, self._move = self._table.cells[relay], None
        if not (self._client and self._client.relay == relay and self._mode is not AccessMode.CONTENTION):
            failure_count = self._client.failure_count // 2 if self._client else 0  # Others may move too.
            self._client = SlotClient(
                self._parts, self._modem, self._timing, relay, cell, failure_count, self._demand
            )
            link = self._parts.link
            link.settle_entries([], link.list_entries(EntryState.SENT), 0, now_s)
        self._enter_cell()
        self._scan_end_s, self._was_idle = math.inf, False
        self._restart_timeout(now_s)
        self._modem.change_frequency(cell.frequency, now_s)

    def _restart_timeout(self, now_s: float) -> None:
        """Restart the cell's timeout, which grows with the load, because a busy cell sends fewer frames."""
        period_s, wait_s = self._congestion.pace
        self._timeout_s = now_s + max(_CELL_TIMEOUT_PERIOD_COUNT * period_s + wait_s / 2, _CELL_TIMEOUT_MIN_S)

    def _get_search_interval_limit_s(self, now_s: float) -> float:
        if parent := self._get_live_parent(now_s):
            return math.inf if parent.has_uplink else SEARCH_INTERVAL_MAX_S
        return SEARCH_INTERVAL_MIN_S if self._table.cells else _UNCOVERED_SEARCH_INTERVAL_S

    def _can_answer(self, neighbor: int) -> bool:
        return self._client is not None and neighbor == self._client.relay

    def _list_likely_frequencies(self, now_s: float) -> list[int]:
        return self._table.list_known_frequencies(now_s)

    def _list_search_frequencies(self, now_s: float) -> list[int]:
        """A lost cell has usually only faded, so a search returns to it often, and waits for a frame."""
        frequencies = super()._list_search_frequencies(now_s)
        if not (self._client and self._mode is AccessMode.CELL):
            return frequencies
        home = self._client.cell.frequency
        others = [frequency for frequency in frequencies if frequency != home]
        return [
            item for index in range(0, len(others), 2) for item in (*others[index : index + 2], home, home)
        ]

    def get_status(self, now_s: float) -> dict[str, Any]:
        status = super().get_status(now_s)
        if self._client and self._mode is AccessMode.CELL:  # The modem may be scanning another frequency.
            status["cell"]["frequency"] = self._client.cell.frequency
        return status

    def _get_cell_timer(self) -> float:
        client = self._client
        assert client is not None
        return min(self._timeout_s, self._scan_end_s, client.slot_s, client.contention_due_s)

    def _handle_cell_timer(self, now_s: float) -> bytes | None:
        client = self._client
        assert client is not None
        if now_s >= client.slot_s:
            return client.send_frame(now_s)
        if now_s >= self._timeout_s:
            client.cell.record_misses(_LOSS_MISS_COUNT, 0, now_s)
            self._start_search(now_s)
        elif now_s >= client.contention_due_s:
            self._request_access(client, now_s)
        else:
            self._end_scan(client, now_s)
        return None

    def _end_scan(self, client: SlotClient, now_s: float) -> None:
        self._scan_end_s = math.inf
        self._modem.change_frequency(client.cell.frequency, now_s)

    def _request_access(self, client: SlotClient, now_s: float) -> None:
        is_new = self._was_idle and self._parts.link.emergency_due_s > now_s
        if not (is_new and self._change_cell(client, _NEW_MESSAGE_HYSTERESIS, now_s)):
            self._was_idle = False
            self._end_scan(client, now_s)
            client.select_slot(max(now_s, self._modem.free_s), now_s)

    def _change_cell(
        self, client: SlotClient, hysteresis: float, now_s: float, price_weight: float = 1.0
    ) -> bool:
        hysteresis += _HYSTERESIS_PER_PRICE * price_weight * max(client.cell.price - _STEADY_PRICE_MAX, 0)
        if not client.is_congested:
            hysteresis -= min(
                _FAILURE_COST * max(client.failure_count - _FREE_FAILURE_COUNT, 0), _BUSY_HYSTERESIS
            )
        if self._table.compute_cost(client.cell, now_s, price_weight) < hysteresis:
            return False
        relay = self._table.select_cell(client.relay, hysteresis, now_s, price_weight)
        if relay != client.relay:
            self._attach_to_relay(relay, now_s)
            self._move = _Move(client, _CONFIRMED_HYSTERESIS_SHARE * hysteresis, price_weight)
        return relay != client.relay

    def _revert_move(self, client: SlotClient, now_s: float) -> bool:
        """Return to the previous cell if that of `client` is not cheaper. No relay knows of the move yet."""
        move, self._move = self._move, None
        if move is None:
            return False
        previous_cost, cost = (
            self._table.compute_cost(item.cell, now_s, move.price_weight) for item in (move.previous, client)
        )
        if is_reverted := previous_cost - cost < move.gain_min:
            self._client = move.previous
            self._attach_to_relay(move.previous.relay, now_s)
        return is_reverted

    def _receive_scheduled_frame(
        self, frame: Frame, data: bytes, margin_db: float | None, now_s: float
    ) -> None:
        header, relay = frame.header, frame.sender
        if not isinstance(header, CellHeader | PollHeader | CellAnnouncement):
            return
        if header.frequency >= self._parts.context.parameters.frequency_count:
            return
        assert frame.advertisement is not None
        cell = self._table.record_frame(relay, header, margin_db, now_s)
        cell.has_uplink = frame.advertisement.has_uplink
        if isinstance(header, CellAnnouncement):
            self._announcements[relay] = header
            self._change_due_s = min(self._change_due_s, now_s + header.delay_s + _CHANGE_DELAY_S)
            return
        if self._mode is AccessMode.CONTENTION:
            router = self._parts.router
            if router.parent == relay or (cell.has_uplink and not router.has_uplink):
                self._attach_to_relay(relay, now_s)
        elif self._mode is not AccessMode.CELL:
            is_selective = now_s < self._search_start_s + _SELECTIVE_SEARCH_S
            if not is_selective or (cell.has_uplink and cell.margin_db >= _ATTACH_MARGIN_DB):
                self._attach_to_relay(relay, now_s)
        if self._client and self._client.relay == relay and self._mode is AccessMode.CELL:
            self._restart_timeout(now_s)
            if isinstance(header, CellHeader) and not self._revert_move(self._client, now_s):
                self._receive_cell_frame(self._client, frame, header, data, now_s)

    def _receive_cell_frame(
        self, client: SlotClient, frame: Frame, header: CellHeader, data: bytes, now_s: float
    ) -> None:
        parts = self._parts
        parts.router.set_preferred_parent(client.relay, now_s)
        self._congestion.pace = header.pace
        client.wait_max_s = self._congestion.compute_wait_max_s()
        if frame.hops:
            parts.forwarder.receive_hops(frame, data, now_s)
        client.receive_cell_frame(frame, header, len(data), now_s)
        if client.is_cell_overloaded:  # The outbox then paces its backlog, and creates fewer bundles.
            self._congestion.record_overload(now_s)
        elif header.pace.wait_s:
            self._congestion.record_traffic(now_s)
        is_idle = self._was_idle = not parts.link.queue.used_bytes
        self._end_scan(client, now_s)
        if client.slot_s < math.inf:
            return
        is_busy = client.awaits_grant or (not is_idle and parts.link.list_entries(EntryState.ACCEPTED))
        price_weight = _IDLE_PRICE_WEIGHT if is_idle or is_busy else 1.0
        if self._change_cell(client, _BUSY_HYSTERESIS if is_busy else _IDLE_HYSTERESIS, now_s, price_weight):
            return
        if now_s >= client.contention_due_s:
            client.select_slot(max(now_s, self._modem.free_s), now_s)
        end_s = min(client.window.end_s, client.slot_s) - self._timing.retune_s - GUARD_S
        if end_s - now_s >= _SCAN_MIN_S:
            link_cost = self._table.compute_cost(client.cell, now_s) - client.cell.price
            is_weak = link_cost > _WEAK_COST or client.failure_count > 1
            if parts.context.random.random() < (_WEAK_SCAN_SHARE if is_weak else _SCAN_SHARE):
                self._modem.change_frequency(self._table.draw_scan_frequency(client.relay, now_s), now_s)
                self._scan_end_s = end_s

"""Channel access at a handheld that can use cells: which cell it is in, and when it listens elsewhere."""

import math

from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.load import get_planner_settings
from ridgemesh.radio.access.cells.selection import CellTable
from ridgemesh.radio.access.cells.slots import SlotClient
from ridgemesh.radio.access.cells.switch import SwitchingAccess
from ridgemesh.radio.access.cells.timing import GUARD_S, SlotTiming
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.link.queue import EntryState
from ridgemesh.radio.wire.cell_headers import CellAnnouncement, CellHeader, PollHeader
from ridgemesh.radio.wire.frame import Frame

# A handheld changes its cell for these gains in cost. A new message also serves as its update.
_NEW_MESSAGE_HYSTERESIS = 0.33
_IDLE_HYSTERESIS = 1.4
_BUSY_HYSTERESIS = 2.1  # It sends its unproven messages again.
_SCAN_SHARE = 0.25  # Of the windows in which it has no slot.
_WEAK_SCAN_SHARE = 0.9
_WEAK_MARGIN_DB = 9.0
_SCAN_MIN_S = 1.0
_CELL_TIMEOUT_S = 45.0  # Three of the longest periods.
_LOSS_MISS_COUNT = 4
_DWELL_S = 8.0
_ATTACH_MARGIN_DB = 3.0  # Until the search has lasted `_SELECTIVE_SEARCH_S`.
_SELECTIVE_SEARCH_S = 40.0
_SEARCH_INTERVAL_S = 40.0, 60.0  # In contention, without an uplink.


class HandheldCellAccess(SwitchingAccess):
    """It is in contention on frequency 0, in a cell, or searching all frequencies for one."""

    def __init__(self, parts: RadioParts, congestion: CellCongestionControl, now_s: float) -> None:
        super().__init__(parts, congestion, now_s)
        context = parts.context
        self._timing = SlotTiming(context.parameters)
        self._table = CellTable(
            get_planner_settings(context.parameters), context.parameters.frequency_count, context.random
        )
        self._client: SlotClient | None = None
        self._search_frequencies: list[int] = []
        self._search_start_s = self._scan_end_s = self._announced_s = math.inf
        self._timeout_s = math.inf  # Of the cell, or of one frequency of a search.
        self._was_idle = False  # At the last cell frame.
        self._switch_due_s = now_s + context.draw_delay_s(*_SEARCH_INTERVAL_S)

    def _switch_mode(self, now_s: float) -> None:
        is_announced, self._announced_s = now_s >= self._announced_s, math.inf
        if is_announced and (relay := self._table.select_cell(0, 0, now_s)):
            self._attach(relay, now_s)
        elif self._parts.router.has_uplink:
            self._switch_due_s = now_s + self._parts.context.draw_delay_s(*_SEARCH_INTERVAL_S)
        else:
            self._start_search(now_s)

    def _attach(self, relay: int, now_s: float) -> None:
        cell = self._table.cells[relay]
        self._enter_cells(now_s)
        self._search_frequencies, self._search_start_s, self._scan_end_s = [], math.inf, math.inf
        self._timeout_s, self._was_idle = now_s + _CELL_TIMEOUT_S, False
        self._modem.change_frequency(cell.frequency, now_s)
        if not (self._client and self._client.relay == relay):
            self._client = SlotClient(self._parts, self._modem, self._timing, relay, cell)
            link = self._parts.link
            link.settle_entries([], link.list_entries(EntryState.SENT), 0, now_s)

    def _start_search(self, now_s: float) -> None:
        self._enter_cells(now_s)
        if self._client:
            self._client.cell.record_misses(_LOSS_MISS_COUNT, 0, now_s)
        self._search_frequencies = self._table.list_search_frequencies(now_s)
        self._search_start_s, self._timeout_s, self._scan_end_s = now_s, now_s, math.inf

    def _continue_search(self, now_s: float) -> None:
        if self._search_frequencies:
            self._modem.change_frequency(self._search_frequencies.pop(0), now_s)
            self._timeout_s = now_s + _DWELL_S
            return
        self._client, self._search_start_s = None, math.inf
        self._leave_cells(now_s)
        self._switch_due_s = now_s + self._parts.context.draw_delay_s(*_SEARCH_INTERVAL_S)

    def _get_cell_timer(self) -> float:
        client = self._client
        if client is None or self._search_start_s < math.inf:
            return self._timeout_s
        return min(self._timeout_s, self._scan_end_s, client.slot_s, client.contention_due_s)

    def _handle_cell_timer(self, now_s: float) -> bytes | None:
        client = self._client
        if client is None or self._search_start_s < math.inf:
            self._continue_search(now_s)
        elif now_s >= client.slot_s:
            return client.send_frame(now_s)
        elif now_s >= self._timeout_s:
            self._start_search(now_s)
        else:
            self._scan_end_s = math.inf
            has_packet = now_s >= client.contention_due_s
            is_new = has_packet and self._was_idle and self._parts.link.emergency_due_s > now_s
            if is_new and self._change_cell(client, _NEW_MESSAGE_HYSTERESIS, now_s):
                return None
            self._modem.change_frequency(client.cell.frequency, now_s)
            if has_packet:
                self._was_idle = False
                client.select_slot(max(now_s, self._modem.free_s), now_s)
        return None

    def _change_cell(self, client: SlotClient, hysteresis: float, now_s: float) -> bool:
        if self._table.compute_cost(client.cell, now_s) < hysteresis:
            return False
        relay = self._table.select_cell(client.relay, hysteresis, now_s)
        if relay != client.relay:
            self._attach(relay, now_s)
        return relay != client.relay

    def _receive_scheduled_frame(
        self, frame: Frame, data: bytes, margin_db: float | None, now_s: float
    ) -> None:
        header, relay = frame.header, frame.sender
        if not isinstance(header, CellHeader | PollHeader | CellAnnouncement):
            return
        if header.frequency >= self._parts.context.parameters.frequency_count:
            return
        assert frame.advertisement is not None
        is_poll = isinstance(header, PollHeader)
        cell = self._table.record_frame(relay, header.frequency, header.price, is_poll, margin_db, now_s)
        cell.has_uplink = frame.advertisement.has_uplink
        if isinstance(header, CellAnnouncement):
            self._announced_s = min(self._announced_s, now_s + header.delay_s)
            self._switch_due_s = self._announced_s
            return
        if self._search_start_s < math.inf:
            is_selective = now_s < self._search_start_s + _SELECTIVE_SEARCH_S
            if not is_selective or (cell.has_uplink and cell.margin_db >= _ATTACH_MARGIN_DB):
                self._attach(relay, now_s)
        elif not self.is_in_cell and (
            self._parts.router.parent == relay or not self._parts.router.has_uplink
        ):
            self._attach(relay, now_s)
        if self._client and self._client.relay == relay and self._search_start_s == math.inf:
            self._timeout_s = now_s + _CELL_TIMEOUT_S
            if isinstance(header, CellHeader):
                self._receive_cell_frame(self._client, frame, header, data, now_s)

    def _receive_cell_frame(
        self, client: SlotClient, frame: Frame, header: CellHeader, data: bytes, now_s: float
    ) -> None:
        parts = self._parts
        parts.router.set_preferred_parent(client.relay, now_s)
        if frame.hops:
            parts.forwarder.receive_hops(frame, data, now_s)
        client.receive_cell_frame(frame, header, len(data), now_s)
        self._was_idle = not parts.link.queue.used_bytes
        self._scan_end_s = math.inf
        self._modem.change_frequency(client.cell.frequency, now_s)
        if client.slot_s < math.inf:
            return
        if self._change_cell(client, _IDLE_HYSTERESIS if self._was_idle else _BUSY_HYSTERESIS, now_s):
            return
        end_s = client.window.end_s - self._timing.retune_s - GUARD_S
        scan_share = _WEAK_SCAN_SHARE if client.cell.margin_db < _WEAK_MARGIN_DB else _SCAN_SHARE
        if (
            client.contention_due_s > now_s
            and end_s - now_s >= _SCAN_MIN_S
            and parts.context.random.random() < scan_share
        ):
            self._modem.change_frequency(self._table.draw_scan_frequency(client.relay, now_s), now_s)
            self._scan_end_s = end_s

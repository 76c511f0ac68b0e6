"""Channel access at a handheld that can use cells, with its visits to the side frequency."""

import math

from ridgemesh.core.radio_packet import NEARBY_ADDRESS
from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.handheld import HandheldCellAccess
from ridgemesh.radio.access.cells.side_channel import (
    PEER_FRAME_BYTES,
    SEARCH_PRIORITY_S,
    VISITOR_FRAME_BYTES,
    SideChannel,
)
from ridgemesh.radio.access.cells.sweep import BroadcastSweep
from ridgemesh.radio.access.cells.switch import AccessMode
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.link.queue import EntryState
from ridgemesh.radio.wire.cell_headers import ResponseHeader
from ridgemesh.radio.wire.frame import Frame

# Persistence separates handhelds that wait for the same frame to end. The one with a cell has priority.
_CELL_PERSISTENCE, _PERSISTENCE = 255, 39
_EXPEDITED_CONTENTION_S, _EXPEDITED_EMERGENCY_S = 8.0, 120.0
_EXPEDITED_DWELL_S = 5.5  # It contains a whole cell frame or poll of most relays.


class VisitingCellAccess(HandheldCellAccess):
    def __init__(self, parts: RadioParts, congestion: CellCongestionControl, now_s: float) -> None:
        super().__init__(parts, congestion, now_s)
        self.side = SideChannel(parts.context, self._table)
        self._peer_sweep = BroadcastSweep(parts, self._modem, is_for_custody=True)
        self._cell_frame_s = self._sweep_start_s = -math.inf
        self._search_step_count = 0
        self._is_listening = False  # Waiting for replies to a frame of the current visit.
        self.expedited_until_s = -math.inf  # Until then, searches have no pause if any cell is known.
        self._is_delegating = False  # The base class repeats its steps until `get_timer` is in the future.

    @property
    def is_in_cell(self) -> bool:
        return self._mode is AccessMode.CELL

    @property
    def cell_frequency(self) -> int | None:
        return self._client.cell.frequency if self._client and self.is_in_cell else None

    def prepare_peer_packet(self, frequency: int | None, awaits_answer: bool, now_s: float) -> None:
        """Call this before a custody packet for `NEARBY_ADDRESS` is queued."""
        self.side.record_packet(frequency, awaits_answer, self._peer_sweep.get_due_s() == math.inf, now_s)

    def receive_bytes(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        frame = super().receive_bytes(data, margin_db, now_s)
        if frame and frame.is_for_nearby and self.side.is_visiting:
            self._is_listening = True
            self.side.extend_visit(self.is_in_cell, now_s)
        elif frame and self._client and frame.sender == self._client.relay:
            self._cell_frame_s = now_s
        return frame

    @property
    def _shares_frequency(self) -> bool:
        """Whether the route is on frequency 0, where contention also sends the custody packets."""
        return self._mode is AccessMode.CONTENTION and self._parts.router.has_uplink

    @property
    def _must_return(self) -> bool:
        has_found_relay = self._mode is AccessMode.SOLICITATION
        return self._shares_frequency or has_found_relay or self._sweep.get_due_s() < math.inf  # An SOS.

    def _get_side_due_s(self) -> float:
        side, packet_due_s = self.side, self._peer_sweep.get_due_s()
        if self._peer_sweep.has_started and not side.is_visiting:  # A sweep blocks all other access.
            due_s = -math.inf
        elif side.is_visiting:
            if self._is_listening and self.is_in_cell:  # One frame then answers all that it has received.
                packet_due_s = math.inf
            due_s = -math.inf if self._must_return else min(packet_due_s, side.end_s)
        elif self._sweep.get_due_s() < math.inf or (self._shares_frequency and side.target_frequency == 0):
            return math.inf
        elif self._shares_frequency:
            due_s = packet_due_s
        elif self._client and self.is_in_cell:
            if packet_due_s == math.inf or self._client.slot_s < math.inf:
                return math.inf
            is_sending = self._is_sending()
            due_s = side.get_start_in_cell_s(self._cell_frame_s, self._client.window.end_s, is_sending)
            if not is_sending and self._parts.link.emergency_due_s < math.inf:  # It waits for no window.
                due_s = min(due_s, side.earliest_start_s)
        else:
            due_s = (
                math.inf
                if self._mode is AccessMode.SOLICITATION
                else side.get_start_s(packet_due_s < math.inf)
            )
            if due_s < math.inf and self._parts.link.emergency_due_s == math.inf:
                due_s = max(due_s, self._parts.transceiver.relay_frame_s + SEARCH_PRIORITY_S)
        return due_s if due_s == math.inf else max(due_s, self._modem.free_s, self._contention_end_s)

    def _is_expedited(self, now_s: float) -> bool:
        """One frame of a visiting relay gives a route, and ends custody's requests, but is no cell."""
        has_emergency = self._parts.link.emergency_due_s < math.inf
        return now_s < self.expedited_until_s + _EXPEDITED_EMERGENCY_S * has_emergency and bool(
            self._table.cells
        )

    def _list_likely_frequencies(self, now_s: float) -> list[int]:
        """A carrier often returns to where it last had a cell, however long ago that was."""
        frequencies = super()._list_likely_frequencies(now_s)
        if frequencies or not self._is_expedited(now_s):
            return frequencies
        cells = sorted(
            self._table.cells.values(), key=lambda cell: self._table.compute_cost(cell, cell.heard_s)
        )
        return [cell.frequency for cell in cells]

    def _receive_scheduled_frame(
        self, frame: Frame, data: bytes, margin_db: float | None, now_s: float
    ) -> None:
        """A relay that answers a poll has its cell on another frequency, which the search tries next."""
        super()._receive_scheduled_frame(frame, data, margin_db, now_s)
        cell = self._table.cells.get(frame.sender) if isinstance(frame.header, ResponseHeader) else None
        if cell and self._mode is AccessMode.SEARCH and self._is_expedited(now_s):
            self._search_frequencies = bytes([cell.frequency]) + self._search_frequencies.lstrip(
                bytes([cell.frequency])
            )

    def _schedule_search(self, now_s: float) -> None:
        super()._schedule_search(now_s)
        if self._is_expedited(now_s):
            self._search_due_s = now_s + _EXPEDITED_CONTENTION_S

    def _continue_search(self, now_s: float) -> None:
        super()._continue_search(now_s)
        if self._mode is AccessMode.SEARCH and self._is_expedited(now_s):
            self._search_due_s = now_s + _EXPEDITED_DWELL_S

    def _get_search_interval_limit_s(self, now_s: float) -> float:
        is_expedited = self._is_expedited(now_s) and not self._get_live_parent(now_s)
        return 0.0 if is_expedited else super()._get_search_interval_limit_s(now_s)

    def _is_sending(self) -> bool:
        entries = self._parts.link.queue.list_entries()
        return any(
            entry.state <= EntryState.SENT and entry.destination != NEARBY_ADDRESS for entry in entries
        )

    def get_timer(self) -> float:
        if self._is_delegating:
            return super().get_timer()
        due_s = self._get_side_due_s()
        return (
            due_s
            if self.side.is_visiting or self._peer_sweep.has_started
            else min(due_s, super().get_timer())
        )

    def send_due_frame(self, now_s: float) -> bytes | None:
        side, sweep = self.side, self._peer_sweep
        if now_s < self._get_side_due_s():
            return None if side.is_visiting or sweep.has_started else self._send_base_frame(now_s)
        has_turn = self.is_in_cell and sweep.get_due_s() <= now_s and side.allows_frame(now_s)
        is_over = self._must_return or (now_s >= side.end_s and not has_turn)
        if side.is_visiting and not sweep.has_started and is_over:
            self._end_visit(now_s)
        elif not (side.is_visiting or self._shares_frequency):
            side.start_visit(self._modem.frequency, self.is_in_cell, now_s)
            self._is_listening = False
            if self._client:
                self._client.was_absent = True
            self._modem.change_frequency(side.get_frequency(self.is_in_cell, now_s), now_s)
        elif sweep.get_due_s() <= now_s:
            return self._send_side_frame(now_s)
        return None

    def _send_base_frame(self, now_s: float) -> bytes | None:
        """A broadcast on every frequency takes longer than a search step, so the search pauses for it."""
        was_sweeping, self._is_delegating = self._sweep.has_started, True
        data = super().send_due_frame(now_s)
        self._is_delegating = False
        if self._sweep.has_started and not was_sweeping:
            self._sweep_start_s = now_s
        elif was_sweeping and not self._sweep.has_started and self._mode is not AccessMode.CONTENTION:
            self._search_due_s += now_s - self._sweep_start_s
        return data

    def _send_side_frame(self, now_s: float) -> bytes | None:
        side, sweep = self.side, self._peer_sweep
        if not self.is_in_cell:
            return sweep.send_frame(now_s, side.target_frequency, _PERSISTENCE, PEER_FRAME_BYTES)
        data = sweep.send_frame(now_s, side.target_frequency, _CELL_PERSISTENCE, VISITOR_FRAME_BYTES)
        self._is_listening, side.end_s = side.awaits_answer and not sweep.has_started, now_s
        return data

    def _handle_frame_end(self, now_s: float) -> None:
        if self.side.is_visiting and (self._is_listening or not self.is_in_cell):
            self.side.extend_visit(self.is_in_cell, now_s)

    def _end_visit(self, now_s: float) -> None:
        side = self.side
        side.end_visit(now_s)
        self._timeout_s += now_s - side.start_s
        if self._mode is AccessMode.SOLICITATION:  # The side frequency has a cell.
            return
        if self.is_in_cell or self._shares_frequency or side.upstream_cell_frequency is None:
            self._search_due_s += (now_s - side.start_s) * (self._mode is AccessMode.SEARCH)
            frequency = side.return_frequency if self.cell_frequency is None else self.cell_frequency
            self._modem.change_frequency(0 if self._mode is AccessMode.CONTENTION else frequency, now_s)
        else:
            self._take_search_step(side.upstream_cell_frequency, now_s)

    def _take_search_step(self, upstream_cell_frequency: int, now_s: float) -> None:
        """A neighbor's cell is the likeliest to be in range, so every second step listens to that."""
        self._search_step_count += 1
        if self._search_step_count % 2:
            self._search_frequencies = bytes([upstream_cell_frequency]) + self._search_frequencies
        if self._search_frequencies:
            self._continue_search(now_s)
        else:
            self._start_search(now_s)

    def _attach_to_relay(self, relay: int, now_s: float) -> None:
        self.side.end_visit(now_s)
        super()._attach_to_relay(relay, now_s)

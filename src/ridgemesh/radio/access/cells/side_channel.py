"""A handheld's exchanges with other handhelds, in a district with several frequencies.

A cell's frequency is too busy to receive a handheld that cannot sense it. So the exchanges use a *side
frequency* on which the handheld with the route hears no cell. That one *visits* it between its cell's frames,
and starts each visit with a packet. Those without a route stay there, except for one step of their search.
"""

import math

from ridgemesh.radio.access.cells.selection import CellTable
from ridgemesh.radio.context import RadioContext

# For this long after a relay's frame, a handheld without a cell only searches, which it can do twice.
SEARCH_PRIORITY_S = 240.0

_ANSWER_WAIT_S, _PROBE_WAIT_S = 3.5, 7.0  # A visit lasts this long after its last frame.
_CELL_VISIT_MAX_S, _CELL_STAY_MIN_S, _WINDOW_TIMEOUT_S = 16.0, 4.0, 12.0
_WINDOW_REST_MIN_S = 2.5  # A visit starts in a window with this much left, so that it misses few cell frames.
_SENDING_TIMEOUT_S = 25.0
_VISIT_MAX_S, _SEARCH_STEP_S = 70.0, 8.0  # Without a route.
_CHOICE_LIFETIME_S = 900.0  # After the last visit. Until then, other handhelds may be waiting there.


class SideChannel:
    """During a visit, the handheld's other access is suspended."""

    def __init__(self, context: RadioContext, table: CellTable) -> None:
        self.target_frequency: int | None = None  # Of the queued packet. None stands for all.
        self.upstream_frequency: int | None = None
        self.upstream_cell_frequency: int | None = None
        self.queued_s = self.start_s = self.end_s = self.ended_s = -math.inf
        self.is_visiting = False
        self.return_frequency = 0
        self._context = context
        self._table = table
        self._chosen_frequency, self._choice_expiry_s = 0, -math.inf

    def get_frequency(self, is_in_cell: bool, now_s: float) -> int:
        """Return where this handheld listens for other handhelds."""
        if not is_in_cell:
            return self.upstream_frequency or 0
        if now_s > self._choice_expiry_s:
            count = self._context.parameters.frequency_count
            self._chosen_frequency = min(range(count), key=self._rank_frequency)
        self._choice_expiry_s = now_s + _CHOICE_LIFETIME_S
        return self._chosen_frequency

    def _rank_frequency(self, frequency: int) -> tuple[int, bool, int]:
        """Joins use frequency 0. The address spreads the choices of neighboring handhelds."""
        cell_count = sum(cell.frequency == frequency for cell in self._table.cells.values())
        offset = (frequency - self._context.own_address) % self._context.parameters.frequency_count
        return cell_count, frequency == 0, offset

    def get_start_in_cell_s(self, cell_frame_s: float, window_end_s: float, is_sending: bool) -> float:
        """Return when a visit for the queued packet may start, given the cell's latest window.

        A handheld that `is_sending` in its cell would miss its grant or its acknowledgement.
        """
        allowed_s = max(self.ended_s + _CELL_STAY_MIN_S, self.queued_s)
        if is_sending:
            return allowed_s + _SENDING_TIMEOUT_S
        start_s = max(allowed_s, cell_frame_s)
        return start_s if start_s + _WINDOW_REST_MIN_S <= window_end_s else allowed_s + _WINDOW_TIMEOUT_S

    def get_start_s(self, has_packet: bool) -> float:
        """Return when the next visit of a handheld without a cell may start. No traffic stops its search."""
        if has_packet and self.ended_s < self.start_s + _VISIT_MAX_S:
            return -math.inf
        if has_packet:
            return self.ended_s + _SEARCH_STEP_S
        return math.inf if self.upstream_frequency is None else self.ended_s + _SEARCH_STEP_S

    def start_visit(self, return_frequency: int, is_in_cell: bool, now_s: float) -> None:
        self.is_visiting, self.start_s, self.end_s = True, now_s, now_s
        self.return_frequency = return_frequency
        self.extend_visit(is_in_cell, now_s)

    def extend_visit(self, is_in_cell: bool, now_s: float) -> None:
        """Note that a frame of an exchange has been sent or received."""
        limit_s = self.start_s + (_CELL_VISIT_MAX_S if is_in_cell else _VISIT_MAX_S)
        wait_s = (
            _ANSWER_WAIT_S if is_in_cell else _PROBE_WAIT_S if self.upstream_frequency is None else math.inf
        )
        self.end_s = max(self.end_s, min(now_s + wait_s, limit_s))

    def end_visit(self, now_s: float) -> None:
        if self.is_visiting:
            self.is_visiting, self.ended_s = False, now_s

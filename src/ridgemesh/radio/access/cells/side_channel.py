"""A handheld's exchanges with other handhelds, in a district with several frequencies.

A cell's frequency is too busy to receive a handheld that cannot sense it. So the exchanges use a *side
frequency* on which the handheld with the route hears no cell. That one *visits* it between its cell's frames.
It sends one frame, listens until the others have been silent for a time, and answers them all in one frame.
Those without a route stay there, except for one step of their search.
"""

import math

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.cells.selection import CellTable
from ridgemesh.radio.context import RadioContext

# For this long after a relay's frame, which fits two searches, a handheld without a cell only searches.
SEARCH_PRIORITY_S = 240.0

# The packets in one frame. A visitor learns of a frame only at its end, so it must wait for the longest.
VISITOR_FRAME_BYTES, PEER_FRAME_BYTES = 420, 160

_ACCESS_DELAY_S = 0.35  # The latency of a reply, including its frame header.
_PROBE_BYTES, _PROBE_GAP_S = 28, 0.1
_OFFER_WAIT_S = 5.0  # A visit without an upstream lasts this and a probe's duration after its last frame.
_CELL_VISIT_MAX_S, _LAST_REQUEST_S = (
    16.0,
    9.0,
)  # From the visit's start. After the second, it sends only receipts.
_CELL_STAY_MIN_S = 3.0
_WINDOW_REST_MIN_S = 2.3  # A visit without an answer then misses no cell frame.
_WINDOW_TIMEOUT_S, _SENDING_TIMEOUT_S = 6.0, 16.0  # The maximum waits for such a window.
_VISIT_MAX_S, _SEARCH_STEP_S = 70.0, 8.0  # Without a route.
_CHOICE_LIFETIME_S = 900.0  # After the last visit. Until then, other handhelds may be waiting there.


def compute_probe_duration_s(parameters: RadioParameters) -> float:
    """Return how long a probe on every frequency takes. Its sender listens only afterward."""
    return parameters.frequency_count * (parameters.get_airtime_s(_PROBE_BYTES) + _PROBE_GAP_S)


class SideChannel:
    """During a visit, the handheld's other access is suspended."""

    def __init__(self, context: RadioContext, table: CellTable) -> None:
        self.target_frequency: int | None = None  # For the queued packet. None means all frequencies.
        self.upstream_frequency: int | None = None
        self.upstream_cell_frequency: int | None = None
        self.queued_s = -math.inf  # The enqueue time of the oldest packet.
        self.awaits_answer = False  # Whether any queued packet expects a reply.
        self.start_s = self.end_s = self.ended_s = -math.inf
        self.is_visiting = False
        self.return_frequency = 0
        self._context = context
        self._table = table
        parameters = context.parameters
        self._probe_wait_s = compute_probe_duration_s(parameters) + _OFFER_WAIT_S
        self._answer_wait_s = parameters.latency_s + parameters.jitter_s + _ACCESS_DELAY_S
        self._answer_wait_s += parameters.get_airtime_s(PEER_FRAME_BYTES)
        self._chosen_frequency, self._choice_expiry_s = 0, -math.inf

    def record_packet(self, frequency: int | None, awaits_answer: bool, is_first: bool, now_s: float) -> None:
        """Unless the packet `is_first` in the queue, the others must have the same target `frequency`."""
        if is_first:
            self.queued_s, self.awaits_answer = now_s, False
        self.target_frequency = frequency
        self.awaits_answer |= awaits_answer

    def get_frequency(self, is_in_cell: bool, now_s: float) -> int:
        """Return the frequency on which this handheld listens for other handhelds."""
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

    @property
    def earliest_start_s(self) -> float:
        """The earliest time at which a handheld in a cell may start a visit."""
        return max(self.ended_s + _CELL_STAY_MIN_S, self.queued_s)

    def get_start_in_cell_s(self, cell_frame_s: float, window_end_s: float, is_sending: bool) -> float:
        """Return when a visit for the queued packet may start, given the cell's latest window.

        A handheld that `is_sending` in its cell waits longer, because it could miss a grant.
        """
        start_s = max(self.earliest_start_s, cell_frame_s)
        if start_s + _WINDOW_REST_MIN_S <= window_end_s:
            return start_s
        return self.earliest_start_s + (_SENDING_TIMEOUT_S if is_sending else _WINDOW_TIMEOUT_S)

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
        """Extend the visit after a frame of an exchange has been sent or received."""
        limit_s = self.start_s + (_CELL_VISIT_MAX_S if is_in_cell else _VISIT_MAX_S)
        wait_s = self._probe_wait_s if self.upstream_frequency is None else math.inf
        self.end_s = max(self.end_s, min(now_s + (self._answer_wait_s if is_in_cell else wait_s), limit_s))

    def allows_frame(self, now_s: float) -> bool:
        """Return whether a visit from a cell has time for the queued packets and their answers."""
        return now_s < self.start_s + _LAST_REQUEST_S or not self.awaits_answer

    def end_visit(self, now_s: float) -> None:
        if self.is_visiting:
            self.is_visiting, self.ended_s = False, now_s

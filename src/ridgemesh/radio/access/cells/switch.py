"""The changes between contention, cells and the search for a cell, common to handhelds and relays."""

import math
from abc import ABC, abstractmethod
from contextlib import suppress
from enum import Enum
from typing import Any

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.modem import TunedModem
from ridgemesh.radio.access.contention import ContentionAccess
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.link.estimator import Neighbor
from ridgemesh.radio.wire.cell_headers import CellHeader, PollHeader, ResponseHeader
from ridgemesh.radio.wire.frame import (
    Frame,
    get_standalone_sender,
    is_scheduled_frame,
    is_update_frame,
    parse_frame,
)

FREQUENCY_COUNT_MIN = 3

_MTU_BYTES_MIN = 200  # A cell frame with a beacon and all its feedback.
_TIME_SCALE_MAX = 1.5  # Windows and periods do not stretch on a slower radio.
_CONTENTION_FRAME_TIMEOUT_S = 20.0
_DWELL_S = 8.0  # On each frequency of a search.
_SOLICITATION_TIMEOUT_S = 45.0
_SOLICITATION_COUNT = 4
_SOLICITATION_MARGIN_DB = 4.0  # At the start of a search.
_UPDATE_TIMEOUT_S = 900.0
# The interval between searches grows, because a district without cells needs all nodes on frequency 0.
SEARCH_INTERVAL_MIN_S = 45.0
SEARCH_INTERVAL_MAX_S = 1200.0
_SEARCH_INTERVAL_GROWTH = 4
_SILENT_INTERVAL_COUNT = 2.2  # Of the intervals that a parent in contention advertises.
_MISS_COUNT_MAX = 4
_FIRST_SEARCH_DELAY_S = 12.0, 16.0  # After a boot, if nobody contends on frequency 0.
_JOIN_S = 180.0  # After its boot, a node that hears a relay on frequency 0 waits this long for a route.


def supports_cells(parameters: RadioParameters) -> bool:
    """With fewer frequencies, or under a duty cycle, cells carry less than contention does."""
    return (
        parameters.frequency_count >= FREQUENCY_COUNT_MIN
        and parameters.can_retune
        and parameters.duty_cycle_percent == 100
        and parameters.mtu_bytes >= _MTU_BYTES_MIN
        and compute_time_scale(parameters) <= _TIME_SCALE_MAX
    )


def order_frequencies(likely_frequencies: list[int], all_frequencies: list[int]) -> list[int]:
    """Return a search order that starts with `likely_frequencies`, and returns to their first two often."""
    likely = list(dict.fromkeys(likely_frequencies))
    frequencies = likely.copy()
    for index, frequency in enumerate(other for other in all_frequencies if other not in likely):
        frequencies.append(frequency)
        if likely and index % 2:
            frequencies.append(likely[index // 2 % min(len(likely), 2)])
    return frequencies + likely[:1]


class AccessMode(Enum):
    CONTENTION = "contention"  # On frequency 0.
    CELL = "cell"
    SEARCH = "search"  # The node listens on each frequency in turn.
    SOLICITATION = "solicitation"  # The node requests the mesh time from a cell that it has found.


_CONTENDING_MODES = AccessMode.CONTENTION, AccessMode.SOLICITATION


class SwitchingAccess(ABC):
    """Implements `ChannelAccess`. A node without an uplink searches from time to time.

    A subclass sets `_change_due_s` for a change that a plan or an announcement has scheduled.
    """

    def __init__(self, parts: RadioParts, congestion: CellCongestionControl, now_s: float) -> None:
        self._parts, self._congestion = parts, congestion
        self._modem = TunedModem(parts.port, parts.context.parameters)
        self._contention = ContentionAccess(parts._replace(port=self._modem), congestion, now_s)
        self._mode = AccessMode.CONTENTION
        self._change_due_s = self._search_start_s = self._search_due_s = math.inf
        self._contention_end_s = -math.inf  # Until then, a frame of contention may be in the modem.
        self._search_frequencies = b""
        self._search_interval_s, self._search_end_s = 0.0, now_s
        self._contention_start_s = now_s  # Frames from before then may have come from a cell.
        self._join_end_s = now_s + _JOIN_S
        self._has_heard_contention = False
        self._search_due_s = now_s + parts.context.draw_delay_s(*_FIRST_SEARCH_DELAY_S)

    def _set_mode(self, mode: AccessMode) -> None:
        self._mode, self._congestion.is_in_cell = mode, mode not in _CONTENDING_MODES

    def _enter_cell(self) -> None:
        self._set_mode(AccessMode.CELL)
        self._search_due_s, self._search_interval_s = math.inf, 0.0

    def _enter_contention(self, now_s: float) -> None:
        if self._mode is AccessMode.CELL:
            self._contention_start_s = now_s
        self._set_mode(AccessMode.CONTENTION)
        self._modem.change_frequency(0, now_s)
        self._parts.router.set_preferred_parent(0, now_s)
        self._parts.link.update_timers(now_s)
        self._schedule_search(now_s)

    def _schedule_search(self, now_s: float) -> None:
        delay_s = self._parts.context.draw_delay_s(SEARCH_INTERVAL_MIN_S, 1.3 * SEARCH_INTERVAL_MIN_S)
        self._search_due_s = now_s + delay_s

    def _start_search(self, now_s: float) -> None:
        if self._mode is AccessMode.CELL:
            self._contention_start_s = now_s + _DWELL_S
        self._search_frequencies, self._search_start_s = bytes(self._list_search_frequencies(now_s)), now_s
        self._continue_search(now_s)

    def _list_search_frequencies(self, now_s: float) -> list[int]:
        context = self._parts.context
        count = context.parameters.frequency_count
        return order_frequencies(
            self._list_likely_frequencies(now_s), context.random.sample(range(count), count)
        )

    def _continue_search(self, now_s: float) -> None:
        if self._search_frequencies:
            self._set_mode(AccessMode.SEARCH)
            self._modem.change_frequency(self._search_frequencies[0], now_s)
            self._search_frequencies, self._search_due_s = self._search_frequencies[1:], now_s + _DWELL_S
        else:
            self._enter_contention(now_s)
            interval_s = max(_SEARCH_INTERVAL_GROWTH * self._search_interval_s, SEARCH_INTERVAL_MIN_S)
            self._search_interval_s, self._search_end_s = min(interval_s, SEARCH_INTERVAL_MAX_S), now_s

    def _handle_search_timer(self, now_s: float) -> None:
        if self._mode is not AccessMode.CONTENTION:
            self._continue_search(now_s)
        elif self._awaits_route(now_s):
            self._schedule_search(now_s)
        elif (limit_s := self._get_search_interval_limit_s(now_s)) < math.inf and (
            now_s >= self._search_end_s + min(self._search_interval_s, limit_s)
        ):
            self._start_search(now_s)
        else:
            self._schedule_search(now_s)

    def _awaits_route(self, now_s: float) -> bool:
        """Return whether to stay in contention.

        Only in a new district will neighbors without an uplink get one.
        """
        neighbors = self._parts.router.neighbors
        if now_s >= self._join_end_s or not len(neighbors):
            return False
        is_district_new = self._parts.context.clock.get_mesh_time_s(now_s) < 2 * _JOIN_S
        return is_district_new or any(neighbor.has_uplink for neighbor in neighbors)

    def receive_bytes(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        is_update = bool(data) and is_update_frame(data)
        if (
            self._modem.frequency and self._mode is not AccessMode.CELL
        ):  # Its sender is no parent in contention.
            self._contention_start_s = max(self._contention_start_s, now_s + 1)
        if is_update and self._mode is AccessMode.SOLICITATION:  # This node may lack the key, not the time.
            self._search_due_s = min(
                now_s + _SOLICITATION_TIMEOUT_S, self._search_start_s + _UPDATE_TIMEOUT_S
            )
        if self._mode is AccessMode.CONTENTION and not (
            self._has_heard_contention or is_scheduled_frame(data)
        ):
            self._has_heard_contention = True
            self._schedule_search(now_s)
        if self._mode in _CONTENDING_MODES:
            return self._contention.receive_bytes(data, margin_db, now_s)
        if is_update and not (
            self._mode is AccessMode.CELL and self._can_answer(get_standalone_sender(data))
        ):
            return None
        frame = self._parts.transceiver.receive_frame(data, margin_db, now_s)
        if frame is None and self._mode is AccessMode.SEARCH and is_scheduled_frame(data):
            with suppress(MalformedPacketError):
                self._solicit_time(parse_frame(data), margin_db, now_s)
        return frame if frame and frame.update is None else None

    def _solicit_time(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        """`frame` may be forged, which only delays the search. A node lacks the time after a boot."""
        is_selective = now_s < self._search_start_s + _SOLICITATION_TIMEOUT_S
        if (
            isinstance(frame.header, CellHeader | PollHeader)  # The sender of any other may only be visiting.
            and (margin_db is None or margin_db >= _SOLICITATION_MARGIN_DB or not is_selective)
            and frame.advertisement
            and frame.advertisement.has_uplink
            and self._parts.context.is_relay(frame.sender)
        ):
            self._set_mode(AccessMode.SOLICITATION)
            self._search_due_s = now_s + _SOLICITATION_TIMEOUT_S
            router = self._parts.router
            router.set_preferred_parent(0, now_s)
            router.solicitor.reset_backoff()
            router.solicitor.start_soliciting(frame.sender, _SOLICITATION_COUNT, now_s)

    def handle_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> None:
        if frame.header is None:
            self._contention.handle_frame(frame, data, margin_db, now_s)
            return
        if self._mode in _CONTENDING_MODES:  # A cell frame also acknowledges the frames of contention.
            if frame.sender == self._parts.router.parent and isinstance(frame.header, ResponseHeader):
                self._contention_start_s = now_s + 1  # The parent only visits this frequency.
            self._contention.handle_frame(frame._replace(hops=()), data, margin_db, now_s)
        self._receive_scheduled_frame(frame, data, margin_db, now_s)

    def handle_modem_ready(self, now_s: float) -> None:
        if self._modem.is_transmitting:
            self._modem.finish_frame(now_s)
            self._handle_frame_end(now_s)
        else:
            self._contention_end_s = -math.inf
            self._contention.handle_modem_ready(now_s)

    def check_modem(self, now_s: float) -> None:
        if self._modem.is_transmitting and now_s >= self._modem.free_s:
            self.handle_modem_ready(now_s)
        self._contention.check_modem(now_s)

    def get_timer(self) -> float:
        if self._modem.is_transmitting:
            return self._modem.free_s
        due_s = self._get_cell_timer() if self._mode is AccessMode.CELL else self._search_due_s
        due_s = max(min(due_s, self._change_due_s), self._contention_end_s)
        if self._mode in _CONTENDING_MODES:
            due_s = min(due_s, self._contention.get_timer())
        return max(due_s, self._modem.free_s)

    def send_due_frame(self, now_s: float) -> bytes | None:
        data = None
        while data is None and now_s >= self.get_timer():
            is_free = now_s >= self._contention_end_s
            if is_free and now_s >= self._change_due_s:
                self._change_due_s = math.inf
                data = self._handle_change_timer(now_s)
            elif is_free and now_s >= self._search_due_s:
                self._handle_search_timer(now_s)
            elif self._mode is AccessMode.CELL:
                data = self._handle_cell_timer(now_s)
            else:
                if data := self._contention.send_due_frame(now_s):
                    self._contention_end_s = now_s + _CONTENTION_FRAME_TIMEOUT_S
                break
        return data

    def get_status(self, now_s: float) -> dict[str, Any]:
        status = self._contention.get_status(now_s)
        status["airtime_s"] = round(status["airtime_s"] + self._modem.airtime_s, 2)
        return status | {"cell": {"mode": self._mode.value, "frequency": self._modem.frequency}}

    def _get_live_parent(self, now_s: float) -> Neighbor | None:
        """Return the parent in contention, unless it may have started a cell. Routing detects that late."""
        router = self._parts.router
        parent = router.neighbors.get_neighbor(router.parent)
        if (
            parent is None
            or parent.heard_s < self._contention_start_s
            or parent.miss_count >= _MISS_COUNT_MAX
        ):
            return None
        return parent if now_s - parent.heard_s < _SILENT_INTERVAL_COUNT * parent.interval_s else None

    @abstractmethod
    def _can_answer(self, neighbor: int) -> bool:
        """Return whether a frame from this node's cell can reach `neighbor`."""

    def _handle_frame_end(self, now_s: float) -> None:  # noqa: B027
        """Handle the end of a frame that `TunedModem.send_frame` has sent."""

    @abstractmethod
    def _handle_change_timer(self, now_s: float) -> bytes | None:
        """Apply the change that was due at `_change_due_s`, and return any frame that announces it."""

    @abstractmethod
    def _get_search_interval_limit_s(self, now_s: float) -> float:
        """Return the longest time in contention between two searches, or infinity if it needs no cell."""

    @abstractmethod
    def _list_likely_frequencies(self, now_s: float) -> list[int]: ...

    @abstractmethod
    def _get_cell_timer(self) -> float: ...

    @abstractmethod
    def _handle_cell_timer(self, now_s: float) -> bytes | None:
        """Do one step that is due. The modem is free."""

    @abstractmethod
    def _receive_scheduled_frame(
        self, frame: Frame, data: bytes, margin_db: float | None, now_s: float
    ) -> None:
        """Handle a frame that has a `header`, in any mode."""

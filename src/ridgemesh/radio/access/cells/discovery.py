"""A relay's announcements and scans on other frequencies, between two windows of its cell.

It announces its cell to nodes that missed the start, and listens for handhelds that cannot retune and for
neighbors that it has not measured in contention.
"""

import math

from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.wire.cell_headers import CellAnnouncement

_FIRST_INTERVAL_S, _INTERVAL_GROWTH, _INTERVAL_MAX_S = 8.0, 1.7, 200.0  # Between announcements.
_ANNOUNCEMENT_S = 1.5  # With the wait for a clear channel.
# After some announcements it listens for a handheld's request for frequency 0.
_LISTENING_S, _REQUEST_LIFETIME_S = 2.6, 1500.0
_FIRST_LISTENING_DELAY_S, _LISTENING_INTERVAL_S, _BUSY_LISTENING_INTERVAL_S = 30.0, 150.0, 450.0
_BUSY_UTILIZATION = 0.55
COMPLETE_SURVEY_S = 360.0  # A relay whose cell opens this long after its boot has heard its neighbors.
_SCAN_PASS_COUNT, _IDLE_PASS_COUNT = 5, 3  # The last passes wait until the cell has no backlog.
_SCAN_INTERVAL_S = 12.0
_SCAN_MIN_S, _SCAN_MAX_S = 2.0, 4.0


class Discovery:
    def __init__(self, station: Station, now_s: float) -> None:
        self._station = station
        self._survey_end_s = now_s + COMPLETE_SURVEY_S
        self._announcement_s = self._interval_s = self._scan_s = math.inf
        self._listening_due_s = math.inf
        self.listening_end_s = self._requested_s = -math.inf
        self._scan_count = 0  # The scans that remain.
        self._scan_index = self._frequency_mask = 0

    def start_announcements(self, now_s: float) -> None:
        """Call this when the cell opens, or changes its frequency."""
        self._interval_s, self._listening_due_s = _FIRST_INTERVAL_S, now_s + _FIRST_LISTENING_DELAY_S
        self._announcement_s = now_s + self._station.context.draw_delay_s(0, _FIRST_INTERVAL_S)

    def start_survey(self, is_district_new: bool, now_s: float) -> None:
        """Call this when the cell opens. Unless `is_district_new`, the planner probably knows the links."""
        if now_s < self._survey_end_s:
            pass_count = _SCAN_PASS_COUNT if is_district_new else _IDLE_PASS_COUNT
            self._scan_count = pass_count * self._station.context.parameters.frequency_count
            self._schedule_scan(_SCAN_INTERVAL_S, now_s)

    def request_scan(self, frequency_mask: int, interval_s: float, now_s: float) -> None:
        """Add a scan about `interval_s` from now, unless one is pending.

        It visits a frequency of `frequency_mask`, or any if that is 0.
        """
        if not self._scan_count:
            self._scan_count, self._frequency_mask = 1, frequency_mask
            self._schedule_scan(interval_s, now_s)

    def _schedule_scan(self, interval_s: float, now_s: float) -> None:
        """Randomize the scan time, because neighbors that scan simultaneously do not hear each other."""
        self._scan_s = now_s + self._station.context.draw_delay_s(0.5 * interval_s, 1.5 * interval_s)

    def record_frequency_request(self, now_s: float) -> None:
        if now_s <= self.listening_end_s + _ANNOUNCEMENT_S:
            self._requested_s = now_s

    def needs_first_frequency(self, now_s: float) -> bool:
        return now_s < self._requested_s + _REQUEST_LIFETIME_S

    def send_announcement(self, frequency: int, limit_s: float, now_s: float) -> bytes | None:
        """Announce the home `frequency` on frequency 0, if that is due and ends before `limit_s`.

        The caller must keep silent until `listening_end_s`, and then return to `frequency`.
        """
        station, draw_delay_s = self._station, self._station.context.draw_delay_s
        if now_s >= self._listening_due_s and now_s + _LISTENING_S + station.timing.retune_s <= limit_s:
            is_busy = station.load.utilization > _BUSY_UTILIZATION
            interval_s = _BUSY_LISTENING_INTERVAL_S if is_busy else _LISTENING_INTERVAL_S
            self._listening_due_s = now_s + draw_delay_s(0.8 * interval_s, 1.2 * interval_s)
            self.listening_end_s = now_s + _LISTENING_S
        elif frequency and now_s >= self._announcement_s and now_s + _ANNOUNCEMENT_S <= limit_s:
            self._interval_s *= _INTERVAL_GROWTH
            delay_s = draw_delay_s(self._interval_s / 2, self._interval_s)
            self._announcement_s = now_s + delay_s if self._interval_s < _INTERVAL_MAX_S else math.inf
        else:
            return None
        header = CellAnnouncement(station.load.compute_cell_price(now_s), frequency, 0, False)
        data = station.seal_frame(header, (), None, now_s)
        station.modem.change_frequency(0, now_s)
        station.modem.send_frame(data, now_s, senses_carrier=True)
        return data

    def start_scan(self, frequency: int, is_idle: bool, limit_s: float, now_s: float) -> float | None:
        """Leave the home `frequency` if a scan is due, and return when the caller must return to it."""
        station = self._station
        duration_s = min(limit_s - now_s - station.timing.retune_s, _SCAN_MAX_S)
        frequency_count = station.context.parameters.frequency_count
        is_allowed = self._scan_count > (0 if is_idle else _IDLE_PASS_COUNT * frequency_count)
        if not is_allowed or now_s < self._scan_s or duration_s < _SCAN_MIN_S:
            return None
        self._scan_count -= 1
        self._schedule_scan(_SCAN_INTERVAL_S, now_s)
        others = [other for other in range(frequency_count) if other != frequency]
        others = [other for other in others if self._frequency_mask >> other & 1] or others
        self._scan_index = (self._scan_index + 1) % len(others)
        station.modem.change_frequency(others[self._scan_index], now_s)
        return now_s + duration_s

"""Slots that a relay demands on behalf of its child relays.

A relay without a lease depends on the request slots, where handhelds, whose signals are stronger, can mask
all its requests.
"""

from ridgemesh.radio.neighbors import Neighbor
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.survey import SurveyTable

POLL_INTERVAL_CYCLES = 1.5

_SILENCE_CYCLES = 2.2  # Two reports are missing.
_SILENCE_CYCLES_MAX = 15


class PollPolicy:
    def __init__(self, router: RelayRouter, surveys: SurveyTable, period_s: float) -> None:
        self._routes = router.routes
        self._surveys = surveys
        self._period_s = period_s
        self._backlogged_child = 0  # The latest one that is known to wait for a slot.

    def record_backlog(self, child: int, has_backlog: bool) -> None:
        if has_backlog or child == self._backlogged_child:
            self._backlogged_child = child * has_backlog

    def needs_survey(self, child: Neighbor, now_s: float) -> bool:
        survey = self._surveys.get_survey(child.address)
        is_assumed = survey is not None and survey.is_assumed
        return is_assumed and now_s - child.heard_s < _SILENCE_CYCLES_MAX * self._period_s

    def needs_poll(self, child: Neighbor, now_s: float) -> bool:
        silent_cycles = (now_s - child.heard_s) / self._period_s
        if silent_cycles >= _SILENCE_CYCLES_MAX:
            return False
        if self.needs_survey(child, now_s):
            return True
        if child.address == self._backlogged_child:
            return silent_cycles > POLL_INTERVAL_CYCLES
        return silent_cycles > _SILENCE_CYCLES and any(
            next_hop == child.address for _, next_hop in self._routes.list_attached()
        )

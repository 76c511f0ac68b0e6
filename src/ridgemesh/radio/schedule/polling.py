"""Slots that a relay demands on behalf of its child relays.

A relay without a lease depends on the request slots, where handhelds, whose signals are stronger, can mask
all its requests.
"""

from ridgemesh.radio.neighbors import Neighbor
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.survey import SurveyTable

POLL_BYTES = 24
POLL_INTERVAL_CYCLES = 2
ASSUMED_MARGIN_DB = 0  # Marks a survey that the parent made up for a child that has sent none.

_SILENCE_CYCLES = 4.5  # Two keepalives are missing.
_SILENCE_CYCLES_MAX = 60


class PollPolicy:
    def __init__(self, router: RelayRouter, surveys: SurveyTable, period_s: float) -> None:
        self._routes = router.routes
        self._surveys = surveys
        self._period_s = period_s
        self._backlogged_child = 0  # The latest one that is known to wait for a slot.

    def record_backlog(self, child: int, has_backlog: bool) -> None:
        if has_backlog or child == self._backlogged_child:
            self._backlogged_child = child * has_backlog

    def needs_poll(self, child: Neighbor, now_s: float) -> bool:
        silent_cycles = (now_s - child.heard_s) / self._period_s
        if silent_cycles >= _SILENCE_CYCLES_MAX:
            return False
        survey = self._surveys.get_survey(child.address)
        if survey and survey.parent_margin_db == ASSUMED_MARGIN_DB:
            return True
        if child.address == self._backlogged_child:
            return silent_cycles > POLL_INTERVAL_CYCLES
        return silent_cycles > _SILENCE_CYCLES and any(
            next_hop == child.address for _, next_hop in self._routes.list_attached()
        )

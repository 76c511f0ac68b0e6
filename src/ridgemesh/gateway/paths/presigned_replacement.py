"""Asks for the own announce of each handheld whose path is presigned, since only that has a call sign."""

import math
from collections.abc import Callable

from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Member, Roster
from ridgemesh.gateway.paths.announce_store import AnnounceStore
from ridgemesh.gateway.paths.publication import BUSY_SHARE_MIN
from ridgemesh.gateway.ports import RadioPort
from ridgemesh.gateway.whitelist.entries import LocalEntry, PathState
from ridgemesh.gateway.whitelist.tables import Whitelist

# Requests are as far apart as this many bytes take, so that they use about 4% of the duty cycle.
_INTERVAL_BYTES = 3750
_INTERVAL_MIN_S = 30.0
_REQUEST_AGE_MIN_S = 900.0  # Since the handheld's first packet, or the previous request.


class PresignedReplacement:
    def __init__(
        self, whitelist: Whitelist, store: AnnounceStore, radio: RadioPort, parameters: RadioParameters
    ) -> None:
        self.timer_s = math.inf
        self._whitelist = whitelist
        self._store = store
        self._radio = radio
        self._interval_s = max(_INTERVAL_MIN_S, parameters.get_drain_time_s(_INTERVAL_BYTES))

    def start_timer(self, start_s: float) -> None:
        if self.timer_s == math.inf:
            self.timer_s = start_s

    def stop_timer(self) -> None:
        self.timer_s = math.inf

    def select_handheld(
        self, roster: Roster, get_request_age_s: Callable[[Member, float], float], now_s: float
    ) -> tuple[Member, LocalEntry] | None:
        """Return the handheld to ask now, if the radio is idle. The timer stops if no path is presigned."""
        candidates = [
            (handheld, entry)
            for address, entry in self._whitelist.iterate_locals(LocalEntry(is_attached=True).encode())
            if (handheld := roster.find_member(address))
            and (announce := self._store.load_announce(handheld))
            and announce.is_presigned
        ]
        self.timer_s = now_s + self._interval_s if candidates else math.inf
        if self._radio.queued_bytes or self._radio.busy_share >= BUSY_SHARE_MIN:
            return None
        due_candidates = (
            (handheld, entry)
            for handheld, entry in candidates
            if entry.path_state == PathState.CONFIRMED
            and get_request_age_s(handheld, now_s) >= _REQUEST_AGE_MIN_S
        )
        # The oldest request goes first, so a handheld that is off blocks no other.
        return max(due_candidates, key=lambda item: get_request_age_s(item[0], now_s), default=None)

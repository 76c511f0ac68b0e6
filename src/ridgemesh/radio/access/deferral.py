"""Keeps the neighbors of an RNode gateway from starving it.

The firmware's CSMA counts only idle time, and after a burst it needs up to seven times as much of it as a
handheld's. The neighbors of a starved gateway get no acknowledgements, and their retries would keep it
starved. Under congestion, their rate therefore falls with each unconfirmed frame.
journal/modem-backlog.md has the measurements.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.congestion import LEVEL_DECAY_PER_S
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.wire.frame import Frame

# `_SPAN_FRAME_COUNT` unconfirmed frames beyond the free ones must span a time between these limits.
_SPAN_FRAME_COUNT = 6
_SPAN_MIN_S = 300.0
_SPAN_MAX_S = 3000.0
_SPAN_LEVEL_RANGE = 1.3
_STARVED_LEVEL_MIN = 2.5
_STARVED_FRAME_COUNT = 3
_STARVED_INTERVAL_S = 60.0
# Deferred acknowledgements also leave frames unconfirmed, but on a channel with few collisions.
_STARVED_INTERFERENCE_MIN = 0.4


class _Limits(NamedTuple):
    level_min: float
    free_frame_count: int
    delay_max_s: float


_LIMITS = {
    Role.HANDHELD: _Limits(2.0, 2, 600.0),
    Role.RELAY: _Limits(4.0, 0, 40.0),  # A relay's delay stalls its whole subtree.
    Role.GATEWAY: _Limits(math.inf, 0, 0.0),
}


class Deferral:
    """A handheld follows its own congestion level, and a relay the highest of the gateways that it hears."""

    def __init__(self, context: RadioContext) -> None:
        self._context = context
        self._limits = _LIMITS[context.role]
        self._gateway, self._gateway_level, self._gateway_heard_s = 0, 0.0, -math.inf

    def observe_frame(self, frame: Frame, now_s: float) -> None:
        if frame.advertisement and self._context.roster.get_role(frame.sender) is Role.GATEWAY:
            level = frame.advertisement.congestion_level
            if frame.sender == self._gateway or level > self._get_gateway_level(now_s):
                self._gateway, self._gateway_level, self._gateway_heard_s = frame.sender, level, now_s

    def _get_gateway_level(self, now_s: float) -> float:
        age_s = (now_s - self._gateway_heard_s) / self._context.time_scale
        return self._gateway_level - LEVEL_DECAY_PER_S * age_s

    def compute_end_s(self, sent_times_s: Sequence[float], own_level: float, now_s: float) -> float:
        """Return when a routine frame may follow the unconfirmed ones of `sent_times_s`, newest first."""
        context, limits = self._context, self._limits
        level = self._get_gateway_level(now_s) if context.role is Role.RELAY else own_level
        if level < limits.level_min or len(sent_times_s) <= limits.free_frame_count:
            return -math.inf
        exponent = min((level - limits.level_min) / _SPAN_LEVEL_RANGE, 1)
        span_s = _SPAN_MIN_S * math.pow(_SPAN_MAX_S / _SPAN_MIN_S, exponent) * context.time_scale
        end_s = max(
            sent_s + span_s * (count / _SPAN_FRAME_COUNT) ** 2
            for count, sent_s in enumerate(sent_times_s[limits.free_frame_count :], 1)
        )
        return min(end_s, sent_times_s[0] + limits.delay_max_s * context.time_scale)

    def is_starved(
        self, sent_times_s: Sequence[float], level: float, interference: float, now_s: float
    ) -> bool:
        """Return whether this is a gateway whose modem probably still holds the frames of `sent_times_s`."""
        start_s = now_s - _STARVED_INTERVAL_S * self._context.time_scale
        return (
            self._context.role is Role.GATEWAY
            and level >= _STARVED_LEVEL_MIN
            and interference >= _STARVED_INTERFERENCE_MIN
            and sum(sent_s > start_s for sent_s in sent_times_s) >= _STARVED_FRAME_COUNT
        )

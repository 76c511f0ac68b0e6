"""The variation of signal levels in a scenario with `fading`. docs/reference/radio-model.md has the rules."""

import math
from hashlib import blake2b
from statistics import NormalDist
from typing import NamedTuple

_TOTAL_LOSS_MARGIN_DB = -2.5 * math.log(0.97 / 0.87)  # Where the formula of `compute_loss` reaches 1.
_QUARTER_TURN = math.pi / 2
_STANDARD_NORMAL = NormalDist()


class FadingParameters(NamedTuple):
    """The values in dB are standard deviations."""

    relay_shadowing_db: float
    handheld_shadowing_db: float
    shadowing_period_s: float
    frame_fading_db: float
    transmit_jitter_s: float


FIELD_FADING = FadingParameters(1.5, 3.0, 120, 2.0, 0.02)


def compute_loss(margin_db: float) -> float:
    """Return the probability that a link with `margin_db` loses a frame."""
    return 0.03 + 0.87 * math.exp(-margin_db / 2.5) if margin_db > _TOTAL_LOSS_MARGIN_DB else 1.0


class Shadowing:
    """The slow offset of one pair of radios.

    It is a function of `key` and the time alone, so neither traffic nor `set_links` events alter it.
    """

    __slots__ = ("_deviation_db", "_end_db", "_key", "_period_index", "_period_s", "_phase", "_start_db")

    def __init__(self, key: str, deviation_db: float, period_s: float) -> None:
        self._key = key
        self._deviation_db = deviation_db
        self._period_s = period_s
        self._phase = self._draw_uniform("phase")
        self._period_index = -math.inf
        self._start_db = self._end_db = 0.0

    def get_offset_db(self, time_s: float) -> float:
        index, fraction = divmod(time_s / self._period_s + self._phase, 1.0)
        if index != self._period_index:
            self._start_db = self._end_db if index == self._period_index + 1 else self._draw_offset_db(index)
            self._end_db, self._period_index = self._draw_offset_db(index + 1), index
        angle = fraction * _QUARTER_TURN
        return self._start_db * math.cos(angle) + self._end_db * math.sin(angle)

    def _draw_offset_db(self, period_index: float) -> float:
        return self._deviation_db * _STANDARD_NORMAL.inv_cdf(self._draw_uniform(period_index))

    def _draw_uniform(self, label: object) -> float:
        """Return a value in (0, 1) that is independent of those of other keys and labels."""
        digest = blake2b(f"{self._key}/{label}".encode(), digest_size=6).digest()
        return (int.from_bytes(digest) + 0.5) / 2**48

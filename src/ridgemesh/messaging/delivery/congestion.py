"""Retry timeouts and the congestion window, both adapted to observed proof times."""

import math
from random import Random

from ridgemesh.messaging.network import NetworkProfile

# The minimum exceeds the 25 s for which radio duplicate filters suppress an identical packet.
TIMEOUT_MIN_S = 30.0
TIMEOUT_MAX_S = 120.0
# An emergency alternates between two encodings, so identical packets are still TIMEOUT_MIN_S apart.
EMERGENCY_TIMEOUT_S = TIMEOUT_MIN_S / 2
BACKOFF_MAX_S = 90.0
EMERGENCY_BACKOFF_MAX_S = 20.0

_JITTER_FACTOR_MAX = 1.25
_BACKOFF_STEP_S = 15.0
_IMMEDIATE_RETRY_COUNT = 2
_EMERGENCY_IMMEDIATE_RETRY_COUNT = 6
_TIMEOUT_MARGIN_S = 15.0
_PROOF_TIME_DEFAULT_S = 6.0
_PROOF_TIME_TARGET_S = 35.0
# Of the network's minimum timeout, which is long on the radio, where each hop repairs its own losses.
_PROOF_TIME_TARGET_SHARE = 0.6
_SMOOTHING_GAIN = 0.25
_ESTIMATE_DECAY_S = 600.0


class CongestionController:
    """One estimate for all of an endpoint's recipients, because each of them gives few samples."""

    def __init__(self, profile: NetworkProfile, random: Random, now_s: float) -> None:
        self._profile = profile
        self._random = random
        self._window = float(profile.window_initial)
        self._proof_time_s = _PROOF_TIME_DEFAULT_S
        self._sampled_at_s = now_s

    @property
    def window(self) -> int:
        return int(self._window)

    def get_timeout_s(self, now_s: float) -> float:
        timeout_s = 3.5 * self._estimate_proof_time_s(now_s) + _TIMEOUT_MARGIN_S
        return min(max(timeout_s, TIMEOUT_MIN_S), TIMEOUT_MAX_S)

    def draw_timeout_s(self, is_emergency: bool, now_s: float) -> float:
        """Return the time to wait for an answer after an attempt has left the local queue."""
        return self._add_jitter(EMERGENCY_TIMEOUT_S if is_emergency else self.get_timeout_s(now_s))

    def draw_backoff_s(self, timeout_count: int, is_emergency: bool) -> float:
        """Return the further delay after `timeout_count` consecutive timeouts for one recipient."""
        immediate_count = _EMERGENCY_IMMEDIATE_RETRY_COUNT if is_emergency else _IMMEDIATE_RETRY_COUNT
        step_count = max(0, timeout_count - immediate_count) ** 2
        backoff_max_s = EMERGENCY_BACKOFF_MAX_S if is_emergency else BACKOFF_MAX_S
        return self._add_jitter(min(step_count * _BACKOFF_STEP_S, backoff_max_s))

    def record_proof(
        self, proof_time_s: float, is_window_limited: bool, now_s: float, timeout_min_s: float = 0.0
    ) -> None:
        estimate_s = self._estimate_proof_time_s(now_s)
        self._proof_time_s = estimate_s + _SMOOTHING_GAIN * (min(proof_time_s, TIMEOUT_MAX_S) - estimate_s)
        self._sampled_at_s = now_s
        if proof_time_s > max(_PROOF_TIME_TARGET_S, _PROOF_TIME_TARGET_SHARE * timeout_min_s):
            self._resize_window(-1)
        elif is_window_limited:
            self._resize_window(0.5)

    def record_timeout(self) -> None:
        """Shrink the window slightly: a timeout is weak evidence, as the recipient may be powered off."""
        self._resize_window(-0.125)

    def _estimate_proof_time_s(self, now_s: float) -> float:
        weight = math.exp(min(0, self._sampled_at_s - now_s) / _ESTIMATE_DECAY_S)
        return _PROOF_TIME_DEFAULT_S + weight * (self._proof_time_s - _PROOF_TIME_DEFAULT_S)

    def _resize_window(self, change: float) -> None:
        self._window = min(max(self._window + change, self._profile.window_min), self._profile.window_max)

    def _add_jitter(self, duration_s: float) -> float:
        return duration_s * self._random.uniform(1, _JITTER_FACTOR_MAX)

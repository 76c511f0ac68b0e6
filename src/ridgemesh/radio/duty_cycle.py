"""The regional limit on a radio's airtime in any hour.

A token bucket with capacity B and rate r releases at most B + r * T of airtime in any interval T. It is empty
at boot, so a restart only discards credit: the limit holds without storage or a clock that survives it.
"""

import math
from collections.abc import Callable

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.wire.frame import ITEM_PAYLOAD_BYTES_MAX, PACKET_OVERHEAD_BYTES_MAX

WINDOW_S = 3600

_MARGIN_S = 60  # Covers a frame's wait in the modem, and clock drift.
_BURST_SHARE = 0.05  # Of a window's allowance. What the buckets hold is subtracted from the sustained rate.
_RESERVE_SHARE = 0.02
_RESERVE_REFILL_SHARE = 0.25
# No frame is built with a smaller size limit, so that short items cannot starve the longest.
_LIMIT_BYTES_MIN = PACKET_OVERHEAD_BYTES_MAX + ITEM_PAYLOAD_BYTES_MAX


class DutyCycleLimiter:
    """Holds general credit, and a reserve that is available only from `get_emergency_due_s()` on."""

    def __init__(
        self, parameters: RadioParameters, get_emergency_due_s: Callable[[], float], now_s: float
    ) -> None:
        self._parameters = parameters
        self._get_emergency_due_s = get_emergency_due_s
        self._limit_bytes_min = min(_LIMIT_BYTES_MIN, parameters.mtu_bytes)
        self._threshold_s = parameters.get_airtime_s(self._limit_bytes_min)
        allowance_s = WINDOW_S * parameters.duty_cycle_percent / 100
        self._credit_max_s = max(_BURST_SHARE * allowance_s, self._threshold_s)
        exchange_s = parameters.get_airtime_s(ITEM_PAYLOAD_BYTES_MAX) + self._threshold_s  # With the proof.
        self._reserve_max_s = max(_RESERVE_SHARE * allowance_s, exchange_s)
        capacity_s = self._credit_max_s + self._reserve_max_s
        if allowance_s < 2 * capacity_s:
            raise InputError(
                f"duty_cycle_percent={parameters.duty_cycle_percent} allows {allowance_s:.1f} s of airtime "
                f"an hour; bitrate_bps={parameters.bitrate_bps} requires at least {2 * capacity_s:.1f} s"
            )
        self._rate = (allowance_s - capacity_s) / (WINDOW_S + _MARGIN_S)
        self._credit_s = self._reserve_s = 0.0
        self._updated_s = now_s
        self._is_blocked = False
        self._deferral_count = 0

    def request_frame_bytes(self, now_s: float) -> int:
        """Return the frame size that the credit covers, or 0 if the frame must wait."""
        was_blocked, self._is_blocked = self._is_blocked, now_s < self._compute_ready_s()
        if self._is_blocked:
            self._deferral_count += not was_blocked
            return 0
        credit_s, _ = self._compute_balances_s(now_s)
        return max(self._parameters.find_frame_bytes(credit_s), self._limit_bytes_min)

    def charge_frame(self, size_bytes: int, now_s: float) -> None:
        """Charge a frame that `request_frame_bytes` allowed. Its emergency is no longer due by now."""
        credit_s, reserve_s = self._compute_balances_s(now_s)
        credit_s -= self._parameters.get_airtime_s(size_bytes)
        self._credit_s, self._reserve_s = max(credit_s, 0), reserve_s + min(credit_s, 0)
        self._updated_s = now_s

    def defer_timer(self, due_s: float) -> float:
        """Return when channel access, whose own timer is `due_s`, should next run."""
        return max(due_s, self._compute_ready_s()) if self._is_blocked else due_s

    def get_status(self, now_s: float) -> dict[str, float]:
        credit_s, reserve_s = self._compute_balances_s(now_s)
        return {
            "limit_percent": self._parameters.duty_cycle_percent,
            "credit_s": round(credit_s, 2),
            "reserve_s": round(reserve_s, 2),
            "deferrals": self._deferral_count,
        }

    def _compute_balances_s(self, now_s: float) -> tuple[float, float]:
        """Return the general credit and the reserve. A full bucket overflows into the other."""
        refill_s = (now_s - self._updated_s) * self._rate
        overflow_s = self._credit_s + refill_s - self._credit_max_s
        reserved_s = min(
            max(_RESERVE_REFILL_SHARE * refill_s, overflow_s), self._reserve_max_s - self._reserve_s
        )
        return min(self._credit_s + refill_s - reserved_s, self._credit_max_s), self._reserve_s + reserved_s

    def _compute_ready_s(self) -> float:
        deficit_s = self._threshold_s - self._credit_s
        if deficit_s <= 0:
            return -math.inf
        refill_s = min(
            deficit_s / (1 - _RESERVE_REFILL_SHARE), deficit_s + self._reserve_max_s - self._reserve_s
        )
        reserve_ready_s = self._updated_s + (deficit_s - self._reserve_s) / self._rate
        return min(self._updated_s + refill_s / self._rate, max(reserve_ready_s, self._get_emergency_due_s()))

"""The two ends of `ridgemesh modem-check`, which tests real modems against the timing that nodes assume."""

import math
import struct
from dataclasses import dataclass, field
from statistics import median
from typing import Any

from ridgemesh.core.ports import ModemPort, RadioParameters
from ridgemesh.node.base import Node

PASS_SHARE_MIN = 0.8

_HEADER = struct.Struct(">4sHBB")  # Tag, trial number, and the frequency and size of the reply.
_REQUEST_TAG, _REPLY_TAG = b"RMCQ", b"RMCR"
_LONG_REPLY_BYTES = 100
_START_DELAY_S_MAX = 0.02  # From the host's call to the frame's start, as in the radio model with fading.
_CLOCK_TOLERANCE_S = 0.002
_TIMEOUT_MARGIN_S = 0.5
_PAUSE_S = 0.1


def _compute_period_s(parameters: RadioParameters, airtime_s: float) -> float:
    """Return the time in which the duty cycle allows `airtime_s`."""
    return airtime_s * 100 / parameters.duty_cycle_percent


class CheckResponder(Node):
    """Answers each request at once on the frequency that it names, and returns to frequency 0."""

    def __init__(self, modem: ModemPort, parameters: RadioParameters) -> None:
        self._modem, self._parameters = modem, parameters
        self._ready_s = -math.inf
        modem.configure_access(255, 0, True)

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        if len(frame) != _HEADER.size or not frame.startswith(_REQUEST_TAG) or now_s < self._ready_s:
            return
        _, number, frequency, size_bytes = _HEADER.unpack(frame)
        if frequency < self._parameters.frequency_count:
            reply = _HEADER.pack(_REPLY_TAG, number, frequency, size_bytes).ljust(size_bytes, b"\0")
            self._ready_s = now_s + _compute_period_s(
                self._parameters, self._parameters.get_airtime_s(len(reply))
            )
            self._modem.tune_frequency(frequency)
            self._modem.transmit_frame(reply)
            self._modem.tune_frequency(0)


@dataclass
class _Check:
    """A delay is a round trip without the computed airtime of its two frames."""

    name: str
    reply_frequency: int = 0
    listen_frequency: int = 0
    is_interrupted: bool = False  # By a frame that carrier sense must defer until the reply has ended.
    delays_s: list[float] = field(default_factory=list)
    margins_db: list[float] = field(default_factory=list)

    @property
    def reply_bytes(self) -> int:
        return _LONG_REPLY_BYTES if self.is_interrupted else _HEADER.size


class CheckInitiator(Node):
    """Runs each check `round_count` times. Its timer is infinite once it has finished."""

    def __init__(self, modem: ModemPort, parameters: RadioParameters, round_count: int, now_s: float) -> None:
        self._modem, self._parameters, self._round_count = modem, parameters, round_count
        self._checks = [
            _Check(f"frequency {index}", index, index) for index in range(parameters.frequency_count)
        ]
        if parameters.frequency_count > 1:  # The other checks would also pass if neither modem ever retuned.
            self._checks.append(_Check("isolation", reply_frequency=1))
        if parameters.is_persistence_honored:
            self._checks.append(_Check("carrier sense", is_interrupted=True))
        self.trial_count = round_count * len(self._checks)
        self._number = -1
        self._expected_s: float | None = None  # When the reply would arrive with no delay.
        self._interruption_s = self._timeout_s = math.inf
        self._next_trial_s = now_s

    @property
    def _check(self) -> _Check:
        return self._checks[self._number % len(self._checks)]

    def _compute_delay_max_s(self, check: _Check) -> float:
        parameters = self._parameters
        access_s = parameters.get_access_delay_range_s(1)[1]
        one_way_s = _START_DELAY_S_MAX + access_s + parameters.latency_s + parameters.jitter_s
        return 2 * one_way_s + (parameters.retune_s or 0) * bool(check.reply_frequency)

    def get_timer(self) -> float:
        return min(self._interruption_s, self._timeout_s, self._next_trial_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._interruption_s:
            self._interruption_s = math.inf
            self._modem.configure_access(255, 0, False)
            self._modem.transmit_frame(bytes(_HEADER.size))
        if now_s >= self._timeout_s:
            self._finish_trial(now_s)
        if now_s >= self._next_trial_s:
            self._start_trial(now_s)

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        if self._expected_s is not None and frame.startswith(_REPLY_TAG + self._number.to_bytes(2)):
            self._check.delays_s.append(now_s - self._expected_s)
            self._check.margins_db += [] if margin_db is None else [margin_db]
            self._finish_trial(now_s)

    def _start_trial(self, now_s: float) -> None:
        self._number, self._next_trial_s = self._number + 1, math.inf
        if self._number == self.trial_count:
            return
        check, get_airtime_s = self._check, self._parameters.get_airtime_s
        reply_s = get_airtime_s(check.reply_bytes)
        self._expected_s = now_s + get_airtime_s(_HEADER.size) + reply_s
        self._timeout_s = self._expected_s + self._compute_delay_max_s(check) + _TIMEOUT_MARGIN_S
        if check.is_interrupted:
            self._interruption_s = self._expected_s - reply_s / 3
        self._modem.configure_access(255, 0, True)
        self._modem.transmit_frame(
            _HEADER.pack(_REQUEST_TAG, self._number, check.reply_frequency, check.reply_bytes)
        )
        self._modem.tune_frequency(check.listen_frequency)

    def _finish_trial(self, now_s: float) -> None:
        """Pause so that a deferred frame is sent, and both ends stay within the duty cycle."""
        self._expected_s, self._interruption_s, self._timeout_s = None, math.inf, math.inf
        self._modem.tune_frequency(0)
        airtime_s = self._parameters.get_airtime_s(self._check.reply_bytes)
        self._next_trial_s = now_s + _PAUSE_S + _compute_period_s(self._parameters, airtime_s)

    def list_results(self) -> list[dict[str, Any]]:
        return [self._summarize_check(check) for check in self._checks]

    def _summarize_check(self, check: _Check) -> dict[str, Any]:
        delays_s, limit_s = check.delays_s, self._compute_delay_max_s(check)
        if check.reply_frequency == check.listen_frequency:
            pass_count = sum(-_CLOCK_TOLERANCE_S <= delay_s <= limit_s for delay_s in delays_s)
        else:
            pass_count = self._round_count - len(delays_s)
        return {
            "check": check.name,
            "is_passed": pass_count >= PASS_SHARE_MIN * self._round_count,
            "trials": self._round_count,
            "replies": len(delays_s),
            "delay_median_ms": round(1000 * median(delays_s), 1) if delays_s else None,
            "delay_max_ms": round(1000 * max(delays_s), 1) if delays_s else None,
            "delay_limit_ms": round(1000 * limit_s, 1),
            "margin_db": median(check.margins_db) if check.margins_db else None,
        }

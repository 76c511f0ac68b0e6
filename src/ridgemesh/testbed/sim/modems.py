"""Models of the modems that `--modem` selects. docs/reference/radio-model.md states their rules."""

import math
from collections import deque
from dataclasses import replace
from typing import Protocol, runtime_checkable

from ridgemesh.core.lora import LoraSettings
from ridgemesh.core.ports import (
    CSMA_AIRTIME_WINDOW_S,
    CSMA_IDLE_SLOT_COUNT,
    LORA_PACKET_BYTES_MAX,
    RadioParameters,
    get_csma_slot_range,
)
from ridgemesh.node.modem_settings import SAFE_POWER_DBM, TNC_PARAMETERS
from ridgemesh.node.modem_timing import describe_lora_modem
from ridgemesh.testbed.sim.medium import MARGIN_TOLERANCE_DB, Medium, ModemHost, Signal, SimulatedModem

# 977 bit/s, in a band without a duty cycle limit.
LORA_SETTINGS = LoraSettings(915_000_000, 125_000, SAFE_POWER_DBM, 10, 5)

_MESHCORE_BUSY_TIMEOUT_FACTOR = 1.5  # Of the airtime of the longest frame.
_TIME_TOLERANCE_S = 1e-9


class PlainModem(SimulatedModem):
    sends_ready = sends_signal_reports = False


class _SimulatedLoraModem(SimulatedModem):
    def _quantize_margin_db(self, level_db: float) -> float:
        return LORA_SETTINGS.compute_margin_db(*LORA_SETTINGS.compute_signal_levels(level_db))


class SimulatedMeshCoreModem(_SimulatedLoraModem):
    """The host's p-persistent CSMA, but the modem transmits anyway once the channel has stayed busy."""

    queue_frames_max = 1

    def __init__(self, medium: Medium, name: str) -> None:
        super().__init__(medium, name)
        self._busy_deadline_s = math.inf
        self._is_frame_full_duplex = False

    def transmit_frame(self, frame: bytes) -> None:
        if not self._queue:
            self._is_frame_full_duplex = self.full_duplex
        super().transmit_frame(frame)

    def _is_sense_skipped(self) -> bool:
        """The firmware reads the setting only when it accepts a frame."""
        return self._is_frame_full_duplex

    def power_off(self) -> None:
        self._busy_deadline_s = math.inf
        super().power_off()

    def _attempt_access(self, now_s: float) -> None:
        if now_s >= self._busy_deadline_s:
            self._start_transmission(now_s)
        else:
            super()._attempt_access(now_s)
        if not self._is_deferring:
            self._busy_deadline_s = math.inf
        elif self._busy_deadline_s == math.inf:
            timeout_s = _MESHCORE_BUSY_TIMEOUT_FACTOR * self._parameters.get_airtime_s(LORA_PACKET_BYTES_MAX)
            self._busy_deadline_s = now_s + timeout_s
            # If the deadline has changed by then, the attempt finds the channel busy and has no effect.
            self._scheduler.call_at(self._busy_deadline_s, self._resume_access)


class SimulatedRNodeModem(_SimulatedLoraModem):
    """The firmware's own CSMA, which ignores the host's settings, and then the whole queue back to back."""

    queue_frames_max = 200
    sends_ready = False

    def __init__(self, medium: Medium, name: str) -> None:
        super().__init__(medium, name)
        self._idle_wait_s = CSMA_IDLE_SLOT_COUNT * self._parameters.csma_slot_s
        self._backoff_s: float | None = None  # What remains of the random slots; None unless it is waiting.
        self._idle_since_s = 0.0
        self._burst_frame_count = 0  # The queued frames that follow the current one without a wait.
        self._airtime_intervals_s: deque[tuple[float, float]] = deque()

    def power_off(self) -> None:
        self._backoff_s, self._burst_frame_count = None, 0
        self._airtime_intervals_s.clear()
        super().power_off()

    def _attempt_access(self, now_s: float) -> None:
        if self._burst_frame_count:
            self._burst_frame_count -= 1
            self._start_transmission(now_s)
            return
        if self._backoff_s is None:
            slot_count = self._medium.random.randint(*get_csma_slot_range(self._measure_airtime_share(now_s)))
            self._backoff_s = slot_count * self._parameters.csma_slot_s - self._idle_wait_s
            self._idle_since_s = now_s
        delay_s = self._idle_since_s + self._idle_wait_s + self._backoff_s - now_s
        if self._is_channel_busy(now_s):
            self._is_deferring = True
        elif delay_s > _TIME_TOLERANCE_S:
            self._schedule_access(delay_s)
        else:
            self._backoff_s, self._burst_frame_count = None, len(self._queue) - 1
            self._start_transmission(now_s)

    def _measure_airtime_share(self, now_s: float) -> float:
        since_s = now_s - CSMA_AIRTIME_WINDOW_S
        intervals_s = self._airtime_intervals_s
        while intervals_s and intervals_s[0][1] <= since_s:
            intervals_s.popleft()
        return sum(end_s - max(start_s, since_s) for start_s, end_s in intervals_s) / CSMA_AIRTIME_WINDOW_S

    def _start_transmission(self, now_s: float) -> None:
        super()._start_transmission(now_s)
        assert self._transmission is not None
        self._airtime_intervals_s.append((now_s, self._transmission.end_s))

    def _finish_reception(self, frame: bytes, signal: Signal, margins_db: dict[str, float]) -> str:
        if self._backoff_s is not None:
            # The random slots that passed before the channel became busy count. The idle slots start again.
            busy_since_s = min(other.sensed_at_s for other in self._signals)
            self._backoff_s -= min(
                max(busy_since_s - self._idle_since_s - self._idle_wait_s, 0), self._backoff_s
            )
            self._idle_since_s = self._scheduler.now_s
        return super()._finish_reception(frame, signal, margins_db)

    def _compute_frame_loss(self, link_loss: float, size_bytes: int) -> float:
        packet_loss = 1 - (1 - link_loss) ** self._parameters.count_packets(size_bytes)
        return max(packet_loss, super()._compute_frame_loss(link_loss, size_bytes))


@runtime_checkable
class CarrierObserver(Protocol):
    """A `ModemHost` that emulates the radio chip."""

    def handle_carrier(self, is_detected: bool) -> None:
        """Handle a detected preamble, or else the end of its frame without a reception."""


class SimulatedSx126xModem(_SimulatedLoraModem):
    """The driver's p-persistent CSMA, which senses only a frame whose preamble the chip has received."""

    has_preamble_detector = True
    _observer: CarrierObserver | None = None

    def power_on(self, host: ModemHost) -> None:
        self._observer = host if isinstance(host, CarrierObserver) else None
        super().power_on(host)

    def power_off(self) -> None:
        self._observer = None
        self._abandon_signals()
        super().power_off()

    def _abandon_signals(self) -> None:
        for signal in self._signals:
            signal.sensed_at_s = math.inf

    def _start_transmission(self, now_s: float) -> None:
        self._abandon_signals()
        super()._start_transmission(now_s)

    def _detect_preamble(self, signal: Signal) -> None:
        level_min_db = signal.level_db - self._parameters.capture_db + MARGIN_TOLERANCE_DB
        now_s = self._scheduler.now_s
        if signal.failure or any(
            other.sensed_at_s < math.inf and other.end_s > now_s and other.level_db > level_min_db
            for other in self._signals
        ):
            signal.sensed_at_s = math.inf
        elif self._observer:
            self._scheduler.call_at(signal.sensed_at_s, self._report_preamble, signal)

    def _report_preamble(self, signal: Signal) -> None:
        if self._observer and signal.sensed_at_s < math.inf and signal in self._signals:
            self._observer.handle_carrier(True)

    def _finish_reception(self, frame: bytes, signal: Signal, margins_db: dict[str, float]) -> str:
        outcome = super()._finish_reception(frame, signal, margins_db)
        is_lost = outcome != "received" and signal.sensed_at_s < math.inf
        if self._observer and is_lost and not self._is_channel_busy(self._scheduler.now_s):
            self._observer.handle_carrier(False)
        return outcome


MODEM_CLASSES: dict[str, type[SimulatedModem]] = {
    "plain": PlainModem,
    "meshcore": SimulatedMeshCoreModem,
    "rnode": SimulatedRNodeModem,
    "sx126x": SimulatedSx126xModem,
}


def get_modem_class(modem: str | None) -> type[SimulatedModem]:
    return MODEM_CLASSES[modem] if modem else SimulatedModem


def describe_modem(modem: str | None, radio: RadioParameters) -> RadioParameters:
    """Return `radio` as the driver of `modem` states it, in a node that has no timing in its settings."""
    if modem is None:
        return radio
    if modem == "plain":
        return replace(
            radio, latency_s=TNC_PARAMETERS.latency_s, jitter_s=TNC_PARAMETERS.jitter_s, retune_s=None
        )
    return describe_lora_modem(modem, LORA_SETTINGS, radio)

"""The modem state that both access modes share: its frequency, its access settings, and when it is free."""

import math
from collections.abc import Mapping

from ridgemesh.core.ports import ModemPort, RadioParameters

_READY_TIMEOUT_S = 8.0  # Beyond the airtime. Carrier sense waits for other frames of up to 4 s.
_PERSISTENCE_MAX = 255


class TunedModem:
    """It is the `ModemPort` of contention, whose access settings it restores after each frame of a cell."""

    def __init__(self, port: ModemPort, parameters: RadioParameters) -> None:
        self._port = port
        self._parameters = parameters
        self.frequency = 0
        self.free_s = -math.inf  # When a frame can start without delay. READY makes it earlier.
        self.is_transmitting = False
        # Set for contention frames, so that their duration can be measured.
        self.skips_access_delay = False
        self.airtime_s = 0.0  # The airtime that contention has not counted.
        self._retune_s = 0.0  # The retune time after the frame in the modem.
        self._contention_settings = self._settings = 0, 0.0, False

    @property
    def is_connected(self) -> bool:
        return self._port.is_connected

    @property
    def readings(self) -> Mapping[str, float]:
        return self._port.readings

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        self._contention_settings = persistence, slot_s, full_duplex

    def transmit_frame(self, frame: bytes) -> None:
        settings = self._contention_settings
        self._apply_settings((_PERSISTENCE_MAX, settings[1], True) if self.skips_access_delay else settings)
        self._port.transmit_frame(frame)

    def tune_frequency(self, frequency: int) -> None:
        self.frequency = frequency
        self._port.tune_frequency(frequency)

    def change_frequency(self, frequency: int, now_s: float) -> None:
        """Retune now, or at the end of the frame that is in the modem."""
        if frequency != self.frequency:
            self.tune_frequency(frequency)
            self._retune_s = self._parameters.retune_s or 0.0
            if not self.is_transmitting:
                self.free_s, self._retune_s = now_s + self._retune_s, 0.0

    def send_frame(
        self, frame: bytes, now_s: float, senses_carrier: bool = False, persistence: int = _PERSISTENCE_MAX
    ) -> None:
        """Transmit `frame`, by default without a random delay."""
        airtime_s = self._parameters.get_airtime_s(len(frame))
        self.airtime_s += airtime_s
        self.free_s, self.is_transmitting = now_s + airtime_s + _READY_TIMEOUT_S, True
        self._apply_settings((persistence, self._parameters.sense_delay_s, not senses_carrier))
        self._port.transmit_frame(frame)

    def finish_frame(self, now_s: float) -> None:
        """Handle READY for a frame of `send_frame`, or the end of the wait for it."""
        self.free_s, self.is_transmitting, self._retune_s = now_s + self._retune_s, False, 0.0

    def _apply_settings(self, settings: tuple[int, float, bool]) -> None:
        if settings != self._settings:
            self._settings = settings
            self._port.configure_access(*settings)

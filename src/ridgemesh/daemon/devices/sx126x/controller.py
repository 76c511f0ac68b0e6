"""The functions of a modem's firmware: the frame queue, p-persistent CSMA, retuning and supervision."""

import math
from collections import deque
from random import Random
from typing import NamedTuple

from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX, RadioParameters
from ridgemesh.daemon.devices.sx126x.chip import Interrupt, Sx126xChip

QUEUE_FRAMES_MAX = 8
CHECK_INTERVAL_S = 5.0

_TRANSMISSION_TIMEOUT_FACTOR = 1.5  # Of the frame's airtime.
_TRANSMISSION_TIMEOUT_S_MIN = 0.1
_INTERRUPT_READ_COUNT_MAX = 8  # A disconnected chip may read as all ones.


class AccessSettings(NamedTuple):
    """The defaults are those of KISS."""

    persistence: int = 63
    slot_s: float = 0.1
    full_duplex: bool = False


class Reception(NamedTuple):
    frame: bytes
    margin_db: float


class Sx126xController:
    """Call `run_tasks` after every other call, when DIO1 rises, and at `get_timer()`.

    `events` gets a `Reception` for each received frame, and None for each frame that has left.
    After an `OSError`, the chip needs a new controller.
    """

    def __init__(self, chip: Sx126xChip, parameters: RadioParameters, random: Random, now_s: float) -> None:
        self.access = AccessSettings()
        self.selected_frequency = 0  # Applies to the next frame that is queued, and once the queue is empty.
        self.events: deque[Reception | None] = deque()
        self.error_count = 0  # Frames with a bad header or CRC.
        self._chip, self._parameters, self._random = chip, parameters, random
        self._queue: deque[tuple[bytes, int]] = deque()  # With frequencies. Includes the frame on the air.
        self._frequency = 0
        self._is_receiving = False
        self._transmission_deadline_s = math.inf  # Finite while a frame is on the air.
        self._carrier_end_s = -math.inf  # The latest end of the frame that the chip is receiving.
        self._access_s = -math.inf  # The end of a retune or a slot.
        self._check_s = now_s + CHECK_INTERVAL_S
        chip.configure_chip()

    def queue_frame(self, frame: bytes) -> bool:
        """Return False if `frame` is dropped."""
        if is_accepted := 0 < len(frame) <= LORA_PACKET_BYTES_MAX and len(self._queue) < QUEUE_FRAMES_MAX:
            self._queue.append((frame, self.selected_frequency))
        return is_accepted

    def get_timer(self) -> float:
        if self._transmission_deadline_s < math.inf:
            return self._transmission_deadline_s
        return min(self._get_access_s(), self._check_s)

    def run_tasks(self, now_s: float) -> None:
        self._handle_interrupts(now_s)
        if self._transmission_deadline_s < math.inf:
            if now_s >= self._transmission_deadline_s:
                raise TimeoutError("SX126x did not finish a transmission")
            return
        frequency = self._queue[0][1] if self._queue else self.selected_frequency
        if frequency != self._frequency:
            self._stop_reception(now_s)
            self._chip.set_frequency(frequency)
            # The chip is ready sooner, but a peer that retunes at the same time may need all of `retune_s`.
            self._frequency, self._access_s = frequency, now_s + (self._parameters.retune_s or 0)
        if now_s >= self._get_access_s():
            if self._random.randrange(256) <= self.access.persistence:
                self._start_transmission(now_s)
                return
            self._access_s = now_s + self.access.slot_s
        if not self._is_receiving:
            self._chip.start_reception()
            self._is_receiving = True
        if now_s >= self._check_s:
            self._chip.check_reception()
            self._check_s = now_s + CHECK_INTERVAL_S

    def _get_access_s(self) -> float:
        if not self._queue:
            return math.inf
        return self._access_s if self.access.full_duplex else max(self._access_s, self._carrier_end_s)

    def _stop_reception(self, now_s: float) -> None:
        """Read any frame that ended just before, since a transmission would overwrite the chip's buffer."""
        if self._is_receiving:
            self._chip.enter_standby()
            self._handle_interrupts(now_s)
            self._is_receiving, self._carrier_end_s = False, -math.inf

    def _start_transmission(self, now_s: float) -> None:
        self._stop_reception(now_s)
        frame = self._queue[0][0]
        airtime_s = self._parameters.get_airtime_s(len(frame))
        timeout_s = _TRANSMISSION_TIMEOUT_FACTOR * airtime_s + _TRANSMISSION_TIMEOUT_S_MIN
        self._chip.start_transmission(frame, timeout_s)
        # The host may have been paused since `now_s`, so its deadline is later than the chip's.
        self._transmission_deadline_s = now_s + timeout_s + CHECK_INTERVAL_S

    def _handle_interrupts(self, now_s: float) -> None:
        """Read until no flag is set: a flag that rises before the others are cleared causes no edge."""
        for _ in range(_INTERRUPT_READ_COUNT_MAX):
            if not (flags := self._chip.take_interrupts()):
                return
            if flags & Interrupt.TIMEOUT:
                raise TimeoutError("SX126x aborted a transmission, or no longer answers on SPI")
            if flags & Interrupt.TX_DONE and self._transmission_deadline_s < math.inf:
                self._transmission_deadline_s = math.inf
                self._queue.popleft()
                self.events.append(None)
            self._handle_reception_flags(flags, now_s)
        raise OSError(f"SX126x's interrupt flags are still set after {_INTERRUPT_READ_COUNT_MAX} reads")

    def _handle_reception_flags(self, flags: Interrupt, now_s: float) -> None:
        """Noise can resemble a preamble, so each flag marks the carrier busy only until the next is due."""
        if flags & (Interrupt.CRC_ERROR | Interrupt.HEADER_ERROR):
            self.error_count += 1
        if flags & Interrupt.RX_DONE and not flags & Interrupt.CRC_ERROR:
            self.events.append(Reception(*self._chip.read_frame()))
        if flags & (Interrupt.RX_DONE | Interrupt.HEADER_ERROR):
            self._carrier_end_s = -math.inf
        elif flags & Interrupt.HEADER_VALID:
            self._carrier_end_s = now_s + self._parameters.get_airtime_s(LORA_PACKET_BYTES_MAX)
        elif flags & Interrupt.PREAMBLE_DETECTED:
            self._carrier_end_s = max(self._carrier_end_s, now_s + self._parameters.preamble_s)

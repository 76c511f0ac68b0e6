"""An emulated SX1262, with its modes, BUSY line, interrupts and buffer, on a modem of the radio model.

It shares no constants with the driver. journal/sx126x.md lists its sources and its assumptions.
"""

import logging
import struct
from collections.abc import Callable, Sequence
from enum import IntEnum

from ridgemesh.core.lora import LoraSettings
from ridgemesh.testbed.driver import ModemControl
from ridgemesh.testbed.sim.scheduler import Scheduler

_logger = logging.getLogger(__name__)


class ChipMode(IntEnum):
    STANDBY_RC = 2
    STANDBY_OSCILLATOR = 3
    RX = 5
    TX = 6


# The number of argument bytes of each command that only stores them. All require a standby mode.
_SETTING_SIZES = {0x86: 4, 0x8A: 1, 0x8B: 4, 0x8C: 6, 0x8E: 2, 0x8F: 2, 0x93: 1, 0x95: 4, 0x97: 4, 0x9D: 1}
_FREQUENCY, _PACKET_TYPE, _MODULATION, _PACKET, _POWER = 0x86, 0x8A, 0x8B, 0x8C, 0x8E
_BUFFER_ADDRESSES, _FALLBACK, _AMPLIFIER, _TCXO, _ANTENNA_SWITCH = 0x8F, 0x93, 0x95, 0x97, 0x9D
_TX_DONE, _RX_DONE, _PREAMBLE, _HEADER_VALID, _CRC_ERROR, _TIMEOUT = 0x1, 0x2, 0x4, 0x10, 0x40, 0x200
_OSCILLATOR_ERROR = 0x20
_BANDWIDTH_CODES = {62_500: 3, 125_000: 4, 250_000: 5, 500_000: 6}
_TX_MODULATION_REGISTER = 0x0889
_TIMER_STEP_S = 1 / 64_000
_BOOT_S = _CALIBRATION_S = 0.0035
_MODE_CHANGE_S = 0.00013
_COMMAND_S = 0.00001
_BYTE_S = 8 / 2_000_000
_BUFFER_BYTES = 256


class EmulatedSx126x:
    """The `ModemHost` and `CarrierObserver` of `modem`, on a board with a TCXO.

    It is on the air only with the modulation of `lora`, on one of `frequencies_hz`. `violations` lists the
    commands that it has ignored, and why. `handle_edge` is called when DIO1 rises. A host's calls take no
    scheduler time, so `elapsed_s` adds up the time of the transfers and of the waits for BUSY.
    """

    def __init__(
        self,
        modem: ModemControl,
        scheduler: Scheduler,
        lora: LoraSettings,
        frequencies_hz: Sequence[int],
        handle_edge: Callable[[], None],
    ) -> None:
        self.violations: list[str] = []
        self.elapsed_s = 0.0
        self._modem, self._scheduler, self._lora = modem, scheduler, lora
        self._frequencies_hz, self._handle_edge = frequencies_hz, handle_edge
        self._operation_count = 0  # Invalidates the timers of an earlier frame or mode.
        self.reset_chip()

    def reset_chip(self) -> None:
        self._settings = {_PACKET_TYPE: b"\0", _FALLBACK: b"\x20", _BUFFER_ADDRESSES: bytes(2)}
        self._registers = {_TX_MODULATION_REGISTER: 0x04}
        self._buffer = bytearray(_BUFFER_BYTES)
        self._buffer_status, self._packet_status, self._receive_offset = bytes(2), bytes(3), 0
        self._flags = self._flag_mask = self._dio1_mask = 0
        self._errors, self._is_calibrated, self._image_band_hz = _OSCILLATOR_ERROR, False, range(0)
        self._frequency: int | None = None  # None while it is off the air.
        self._set_mode(ChipMode.STANDBY_RC)
        self.busy_s = _BOOT_S

    def advance_time(self, duration_s: float) -> None:
        """Advance the host's time by `duration_s`. BUSY is high while `busy_s` is positive."""
        self.elapsed_s += duration_s
        self.busy_s = max(0.0, self.busy_s - duration_s)

    def transfer_bytes(self, data: bytes) -> bytes:
        """Execute one SPI transfer."""
        response = bytes([self.mode << 4]) * len(data)
        try:
            if self.busy_s:
                raise ValueError("BUSY is high")
            self.elapsed_s += len(data) * _BYTE_S
            self.busy_s = _COMMAND_S
            if (result := self._read_data(data[0], data[1:])) is None:
                self._execute_command(data[0], data[1:])
            else:
                status_bytes = {0x1D: 4, 0x1E: 3}.get(data[0], 2)
                response = (response[:status_bytes] + result).ljust(len(data), b"\0")[: len(data)]
        except (ValueError, IndexError, struct.error) as error:
            self.violations.append(f"command {data[:8].hex()} in {self.mode.name}: {error}")
            _logger.warning("the emulated SX126x ignored %s", self.violations[-1])
        return response

    def _read_data(self, opcode: int, arguments: bytes) -> bytes | None:
        if opcode == 0x1D:
            address = int.from_bytes(arguments[:2])
            return bytes(self._registers.get(address + index, 0) for index in range(len(arguments)))
        if opcode == 0x1E:
            return bytes(2 * self._buffer)[arguments[0] :]
        return {
            0x11: self._settings[_PACKET_TYPE],
            0x12: self._flags.to_bytes(2),
            0x13: self._buffer_status,
            0x14: self._packet_status,
            0x17: self._errors.to_bytes(2),
            0xC0: b"",
        }.get(opcode)

    def _execute_command(self, opcode: int, arguments: bytes) -> None:
        match opcode, *arguments:
            case 0x02, _, _:
                self._flags &= ~int.from_bytes(arguments)
            case 0x07, _, _:
                self._errors = 0
            case 0x08, *_:
                self._flag_mask, self._dio1_mask, _, _ = struct.unpack(">4H", arguments)
            case 0x0D, _, _, *values:
                self._registers.update(enumerate(values, int.from_bytes(arguments[:2])))
            case 0x0E, offset, *_:
                self._write_buffer(offset, arguments[1:])
            case 0x80, 0:
                self._set_mode(ChipMode.STANDBY_RC)
            case 0x80, 1:
                self._start_mode(ChipMode.STANDBY_OSCILLATOR)
            case 0x82, 0xFF, 0xFF, 0xFF:
                self._start_mode(ChipMode.RX)
                self._receive_offset = self._settings[_BUFFER_ADDRESSES][1]
            case 0x83, _, _, _:
                self._start_transmission(int.from_bytes(arguments) * _TIMER_STEP_S)
            case 0x89, 0x7F:
                self._calibrate_chip()
                self._is_calibrated, self._image_band_hz = _TCXO in self._settings, range(0)
            case 0x98, lower, upper:
                self._calibrate_chip()
                self._image_band_hz = range(lower * 4_000_000, upper * 4_000_000 + 1)
            case _ if _SETTING_SIZES.get(opcode) == len(arguments):
                self._store_setting(opcode, arguments)
            case _:
                raise ValueError("not emulated, or of the wrong size")

    def _store_setting(self, opcode: int, arguments: bytes) -> None:
        mode_max = ChipMode.STANDBY_RC if opcode == _PACKET_TYPE else ChipMode.STANDBY_OSCILLATOR
        if self.mode > mode_max:
            raise ValueError(f"requires {mode_max.name}")
        if opcode in (_MODULATION, _PACKET) and self._settings[_PACKET_TYPE] != b"\1":
            raise ValueError("the packet type is not LoRa")
        self._settings[opcode] = arguments

    def _calibrate_chip(self) -> None:
        if self.mode is not ChipMode.STANDBY_RC:
            raise ValueError("requires STANDBY_RC")
        self.busy_s = _CALIBRATION_S + self._start_oscillator()

    def _start_oscillator(self) -> float:
        """Start the oscillator, and return its start-up time in seconds."""
        if _TCXO not in self._settings:
            self._errors |= _OSCILLATOR_ERROR
        return int.from_bytes(self._settings.get(_TCXO, b"")[1:]) * _TIMER_STEP_S

    def _set_mode(self, mode: ChipMode) -> None:
        self.mode, self._has_preamble = mode, False
        self._operation_count += 1

    def _start_mode(self, mode: ChipMode) -> None:
        self.busy_s = _MODE_CHANGE_S + (self._start_oscillator() if self.mode is ChipMode.STANDBY_RC else 0)
        self._set_mode(mode)
        if mode >= ChipMode.RX:
            self._frequency = None  # Also if the next line raises.
            self._frequency = self._find_frequency()
            self._modem.tune_frequency(self._frequency)

    def _find_frequency(self) -> int:
        """Return the medium's frequency, or raise `ValueError` if the settings are not those of its nodes."""
        settings, lora = self._settings, self._lora
        frequency_hz = int.from_bytes(settings.get(_FREQUENCY, b"")) * 32_000_000 / 2**25
        modulation = lora.spreading_factor, _BANDWIDTH_CODES[lora.bandwidth_hz], lora.coding_rate - 4
        packet = settings.get(_PACKET, bytes(6))
        has_correction = not self._registers[_TX_MODULATION_REGISTER] & 4
        requirements = {
            "a calibration with the oscillator running": self._is_calibrated,
            "an image calibration for its frequency": round(frequency_hz) in self._image_band_hz,
            "the district's modulation": settings.get(_MODULATION)
            == bytes([*modulation, lora.is_low_data_rate]),
            "the correction for 500 kHz only there": has_correction == (lora.bandwidth_hz == 500_000),
            "8 preamble symbols, a header and a CRC": packet[:3] + packet[4:] == bytes([0, 8, 0, 1, 0]),
            "the amplifier's settings": settings.get(_AMPLIFIER, b"")[2:] == b"\0\1" and _POWER in settings,
            "the antenna switch on DIO2": settings.get(_ANTENNA_SWITCH) == b"\1",
        }
        if missing_names := [name for name, is_met in requirements.items() if not is_met]:
            raise ValueError(f"off the air without {', '.join(missing_names)}")
        for index, expected_hz in enumerate(self._frequencies_hz):
            if abs(frequency_hz - expected_hz) <= 1:
                return index
        raise ValueError(f"off the air at {frequency_hz=:.0f}")

    def _start_transmission(self, timeout_s: float) -> None:
        self._start_mode(ChipMode.TX)
        offset, size_bytes = self._settings[_BUFFER_ADDRESSES][0], self._settings[_PACKET][3]
        self._modem.configure_access(255, 0, True)  # The chip has no channel access.
        self._modem.transmit_frame(bytes(2 * self._buffer)[offset : offset + size_bytes])
        if timeout_s:
            self._schedule_flag(timeout_s, _TIMEOUT)

    def _write_buffer(self, offset: int, data: bytes) -> None:
        for index, value in enumerate(data, offset):
            self._buffer[index % _BUFFER_BYTES] = value

    def _schedule_flag(self, delay_s: float, flag: int) -> None:
        self._scheduler.call_at(
            self._scheduler.now_s + delay_s, self._handle_timer, flag, self._operation_count
        )

    def _handle_timer(self, flag: int, operation_count: int) -> None:
        if operation_count == self._operation_count:
            self.raise_flags(flag)

    def raise_flags(self, flags: int) -> None:
        if flags & (_TX_DONE | _TIMEOUT):
            self._set_mode(ChipMode(self._settings[_FALLBACK][0] >> 4))
        was_high = self._flags & self._dio1_mask
        self._flags |= flags & self._flag_mask
        if self._flags & self._dio1_mask and not was_high:
            self._handle_edge()

    def handle_ready(self) -> None:
        if self.mode is ChipMode.TX:
            self.raise_flags(_TX_DONE)

    def handle_carrier(self, is_detected: bool) -> None:
        if not is_detected:
            self._finish_reception(_CRC_ERROR)
        elif self.mode is ChipMode.RX and self._frequency is not None:
            self._has_preamble = True
            self._operation_count += 1
            self._schedule_flag(
                self._lora.compute_preamble_s(3), _HEADER_VALID
            )  # 5 of 8 symbols have passed.
            self.raise_flags(_PREAMBLE)

    def receive_frame(self, frame: bytes, margin_db: float | None) -> None:
        if self._has_preamble and len(frame) <= self._settings[_PACKET][3]:
            snr_db, rssi_dbm = self._lora.compute_signal_levels(margin_db or 0)
            rssi_units = min(-2 * rssi_dbm, 255)
            self._packet_status = struct.pack("BbB", rssi_units, round(4 * snr_db), rssi_units)
            self._write_buffer(self._receive_offset, frame)
            self._buffer_status = bytes([len(frame), self._receive_offset])
            self._receive_offset = (self._receive_offset + len(frame)) % _BUFFER_BYTES
            self._finish_reception(0)

    def _finish_reception(self, error_flag: int) -> None:
        if self._has_preamble:
            self._set_mode(ChipMode.RX)
            self.raise_flags(_RX_DONE | error_flag)

"""The chip's commands, as the operations of a LoRa transceiver. Every failure raises `OSError`."""

import struct
from enum import IntEnum, IntFlag

from ridgemesh.core.lora import BANDWIDTHS_HZ
from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX
from ridgemesh.daemon.devices.sx126x.bus import Sx126xBus
from ridgemesh.node.modem_limits import TCXO_VOLTAGES_MV
from ridgemesh.node.modem_settings import ModemSettings
from ridgemesh.node.modem_timing import get_sx126x_preamble_symbol_count


class _Opcode(IntEnum):
    CLEAR_IRQ_STATUS = 0x02
    CLEAR_DEVICE_ERRORS = 0x07
    SET_IRQ_MASKS = 0x08
    WRITE_REGISTER = 0x0D
    WRITE_BUFFER = 0x0E
    GET_PACKET_TYPE = 0x11
    GET_IRQ_STATUS = 0x12
    GET_BUFFER_STATUS = 0x13
    GET_PACKET_STATUS = 0x14
    GET_DEVICE_ERRORS = 0x17
    READ_REGISTER = 0x1D
    READ_BUFFER = 0x1E
    SET_STANDBY = 0x80
    SET_RX = 0x82
    SET_TX = 0x83
    SET_FREQUENCY = 0x86
    CALIBRATE = 0x89
    SET_PACKET_TYPE = 0x8A
    SET_MODULATION = 0x8B
    SET_PACKET_PARAMETERS = 0x8C
    SET_POWER = 0x8E
    SET_BUFFER_ADDRESSES = 0x8F
    SET_FALLBACK_MODE = 0x93
    SET_AMPLIFIER = 0x95
    SET_TCXO = 0x97
    CALIBRATE_IMAGE = 0x98
    SET_ANTENNA_SWITCH = 0x9D
    GET_STATUS = 0xC0


class _Register(IntEnum):
    IQ_POLARITY = 0x0736
    SYNC_WORD = 0x0740
    TX_MODULATION = 0x0889
    RX_GAIN = 0x08AC
    TX_CLAMP = 0x08D8


class Interrupt(IntFlag):
    TX_DONE = 0x001
    RX_DONE = 0x002
    PREAMBLE_DETECTED = 0x004
    HEADER_VALID = 0x010
    HEADER_ERROR = 0x020
    CRC_ERROR = 0x040
    TIMEOUT = 0x200


_BANDWIDTH_CODES = dict(zip(BANDWIDTHS_HZ, (0, 8, 1, 9, 2, 10, 3, 4, 5, 6), strict=True))
_FREQUENCY_STEP_HZ = 32_000_000 / 2**25
_IMAGE_STEP_HZ = 4_000_000
_TIMER_STEPS_PER_S = 64_000
_TIMER_CONTINUOUS = 0xFFFFFF
_TCXO_START_S = 0.005
_STANDBY_RC, _STANDBY_OSCILLATOR = 0, 1
_FALLBACK_STANDBY_OSCILLATOR = 0x30
_MODE_RX = 5
_PACKET_TYPE_LORA = 1
_CALIBRATE_ALL = 0x7F
_HIGH_POWER_AMPLIFIER = 4, 7, 0, 1  # Duty cycle, size, device and a constant, for up to 22 dBm.
_RAMP_200_US = 4
_BOOSTED_GAIN = 0x96
_PRIVATE_SYNC_WORD = b"\x14\x24"
_OSCILLATOR_ERROR = 0x20


class Sx126xChip:
    """Between operations the oscillator keeps running, so that no change of mode waits for it."""

    def __init__(self, bus: Sx126xBus, settings: ModemSettings) -> None:
        assert settings.lora and settings.wiring
        self._bus, self._lora, self._tcxo_mv = bus, settings.lora, settings.wiring.tcxo_mv
        self._frequencies_hz = settings.frequencies_hz

    def configure_chip(self) -> None:
        """Reset the chip, and leave it in standby on frequency 0."""
        self._bus.reset_chip()
        self._write_command(_Opcode.SET_STANDBY, _STANDBY_RC)
        self._start_oscillator()
        lora = self._lora
        self._write_command(_Opcode.SET_PACKET_TYPE, _PACKET_TYPE_LORA)
        self._write_command(_Opcode.WRITE_REGISTER, *_Register.SYNC_WORD.to_bytes(2), *_PRIVATE_SYNC_WORD)
        if (
            response := self._read_response(_Opcode.READ_REGISTER, 2, *_Register.SYNC_WORD.to_bytes(2))
        ) != _PRIVATE_SYNC_WORD:
            raise OSError(f"no SX126x answers on SPI: a register reads 0x{response.hex()}; check the wiring")
        self._write_command(_Opcode.SET_ANTENNA_SWITCH, True)
        self._write_command(_Opcode.SET_FALLBACK_MODE, _FALLBACK_STANDBY_OSCILLATOR)
        self.set_frequency(0)
        self._write_command(_Opcode.SET_AMPLIFIER, *_HIGH_POWER_AMPLIFIER)
        self._write_command(_Opcode.SET_POWER, lora.power_dbm, _RAMP_200_US)
        modulation = lora.spreading_factor, _BANDWIDTH_CODES[lora.bandwidth_hz], lora.coding_rate - 4
        self._write_command(_Opcode.SET_MODULATION, *modulation, lora.is_low_data_rate)
        self._set_packet_size(LORA_PACKET_BYTES_MAX)
        # The vendor's corrections for 500 kHz, for a mismatched antenna, and for the IQ polarity.
        self._update_register(_Register.TX_MODULATION, 0x04, lora.bandwidth_hz != 500_000)
        self._update_register(_Register.TX_CLAMP, 0x1E, True)
        self._update_register(_Register.IQ_POLARITY, 0x04, True)
        self._write_command(_Opcode.WRITE_REGISTER, *_Register.RX_GAIN.to_bytes(2), _BOOSTED_GAIN)
        self._write_command(_Opcode.SET_BUFFER_ADDRESSES, 0, 0)
        self._write_command(_Opcode.SET_IRQ_MASKS, *struct.pack(">4H", sum(Interrupt), sum(Interrupt), 0, 0))
        self.enter_standby()
        self._check_device_errors()

    def _start_oscillator(self) -> None:
        """The calibration after a reset has failed if the oscillator had no supply, so repeat it."""
        if self._tcxo_mv is not None:
            step_count = round(_TCXO_START_S * _TIMER_STEPS_PER_S)
            self._write_command(
                _Opcode.SET_TCXO, TCXO_VOLTAGES_MV.index(self._tcxo_mv), *step_count.to_bytes(3)
            )
        self._write_command(_Opcode.CLEAR_DEVICE_ERRORS, 0, 0)
        self._write_command(_Opcode.CALIBRATE, _CALIBRATE_ALL)
        # One calibration covers the whole list, so a retune needs none.
        lowest_hz, highest_hz = min(self._frequencies_hz), max(self._frequencies_hz)
        self._write_command(
            _Opcode.CALIBRATE_IMAGE, lowest_hz // _IMAGE_STEP_HZ, highest_hz // _IMAGE_STEP_HZ + 1
        )

    def _check_device_errors(self) -> None:
        if errors := int.from_bytes(self._read_response(_Opcode.GET_DEVICE_ERRORS, 2)):
            hint = f"; its oscillator did not start with tcxo_mv={self._tcxo_mv}"
            raise OSError(f"SX126x reports errors 0x{errors:04x}{hint * bool(errors & _OSCILLATOR_ERROR)}")

    def check_settings(self) -> None:
        """A chip that has restarted, as after a dip in its supply, has another packet type and frequency."""
        if self._read_response(_Opcode.GET_PACKET_TYPE, 1)[0] != _PACKET_TYPE_LORA:
            raise ConnectionResetError("SX126x restarted and has lost its settings")

    def check_reception(self) -> None:
        self.check_settings()
        self._check_device_errors()
        if (mode := self._bus.exchange_bytes(bytes([_Opcode.GET_STATUS, 0]))[1] >> 4 & 7) != _MODE_RX:
            raise OSError(f"SX126x has left reception for {mode=}")

    def enter_standby(self) -> None:
        self._write_command(_Opcode.SET_STANDBY, _STANDBY_OSCILLATOR)

    def set_frequency(self, frequency: int) -> None:
        """Select an index into the list of frequencies. The chip must be in standby."""
        step_count = round(self._frequencies_hz[frequency] / _FREQUENCY_STEP_HZ)
        self._write_command(_Opcode.SET_FREQUENCY, *step_count.to_bytes(4))

    def start_reception(self) -> None:
        self._bus.select_antenna(is_transmitting=False)
        self._set_packet_size(LORA_PACKET_BYTES_MAX)
        self._write_command(_Opcode.SET_RX, *_TIMER_CONTINUOUS.to_bytes(3))

    def start_transmission(self, frame: bytes, timeout_s: float) -> None:
        """The chip must be in standby. It stops by itself after `timeout_s`, even if the host has stalled."""
        self._set_packet_size(len(frame))
        self._write_command(_Opcode.WRITE_BUFFER, 0, *frame)
        self.check_settings()
        self._bus.select_antenna(is_transmitting=True)
        step_count = min(round(timeout_s * _TIMER_STEPS_PER_S), _TIMER_CONTINUOUS - 1)
        self._write_command(_Opcode.SET_TX, *step_count.to_bytes(3))

    def take_interrupts(self) -> Interrupt:
        """Return the flags that are set, and clear only those."""
        if any(data := self._read_response(_Opcode.GET_IRQ_STATUS, 2)):
            self._write_command(_Opcode.CLEAR_IRQ_STATUS, *data)
        return Interrupt(int.from_bytes(data))

    def read_frame(self) -> tuple[bytes, float]:
        """Return the latest received frame and its margin."""
        size_bytes, offset = self._read_response(_Opcode.GET_BUFFER_STATUS, 2)
        rssi_units, snr_units = struct.unpack("Bbx", self._read_response(_Opcode.GET_PACKET_STATUS, 3))
        frame = self._read_response(_Opcode.READ_BUFFER, size_bytes, offset)
        return frame, self._lora.compute_margin_db(snr_units / 4, -rssi_units / 2)

    def _set_packet_size(self, size_bytes: int) -> None:
        """The packet has an explicit header, a CRC and standard IQ polarity."""
        preamble = get_sx126x_preamble_symbol_count(self._lora).to_bytes(2)
        self._write_command(_Opcode.SET_PACKET_PARAMETERS, *preamble, 0, size_bytes, 1, 0)

    def _update_register(self, register: _Register, mask: int, is_set: bool) -> None:
        (value,) = self._read_response(_Opcode.READ_REGISTER, 1, *register.to_bytes(2))
        self._write_command(_Opcode.WRITE_REGISTER, *register.to_bytes(2), value & ~mask | mask * is_set)

    def _write_command(self, opcode: _Opcode, *arguments: int) -> None:
        self._bus.write_command(bytes([opcode, *arguments]))

    def _read_response(self, opcode: _Opcode, size_bytes: int, *arguments: int) -> bytes:
        command = bytes([opcode, *arguments, 0])  # The chip sends its status before the data.
        return self._bus.exchange_bytes(command + bytes(size_bytes))[len(command) :]

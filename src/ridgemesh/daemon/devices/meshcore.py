"""The MeshCore KISS modem: standard KISS, and LoRa settings and reports under the hardware command."""

import asyncio
import logging
import struct
from collections.abc import Iterator
from enum import IntEnum
from itertools import count

from ridgemesh.core.lora import LoraSettings
from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX
from ridgemesh.daemon.devices.kiss import KissCommand, encode_kiss_frame
from ridgemesh.daemon.devices.lora_modem import LoraModem
from ridgemesh.daemon.host import get_uptime_s
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.node.modem_limits import find_bandwidth_error

PROTOCOL_VERSION = 2
RESPONSE_FLAG = 0x80  # Added to the subcommand of a query.
RADIO_FORMAT = struct.Struct("<IIBB")  # Frequency, bandwidth, spreading factor and coding rate.
POLL_INTERVAL_S = 5.0
SIGNAL_REPORT_TIMEOUT_S = 0.05
CONFIRMATION_TIMEOUT_S = 0.5  # Shorter than a board's boot, so that no restart follows a timely answer.

_FIRST_RELEASE = "1.19.0"  # The first firmware with `PROTOCOL_VERSION`.
_BATTERY_POLL_COUNT = 12  # The query blocks some boards for 10 ms, so only one poll in this many has it.
_REBOOT_FAILURE_COUNT = 3  # Consecutive failed transmissions.
_SERIAL_FLUSH_S = 0.1
_AGC_INTERVAL_S_MIN, _AGC_INTERVAL_S_DEFAULT = 4, 32
_SX127X_POWER_DBM_MAX = 17  # It accepts each value up to this one, and also 20.
_AIRTIME_TOLERANCE = 0.1  # Another bandwidth, spreading factor or coding rate differs by at least 12%.

_logger = logging.getLogger(__name__)


class Subcommand(IntEnum):
    SET_RADIO = 0x09
    SET_POWER = 0x0A
    GET_RADIO = 0x0B
    GET_POWER = 0x0C
    GET_AIRTIME = 0x0F
    GET_VERSION = 0x11
    GET_BATTERY = 0x13
    REBOOT = 0x18
    SET_AGC_INTERVAL = 0x1C
    DONE = 0xF0
    ERROR = 0xF1
    FRAME_SENT = 0xF8
    SIGNAL_REPORT = 0xF9


class ErrorCode(IntEnum):
    INVALID_LENGTH = 1
    INVALID_PARAMETER = 2
    UNSUPPORTED = 3
    UNKNOWN_COMMAND = 5
    BUSY = 7
    UNSUPPORTED_FEATURE = 8


_ERROR_NAMES = {bytes([code]): code.name.lower().replace("_", " ") for code in ErrorCode}


def encode_hardware_frame(subcommand: int, data: bytes = b"") -> bytes:
    return encode_kiss_frame(KissCommand.HARDWARE, bytes([subcommand]) + data)


def encode_radio_settings(lora: LoraSettings) -> bytes:
    return RADIO_FORMAT.pack(lora.frequency_hz, lora.bandwidth_hz, lora.spreading_factor, lora.coding_rate)


def _encode_agc_interval(interval_s: int) -> bytes:
    return encode_hardware_frame(Subcommand.SET_AGC_INTERVAL, interval_s.to_bytes(2, "little"))


def _generate_polls() -> Iterator[bytes]:
    for index in count():
        request = encode_hardware_frame(Subcommand.GET_RADIO)
        if index % _BATTERY_POLL_COUNT == 0:
            request += encode_hardware_frame(Subcommand.GET_BATTERY)
        if index == 1:  # The set-up's AGC reset has happened by now.
            request += _encode_agc_interval(_AGC_INTERVAL_S_DEFAULT)
        yield request


class MeshCoreModem(LoraModem):
    """Reads the settings before each frame and periodically.

    The firmware reports no restart, and after one it transmits on its built-in frequency.
    """

    firmware_name = "MeshCore"
    _held_frame: tuple[bytes, asyncio.TimerHandle] | None = None  # It waits for its signal report.
    _unsent_frame: tuple[bytes, asyncio.TimerHandle] | None = None  # It waits for the settings' confirmation.
    _confirmation_deadline_s = 0.0
    _pending_frame_count = 0  # Written, and neither finished nor rejected.
    _failure_count = 0
    _is_stalled: asyncio.Event

    def transmit_frame(self, frame: bytes) -> None:
        if self._unsent_frame is not None:
            self._count_failed_frame("the previous frame still awaits the confirmation of the settings")
        elif self._writer is not None:
            self._request_confirmation(frame)

    def _request_confirmation(self, frame: bytes) -> None:
        self._confirmation_deadline_s = get_uptime_s() + CONFIRMATION_TIMEOUT_S
        timer = asyncio.get_running_loop().call_later(CONFIRMATION_TIMEOUT_S, self._defer_confirmation, frame)
        self._unsent_frame = frame, timer
        self._write_bytes(encode_hardware_frame(Subcommand.GET_RADIO))

    def _defer_confirmation(self, frame: bytes) -> None:
        """First read any response buffered during a pause of the host, since it is stale."""
        timer = asyncio.get_running_loop().call_later(_SERIAL_FLUSH_S, self._request_confirmation, frame)
        self._unsent_frame = frame, timer

    def _write_confirmed_frame(self) -> None:
        if self._unsent_frame is not None and get_uptime_s() < self._confirmation_deadline_s:
            frame = self._unsent_frame[0]
            self._discard_unsent_frame()
            self._pending_frame_count += 1
            super().transmit_frame(frame)

    def _discard_unsent_frame(self) -> None:
        if self._unsent_frame is not None:
            self._unsent_frame[1].cancel()
            self._unsent_frame = None

    def _encode_request(self, command: int, data: bytes) -> bytes:
        return encode_hardware_frame(command, data)

    def _parse_response(self, command: int, payload: bytes) -> tuple[int, bytes] | None:
        if command != KissCommand.HARDWARE or not payload:
            return None
        if payload[0] == Subcommand.ERROR:
            name = _ERROR_NAMES.get(payload[1:], "unknown")
            raise OSError(f"MeshCore modem refused its set-up with error 0x{payload[1:].hex()}: {name}")
        return payload[0] - RESPONSE_FLAG, payload[1:]

    async def _configure_radio(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if bandwidth_error := find_bandwidth_error(self._lora):
            raise OSError(bandwidth_error)
        error_hint = (
            f"install the KISS modem firmware of MeshCore {_FIRST_RELEASE} or later, "
            f"which has protocol version {PROTOCOL_VERSION}"
        )
        try:
            responses = await self._exchange_commands(reader, writer, {Subcommand.GET_VERSION: b""})
        except TimeoutError as error:
            raise TimeoutError(f"{error}; {error_hint}") from None
        if (version := int.from_bytes(responses[Subcommand.GET_VERSION][:1])) < PROTOCOL_VERSION:
            raise OSError(f"MeshCore protocol version is {version}; {error_hint}")

        # A chip that rejects a power keeps its previous one, which must not be the higher built-in value.
        powers_dbm = sorted({min(self._lora.power_dbm, _SX127X_POWER_DBM_MAX), self._lora.power_dbm})
        writer.write(
            encode_hardware_frame(Subcommand.SET_RADIO, encode_radio_settings(self._lora))
            + b"".join(encode_hardware_frame(Subcommand.SET_POWER, dbm.to_bytes()) for dbm in powers_dbm)
            # The transmit delay is silence after channel access, in which a neighbor may start too.
            + encode_kiss_frame(KissCommand.TRANSMIT_DELAY, b"\0")
            # These settings leave an SX127x in standby until its next AGC reset.
            + _encode_agc_interval(_AGC_INTERVAL_S_MIN)
            + encode_hardware_frame(Subcommand.GET_AIRTIME, LORA_PACKET_BYTES_MAX.to_bytes())
        )
        responses = await self._exchange_commands(
            reader, writer, {Subcommand.GET_RADIO: b"", Subcommand.GET_POWER: b""}
        )
        self._check_radio_settings(responses[Subcommand.GET_RADIO])
        if (power_dbm := int.from_bytes(responses[Subcommand.GET_POWER])) != self._lora.power_dbm:
            raise OSError(f"MeshCore modem reports {power_dbm=}, expected {self._lora.power_dbm}")
        if airtime_data := responses.get(Subcommand.GET_AIRTIME):
            self._check_airtime(int.from_bytes(airtime_data, "little"))

    def _check_airtime(self, airtime_ms: int) -> None:
        """Verify the settings by their airtime. The other queries only echo the requested values."""
        expected_ms = round(1000 * self.parameters.get_airtime_s(LORA_PACKET_BYTES_MAX))
        if abs(airtime_ms - expected_ms) > _AIRTIME_TOLERANCE * expected_ms:
            raise OSError(
                f"MeshCore modem reports {airtime_ms=} for {LORA_PACKET_BYTES_MAX} bytes, expected "
                f"{expected_ms}: its chip has rejected bandwidth_hz, spreading_factor or coding_rate"
            )

    def _check_radio_settings(self, data: bytes) -> None:
        if len(data) != RADIO_FORMAT.size:
            raise OSError(f"MeshCore radio settings have {len(data)} bytes, expected {RADIO_FORMAT.size}")
        if not any(data):
            raise ConnectionResetError("MeshCore modem restarted and has no radio settings")
        names = "frequency_hz", "bandwidth_hz", "spreading_factor", "coding_rate"
        for name, actual in zip(names, RADIO_FORMAT.unpack(data), strict=True):
            if actual != (expected := getattr(self._lora, name)):
                raise OSError(f"MeshCore modem reports {name}={actual}, expected {expected}")

    async def _receive_frames(self, reader: asyncio.StreamReader) -> None:
        self._pending_frame_count, self._failure_count, self._is_stalled = 0, 0, asyncio.Event()
        polling = self._poll_device(_generate_polls(), POLL_INTERVAL_S, queued_frame_count=1)
        try:
            await wait_for_first([super()._receive_frames(reader), polling, self._reboot_stalled_modem()])
        finally:
            self._discard_unsent_frame()

    async def _reboot_stalled_modem(self) -> None:
        await self._is_stalled.wait()
        self._write_bytes(encode_hardware_frame(Subcommand.REBOOT))
        self._writer = None  # No frame may follow.
        await asyncio.sleep(_SERIAL_FLUSH_S)
        raise OSError(
            f"MeshCore modem failed {_REBOOT_FAILURE_COUNT} transmissions in a row and was rebooted"
        )

    def _handle_frame(self, command: int, payload: bytes) -> None:
        if command == KissCommand.DATA:
            self._release_frame(None)
            timer = asyncio.get_running_loop().call_later(SIGNAL_REPORT_TIMEOUT_S, self._release_frame, None)
            self._held_frame = payload, timer
        elif command == KissCommand.HARDWARE and payload:
            self._handle_hardware_frame(payload[0], payload[1:])

    def _handle_hardware_frame(self, subcommand: int, data: bytes) -> None:
        if subcommand == Subcommand.SIGNAL_REPORT and len(data) == 2:
            self._release_frame(self._compute_margin_db(data[:1], int.from_bytes(data[1:], signed=True)))
        elif subcommand == Subcommand.FRAME_SENT:
            self._handle_frame_end(is_sent=data == b"\x01")
        elif subcommand == Subcommand.ERROR and data == bytes([ErrorCode.BUSY]):
            self._handle_busy_error()
        elif subcommand == Subcommand.GET_RADIO + RESPONSE_FLAG:
            self._unanswered_poll_count = 0
            self._check_radio_settings(data)
            self._write_confirmed_frame()
        elif subcommand == Subcommand.GET_BATTERY + RESPONSE_FLAG and len(data) == 2 and any(data):
            self.readings["battery_voltage_v"] = int.from_bytes(data, "little") / 1000

    def _handle_frame_end(self, is_sent: bool) -> None:
        self._pending_frame_count = 0
        self._failure_count = 0 if is_sent else self._failure_count + 1
        if not is_sent:
            self._count_failed_frame("transmission failed")
        if self._failure_count >= _REBOOT_FAILURE_COUNT:
            self._is_stalled.set()
        self._driver.call_handler(self._driver.node.handle_modem_ready)

    def _handle_busy_error(self) -> None:
        """The same code rejects a second frame, and reports that the modem dropped output to the host."""
        if self._pending_frame_count > 1:
            self._pending_frame_count -= 1
            self._count_failed_frame("the previous frame is still pending")  # Its report is still to come.
        else:
            self.readings["output_overflow_count"] = self.readings.get("output_overflow_count", 0) + 1

    def _release_frame(self, margin_db: float | None) -> None:
        if self._held_frame is not None:
            (frame, timer), self._held_frame = self._held_frame, None
            timer.cancel()
            self._driver.call_handler(self._driver.node.receive_radio_frame, frame, margin_db)

    def _count_failed_frame(self, reason: str) -> None:
        self.readings["failed_frame_count"] = self.readings.get("failed_frame_count", 0) + 1
        if self.readings["failed_frame_count"] == 1:
            _logger.warning("modem %s did not send a frame: %s", self.address, reason)

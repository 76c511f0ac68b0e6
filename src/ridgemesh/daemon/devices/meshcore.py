"""The MeshCore KISS modem: standard KISS, and LoRa settings and reports under the hardware command."""

import asyncio
import logging
import struct
from enum import IntEnum

from ridgemesh.core.lora import LoraSettings
from ridgemesh.daemon.devices.kiss import KissCommand, encode_kiss_frame
from ridgemesh.daemon.devices.lora_modem import LoraModem
from ridgemesh.daemon.tasks import wait_for_first

PROTOCOL_VERSION = 2
RESPONSE_FLAG = 0x80  # Added to the subcommand of a query.
RADIO_FORMAT = struct.Struct("<IIBB")  # Frequency, bandwidth, spreading factor and coding rate.
POLL_INTERVAL_S = 5.0
SIGNAL_REPORT_TIMEOUT_S = 0.05

_logger = logging.getLogger(__name__)


class Subcommand(IntEnum):
    SET_RADIO = 0x09
    SET_POWER = 0x0A
    GET_RADIO = 0x0B
    GET_POWER = 0x0C
    GET_VERSION = 0x11
    GET_BATTERY = 0x13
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


class MeshCoreModem(LoraModem):
    """Polls the settings, because the firmware reports no restart and then has none."""

    firmware_name = "MeshCore"
    _held_frame: tuple[bytes, asyncio.TimerHandle] | None = None  # It waits for its signal report.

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
        error_hint = (
            f"install the MeshCore KISS modem firmware with protocol version {PROTOCOL_VERSION} or later"
        )
        try:
            responses = await self._exchange_commands(reader, writer, {Subcommand.GET_VERSION: b""})
        except TimeoutError as error:
            raise TimeoutError(f"{error}; {error_hint}") from None
        if (version := int.from_bytes(responses[Subcommand.GET_VERSION][:1])) < PROTOCOL_VERSION:
            raise OSError(f"MeshCore protocol version is {version}; {error_hint}")

        writer.write(
            encode_hardware_frame(Subcommand.SET_RADIO, encode_radio_settings(self._lora))
            + encode_hardware_frame(Subcommand.SET_POWER, self._lora.power_dbm.to_bytes())
            # The transmit delay is silence after channel access, in which a neighbor may start too.
            + encode_kiss_frame(KissCommand.TRANSMIT_DELAY, b"\0")
        )
        responses = await self._exchange_commands(
            reader, writer, {Subcommand.GET_RADIO: b"", Subcommand.GET_POWER: b""}
        )
        self._check_radio_settings(responses[Subcommand.GET_RADIO])
        if (power_dbm := int.from_bytes(responses[Subcommand.GET_POWER])) != self._lora.power_dbm:
            raise OSError(f"MeshCore modem reports {power_dbm=}, expected {self._lora.power_dbm}")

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
        request = encode_hardware_frame(Subcommand.GET_RADIO) + encode_hardware_frame(Subcommand.GET_BATTERY)
        polling = self._poll_device(request, POLL_INTERVAL_S, queued_frame_count=1)
        await wait_for_first([super()._receive_frames(reader), polling])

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
            if data != b"\x01":
                self._count_failed_frame("transmission failed")
            self._driver.call_handler(self._driver.node.handle_modem_ready)
        elif subcommand == Subcommand.ERROR and data == bytes([ErrorCode.BUSY]):
            self._count_failed_frame("the previous frame is still pending")  # Its report is still to come.
        elif subcommand == Subcommand.GET_RADIO + RESPONSE_FLAG:
            self._unanswered_poll_count = 0
            self._check_radio_settings(data)
        elif subcommand == Subcommand.GET_BATTERY + RESPONSE_FLAG and len(data) == 2 and any(data):
            self.readings["battery_voltage_v"] = int.from_bytes(data, "little") / 1000

    def _release_frame(self, margin_db: float | None) -> None:
        if self._held_frame is not None:
            (frame, timer), self._held_frame = self._held_frame, None
            timer.cancel()
            self._driver.call_handler(self._driver.node.receive_radio_frame, frame, margin_db)

    def _count_failed_frame(self, reason: str) -> None:
        count = self.readings["failed_frame_count"] = self.readings.get("failed_frame_count", 0) + 1
        if count == 1:
            _logger.warning("modem %s did not send a frame: %s", self.address, reason)

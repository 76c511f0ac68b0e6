"""The RNode LoRa modem: KISS framing with its own commands.

Its READY reports only free queue space, not the end of a frame, so it is not passed on to the node.
"""

import asyncio
import math
from enum import IntEnum
from itertools import repeat

from ridgemesh.core.lora import LoraSettings
from ridgemesh.daemon.devices.kiss import KissCommand, encode_kiss_frame
from ridgemesh.daemon.devices.lora_modem import LoraModem
from ridgemesh.daemon.host import get_uptime_s
from ridgemesh.daemon.tasks import wait_for_first
from ridgemesh.radio.duty_cycle import WINDOW_S

DETECT_REQUEST = b"\x73"
DETECT_RESPONSE = b"\x46"
RADIO_OFF = b"\x00"
RADIO_ON = b"\x01"
RADIO_STATE_QUERY = b"\xff"
RSSI_OFFSET_DB = 157
POLL_INTERVAL_S = 5.0

_QUEUED_FRAME_COUNT_MAX = 32  # What a node writes in 6 minutes of busy channel. They leave back to back.
_UNITS_PER_PERCENT = 100
_CHANNEL_REPORT_BYTES = 11
_FIRMWARE_VERSION_MIN = (1, 52)
_FREQUENCY_TOLERANCE_HZ = 100
_ERROR_NAMES = {
    b"\x01": "the radio did not start",
    b"\x02": "transmission failed",
    b"\x03": "EEPROM is locked",
    b"\x04": "queue is full",
    b"\x05": "memory is low",
    b"\x06": "modem timeout",
}


class RNodeCommand(IntEnum):
    FREQUENCY_HZ = 0x01
    BANDWIDTH_HZ = 0x02
    POWER_DBM = 0x03
    SPREADING_FACTOR = 0x04
    CODING_RATE = 0x05
    RADIO_STATE = 0x06
    DETECT = 0x08
    LONG_AIRTIME_LIMIT = 0x0C
    RSSI = 0x23
    CHANNEL_REPORT = 0x25
    BATTERY = 0x27
    FIRMWARE_VERSION = 0x50
    RESET = 0x55
    ERROR = 0x90


def encode_rnode_settings(lora: LoraSettings) -> dict[IntEnum, bytes]:
    return {
        RNodeCommand.FREQUENCY_HZ: lora.frequency_hz.to_bytes(4),
        RNodeCommand.BANDWIDTH_HZ: lora.bandwidth_hz.to_bytes(4),
        RNodeCommand.POWER_DBM: lora.power_dbm.to_bytes(1),
        RNodeCommand.SPREADING_FACTOR: lora.spreading_factor.to_bytes(1),
        RNodeCommand.CODING_RATE: lora.coding_rate.to_bytes(1),
    }


def _check_error_frame(command: int, payload: bytes) -> None:
    if command == RNodeCommand.ERROR:
        raise OSError(f"RNode reports error 0x{payload.hex()}: {_ERROR_NAMES.get(payload, 'unknown')}")


def _check_setting(command: IntEnum, request: bytes, response: bytes) -> None:
    expected, actual = int.from_bytes(request), int.from_bytes(response)
    if abs(actual - expected) > _FREQUENCY_TOLERANCE_HZ * (command is RNodeCommand.FREQUENCY_HZ):
        raise OSError(f"RNode reports {command.name.lower()}={actual}, expected {expected}")


class RNodeModem(LoraModem):
    """Polls the radio's state, because the firmware reports a restart only once."""

    firmware_name = "RNode"
    _rssi_dbm: int | None = None  # Of the next frame, which the RSSI and then the SNR precede.
    # Shares of the last hour's airtime, in the firmware's units.
    _used_units = 0  # As of the latest report, including what the firmware had lost.
    _lost_units, _lost_at_s = 0, -math.inf  # Missing from the firmware's history since its set-up.
    _is_first_report = True
    _limit_units = 0

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        """Do nothing: the firmware controls channel access, and reads these commands as LoRa settings."""

    def _encode_request(self, command: int, data: bytes) -> bytes:
        return encode_kiss_frame(command, data)

    def _parse_response(self, command: int, payload: bytes) -> tuple[int, bytes]:
        _check_error_frame(command, payload)
        return command, payload

    async def _configure_radio(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        responses = await self._exchange_commands(
            reader, writer, {RNodeCommand.DETECT: DETECT_REQUEST, RNodeCommand.FIRMWARE_VERSION: b"\0"}
        )
        if (response := responses[RNodeCommand.DETECT]) != DETECT_RESPONSE:
            raise OSError(f"device is not an RNode: detect response is 0x{response.hex()}")
        if (version := tuple(responses[RNodeCommand.FIRMWARE_VERSION])) < _FIRMWARE_VERSION_MIN:
            raise OSError(f"RNode firmware version is {version}, expected at least {_FIRMWARE_VERSION_MIN}")

        # While the radio is on, a device that was saved in TNC mode echoes settings without applying them.
        await self._exchange_commands(reader, writer, {RNodeCommand.RADIO_STATE: RADIO_OFF})
        # The node cannot see when queued frames leave, so the firmware applies the duty cycle too.
        self._limit_units, self._is_first_report = self._compute_limit_units(self._used_units), True
        writer.write(encode_kiss_frame(RNodeCommand.LONG_AIRTIME_LIMIT, self._limit_units.to_bytes(2)))
        requests = encode_rnode_settings(self._lora) | {RNodeCommand.RADIO_STATE: RADIO_ON}
        responses = await self._exchange_commands(reader, writer, requests)
        for command, request in requests.items():
            _check_setting(command, request, responses[command])

    async def _receive_frames(self, reader: asyncio.StreamReader) -> None:
        await wait_for_first([super()._receive_frames(reader), self._poll_radio_state()])

    async def _poll_radio_state(self) -> None:
        await asyncio.sleep(POLL_INTERVAL_S)  # The set-up has just confirmed the state.
        request = encode_kiss_frame(RNodeCommand.RADIO_STATE, RADIO_STATE_QUERY)
        await self._poll_device(repeat(request), POLL_INTERVAL_S, _QUEUED_FRAME_COUNT_MAX)

    def _compute_limit_units(self, lost_units: int) -> int:
        percent = self.parameters.duty_cycle_percent
        return max(1, round(percent * _UNITS_PER_PERCENT) - lost_units * (percent < 100))  # 0 is no limit.

    def _handle_airtime_report(self, reported_units: int) -> None:
        """Switching the radio off clears an ESP32's history, so subtract that airtime over an hour."""
        now_s = get_uptime_s()
        if self._is_first_report:
            self._is_first_report = False
            self._lost_units, self._lost_at_s = max(0, self._used_units - reported_units), now_s
        lost_units = math.ceil(self._lost_units * max(0, 1 - (now_s - self._lost_at_s) / WINDOW_S))
        self._used_units = reported_units + lost_units
        self.readings["airtime_percent"] = self._used_units / _UNITS_PER_PERCENT
        if (limit_units := self._compute_limit_units(lost_units)) != self._limit_units:
            self._limit_units = limit_units
            self._write_bytes(encode_kiss_frame(RNodeCommand.LONG_AIRTIME_LIMIT, limit_units.to_bytes(2)))

    def _handle_frame(self, command: int, payload: bytes) -> None:
        _check_error_frame(command, payload)
        if command == RNodeCommand.RESET or (command, payload) == (RNodeCommand.RADIO_STATE, RADIO_OFF):
            raise ConnectionResetError("RNode restarted or switched its radio off")
        if command == RNodeCommand.RADIO_STATE:
            self._unanswered_poll_count = 0
        elif command == RNodeCommand.RSSI and len(payload) == 1:
            self._rssi_dbm = payload[0] - RSSI_OFFSET_DB
        elif command == KissCommand.SIGNAL_REPORT and len(payload) == 1:
            self._margin_db = self._compute_margin_db(payload, self._rssi_dbm)
        elif command == RNodeCommand.CHANNEL_REPORT and len(payload) == _CHANNEL_REPORT_BYTES:
            self._handle_airtime_report(int.from_bytes(payload[2:4]))
        elif command == RNodeCommand.BATTERY and len(payload) == 2:
            self.readings["battery_percent"] = min(payload[1], 100)
        elif command == KissCommand.DATA:
            self._rssi_dbm = None
            super()._handle_frame(command, payload)
        elif RNodeCommand.FREQUENCY_HZ <= command <= RNodeCommand.CODING_RATE:
            setting = RNodeCommand(command)
            _check_setting(setting, encode_rnode_settings(self._lora)[setting], payload)

"""The RNode LoRa modem: KISS framing with its own commands."""

import asyncio
from enum import IntEnum

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.kiss import SIGNAL_UNITS_PER_DB, KissCommand, KissDecoder, encode_kiss_frame
from ridgemesh.daemon.modem import READ_SIZE_BYTES, KissModem
from ridgemesh.node.config import ModemAddress
from ridgemesh.node.modem_settings import RNODE_MTU_BYTES, describe_lora_modem

BOOT_DELAY_S = 2.0  # Opening the port resets many boards.
RESPONSE_TIMEOUT_S = 3.0

_FIRMWARE_VERSION_MIN = (1, 52)
_FREQUENCY_TOLERANCE_HZ = 100
_DETECT_REQUEST = b"\x73"
_DETECT_RESPONSE = b"\x46"
_RADIO_OFF = b"\x00"
_ERROR_NAMES = {
    b"\x01": "the radio did not start",
    b"\x02": "transmission failed",
    b"\x03": "EEPROM is locked",
    b"\x04": "queue is full",
    b"\x05": "memory is low",
    b"\x06": "modem timeout",
}


class _Command(IntEnum):
    FREQUENCY_HZ = 0x01
    BANDWIDTH_HZ = 0x02
    POWER_DBM = 0x03
    SPREADING_FACTOR = 0x04
    CODING_RATE = 0x05
    RADIO_STATE = 0x06
    DETECT = 0x08
    FIRMWARE_VERSION = 0x50
    RESET = 0x55
    ERROR = 0x90


def _check_error_report(command: int, payload: bytes) -> None:
    if command == _Command.ERROR:
        raise OSError(f"RNode reports error 0x{payload.hex()}: {_ERROR_NAMES.get(payload, 'unknown')}")


async def _exchange_commands(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, requests: dict[_Command, bytes]
) -> dict[int, bytes]:
    """Send `requests` and return the latest response to each command."""
    writer.write(b"".join(encode_kiss_frame(*request) for request in requests.items()))
    decoder = KissDecoder(RNODE_MTU_BYTES)
    responses: dict[int, bytes] = {}
    try:
        async with asyncio.timeout(RESPONSE_TIMEOUT_S):
            while not responses.keys() >= requests.keys():
                if not (data := await reader.read(READ_SIZE_BYTES)):
                    raise ConnectionResetError("closed by the modem during set-up")
                for command, payload in decoder.decode_frames(data):
                    _check_error_report(command, payload)
                    responses[command] = payload
    except TimeoutError:
        names = ", ".join(command.name.lower() for command in requests if command not in responses)
        raise TimeoutError(f"no RNode response to {names} within {RESPONSE_TIMEOUT_S} s") from None
    return responses


class RNodeModem(KissModem):
    """Counts as connected, and so transmits, only after the device has confirmed every setting."""

    def __init__(self, address: ModemAddress, parameters: RadioParameters, driver: NodeDriver) -> None:
        super().__init__(address, parameters, driver)
        assert self.settings.lora is not None
        self._lora = self.settings.lora
        self.parameters = describe_lora_modem(address.scheme, self._lora, parameters)

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        """Do nothing: the firmware controls channel access, and reads these commands as LoRa settings."""

    async def _prepare_device(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(BOOT_DELAY_S)
        requests = {_Command.DETECT: _DETECT_REQUEST, _Command.FIRMWARE_VERSION: b"\0"}
        responses = await _exchange_commands(reader, writer, requests)
        if responses[_Command.DETECT] != _DETECT_RESPONSE:
            raise OSError(f"device is not an RNode: detect response is 0x{responses[_Command.DETECT].hex()}")
        if (version := tuple(responses[_Command.FIRMWARE_VERSION])) < _FIRMWARE_VERSION_MIN:
            raise OSError(f"RNode firmware version is {version}, expected at least {_FIRMWARE_VERSION_MIN}")

        requests = {
            _Command.FREQUENCY_HZ: self._lora.frequency_hz.to_bytes(4),
            _Command.BANDWIDTH_HZ: self._lora.bandwidth_hz.to_bytes(4),
            _Command.POWER_DBM: self._lora.power_dbm.to_bytes(1),
            _Command.SPREADING_FACTOR: self._lora.spreading_factor.to_bytes(1),
            _Command.CODING_RATE: self._lora.coding_rate.to_bytes(1),
            _Command.RADIO_STATE: b"\x01",
        }
        responses = await _exchange_commands(reader, writer, requests)
        for command, request in requests.items():
            expected, actual = int.from_bytes(request), int.from_bytes(responses[command])
            if abs(actual - expected) > (_FREQUENCY_TOLERANCE_HZ if command is _Command.FREQUENCY_HZ else 0):
                raise OSError(f"RNode reports {command.name.lower()}={actual}, expected {expected}")

    def _handle_frame(self, command: int, payload: bytes) -> None:
        _check_error_report(command, payload)
        if command == _Command.RESET or (command, payload) == (_Command.RADIO_STATE, _RADIO_OFF):
            raise ConnectionResetError("RNode restarted or switched its radio off")
        if command == KissCommand.SIGNAL_REPORT and len(payload) == 1:
            self._margin_db = (
                int.from_bytes(payload, signed=True) / SIGNAL_UNITS_PER_DB - self._lora.snr_min_db
            )
        elif command == KissCommand.DATA:  # An RNode's READY is flow control, not the end of a frame.
            super()._handle_frame(command, payload)

"""Presents modems of the radio medium on pseudo-terminals, in the serial protocols of their firmware."""

import asyncio
import os
import tty
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlencode

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX
from ridgemesh.daemon.devices.kiss import (
    SLOT_UNIT_S,
    KissCommand,
    KissDecoder,
    encode_kiss_frame,
    encode_signal_level,
)
from ridgemesh.daemon.devices.meshcore import (
    PROTOCOL_VERSION,
    RADIO_FORMAT,
    RESPONSE_FLAG,
    ErrorCode,
    Subcommand,
    encode_hardware_frame,
    encode_radio_settings,
)
from ridgemesh.daemon.devices.rnode import (
    DETECT_REQUEST,
    DETECT_RESPONSE,
    RADIO_ON,
    RADIO_STATE_QUERY,
    RSSI_OFFSET_DB,
    RNodeCommand,
    encode_rnode_settings,
)
from ridgemesh.node.config import ModemAddress
from ridgemesh.testbed.cluster.modem_server import BUFFER_BYTES_MAX, ModemServer
from ridgemesh.testbed.sim.modems import LORA_SETTINGS

BATTERY_VOLTAGE_MV = 3900

_MESHCORE_TRANSMIT_DELAY_S = 0.5
_RNODE_FIRMWARE_VERSION = bytes([1, 80])
_LORA_QUERY = f"?{urlencode(LORA_SETTINGS._asdict())}"


class SerialModemServer(ModemServer):
    """A KISS TNC. Its port exists from `open_port` until `close_port`."""

    _scheme, _query = "kiss+serial", ""

    def open_port(self, path: Path) -> ModemAddress:
        """Create a pseudo-terminal with a symbolic link at `path`, and return the modem's URL."""
        self._path, self._decoder = path.absolute(), KissDecoder(BUFFER_BYTES_MAX)
        try:
            if path.is_symlink():
                path.unlink()
            # The terminal stays open here too, or reads would fail while no node has it open.
            self._controller, self._terminal = os.openpty()
            path.symlink_to(os.ttyname(self._terminal))
        except OSError as error:
            raise InputError(f"cannot create a serial port at {path}: {error.strerror}") from error
        tty.setraw(self._terminal)
        os.set_blocking(self._controller, False)
        asyncio.get_running_loop().add_reader(self._controller, self._read_commands)
        return ModemAddress(self._scheme, f"{self._path}{self._query}")

    def close_port(self) -> None:
        self._scheduler.advance_clock()
        self.modem.power_off()
        asyncio.get_running_loop().remove_reader(self._controller)
        os.close(self._controller)
        os.close(self._terminal)
        self._path.unlink(missing_ok=True)

    def _read_commands(self) -> None:
        with suppress(BlockingIOError):
            for command, data in self._decoder.decode_frames(os.read(self._controller, BUFFER_BYTES_MAX)):
                self.execute_command(command, data)

    def _write_bytes(self, data: bytes) -> None:
        with suppress(BlockingIOError):  # A serial line loses what its host does not read.
            os.write(self._controller, data)


class MeshCoreServer(SerialModemServer):
    """Accepts any frequency and power, but only the modulation of `LORA_SETTINGS`."""

    _scheme, _query = "meshcore", _LORA_QUERY

    def power_on(self) -> None:
        self._radio_settings, self._power = bytes(RADIO_FORMAT.size), b"\0"
        self._transmit_delay_s, self._is_frame_pending = _MESHCORE_TRANSMIT_DELAY_S, False
        super().power_on()

    def receive_frame(self, frame: bytes, margin_db: float | None) -> None:
        data = encode_kiss_frame(KissCommand.DATA, frame)
        if margin_db is not None:
            snr_db, rssi_dbm = LORA_SETTINGS.compute_signal_levels(margin_db)
            report = encode_signal_level(snr_db) + max(rssi_dbm, -128).to_bytes(signed=True)
            data += encode_hardware_frame(Subcommand.SIGNAL_REPORT, report)
        if any(self._radio_settings):
            self._write_bytes(data)

    def handle_ready(self) -> None:
        self._is_frame_pending = False
        self._write_bytes(encode_hardware_frame(Subcommand.FRAME_SENT, b"\x01"))

    def _apply_command(self, command: int, data: bytes) -> None:
        if command == KissCommand.DATA:
            self._accept_frame(data)
        elif command == KissCommand.HARDWARE and data:
            self._write_bytes(encode_hardware_frame(*self._answer_request(data[0], data[1:])))
        elif command == KissCommand.TRANSMIT_DELAY and data:
            self._transmit_delay_s = data[0] * SLOT_UNIT_S
        else:
            super()._apply_command(command, data)

    def _accept_frame(self, frame: bytes) -> None:
        if self._is_frame_pending:
            self._write_bytes(encode_hardware_frame(Subcommand.ERROR, bytes([ErrorCode.BUSY])))
        elif 0 < len(frame) <= LORA_PACKET_BYTES_MAX and any(self._radio_settings):
            self._is_frame_pending = True
            # The firmware waits after channel access. Nodes set the delay to 0, where the order is moot.
            self._scheduler.call_at(
                self._scheduler.now_s + self._transmit_delay_s, self.modem.transmit_frame, frame
            )

    def _answer_request(self, subcommand: int, data: bytes) -> tuple[int, bytes]:
        answers: dict[int, bytes] = {
            Subcommand.GET_RADIO: self._radio_settings,
            Subcommand.GET_POWER: self._power,
            Subcommand.GET_VERSION: bytes([PROTOCOL_VERSION, 0]),
            Subcommand.GET_BATTERY: BATTERY_VOLTAGE_MV.to_bytes(2, "little"),
        }
        if subcommand in answers:
            return subcommand + RESPONSE_FLAG, answers[subcommand]
        if subcommand == Subcommand.SET_POWER and len(data) == 1:
            self._power = data
        elif subcommand == Subcommand.SET_RADIO and data[4:] == encode_radio_settings(LORA_SETTINGS)[4:]:
            self._radio_settings = data
        elif subcommand in (Subcommand.SET_POWER, Subcommand.SET_RADIO):
            return Subcommand.ERROR, bytes([ErrorCode.INVALID_PARAMETER])
        else:
            return Subcommand.ERROR, bytes([ErrorCode.UNKNOWN_COMMAND])
        return Subcommand.DONE, b""


class RNodeServer(SerialModemServer):
    """Echoes any frequency and power, but answers with the modulation of `LORA_SETTINGS`."""

    _scheme, _query = "rnode", _LORA_QUERY

    def power_on(self) -> None:
        self._is_radio_on = False
        super().power_on()

    def receive_frame(self, frame: bytes, margin_db: float | None) -> None:
        data = b""
        if margin_db is not None:
            snr_db, rssi_dbm = LORA_SETTINGS.compute_signal_levels(margin_db)
            data += encode_kiss_frame(RNodeCommand.RSSI, (rssi_dbm + RSSI_OFFSET_DB).to_bytes())
            data += encode_kiss_frame(KissCommand.SIGNAL_REPORT, encode_signal_level(snr_db))
        if self._is_radio_on:
            self._write_bytes(data + encode_kiss_frame(KissCommand.DATA, frame))

    def _apply_command(self, command: int, data: bytes) -> None:
        if command == KissCommand.DATA:
            if self._is_radio_on:
                self.modem.transmit_frame(data)
            return
        if command == RNodeCommand.RADIO_STATE and data != RADIO_STATE_QUERY:
            self._is_radio_on = data == RADIO_ON
        answers: dict[int, bytes] = {
            **{int(key): value for key, value in encode_rnode_settings(LORA_SETTINGS).items()},
            RNodeCommand.FREQUENCY_HZ: data,
            RNodeCommand.POWER_DBM: data,
            RNodeCommand.RADIO_STATE: self._is_radio_on.to_bytes(),
            RNodeCommand.DETECT: DETECT_RESPONSE if data == DETECT_REQUEST else b"",
            RNodeCommand.FIRMWARE_VERSION: _RNODE_FIRMWARE_VERSION,
        }
        if answer := answers.get(command):
            self._write_bytes(encode_kiss_frame(command, answer))


SERIAL_SERVER_CLASSES = {"plain": SerialModemServer, "meshcore": MeshCoreServer, "rnode": RNodeServer}

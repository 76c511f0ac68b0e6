"""Presents modems of the radio medium on pseudo-terminals, in the serial protocols of their firmware."""

from urllib.parse import urlencode

from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX
from ridgemesh.daemon.devices.kiss import (
    SLOT_UNIT_S,
    KissCommand,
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
from ridgemesh.node.modem_settings import TNC_PARAMETERS
from ridgemesh.testbed.cluster.sx126x_server import Sx126xServer
from ridgemesh.testbed.cluster.terminal_server import SerialModemServer
from ridgemesh.testbed.sim.modems import LORA_SETTINGS, describe_modem

BATTERY_VOLTAGE_MV = 3900

_MESHCORE_TRANSMIT_DELAY_S = 0.5
_RNODE_FIRMWARE_VERSION = bytes([1, 80])
_LORA_QUERY = f"?{urlencode(LORA_SETTINGS._asdict())}"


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
        if subcommand == Subcommand.GET_AIRTIME and len(data) == 1:
            airtime_s = describe_modem("meshcore", TNC_PARAMETERS).get_airtime_s(data[0])
            answers[subcommand] = int(1000 * airtime_s).to_bytes(4, "little")
        if subcommand in answers:
            return subcommand + RESPONSE_FLAG, answers[subcommand]
        if subcommand == Subcommand.SET_POWER and len(data) == 1:
            self._power = data
        elif subcommand == Subcommand.SET_RADIO and data[4:] == encode_radio_settings(LORA_SETTINGS)[4:]:
            self._radio_settings = data
        elif subcommand in (Subcommand.SET_POWER, Subcommand.SET_RADIO):
            return Subcommand.ERROR, bytes([ErrorCode.INVALID_PARAMETER])
        elif subcommand != Subcommand.SET_AGC_INTERVAL:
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


SERIAL_SERVER_CLASSES = {
    "plain": SerialModemServer,
    "meshcore": MeshCoreServer,
    "rnode": RNodeServer,
    "sx126x": Sx126xServer,
}

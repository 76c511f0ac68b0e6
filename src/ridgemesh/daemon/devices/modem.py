"""What all modem drivers share, and a KISS modem on a TCP connection or a serial port."""

import asyncio
import socket
import termios
from abc import ABC, abstractmethod
from dataclasses import replace

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices.encapsulation import create_encapsulation
from ridgemesh.daemon.devices.kiss import (
    SIGNAL_UNITS_PER_DB,
    SLOT_UNIT_S,
    KissCommand,
    KissDecoder,
    encode_kiss_frame,
)
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.reconnect import CONNECT_TIMEOUT_S, Reconnector, Streams, open_tcp_streams
from ridgemesh.node.config import ModemAddress, parse_tcp_address
from ridgemesh.node.modem_settings import parse_modem_settings

READ_SIZE_BYTES = 2048
WRITE_BUFFER_BYTES_MAX = 4096


class ModemDriver(ABC):
    """A `ModemPort`. A frame transmitted while disconnected is lost, as it could be on air.

    The attribute `parameters` describes the channel as the node sees it, inside any encapsulation.
    """

    def __init__(self, address: ModemAddress, parameters: RadioParameters, driver: NodeDriver) -> None:
        self.address = address
        self.settings = parse_modem_settings(*address)
        self.connection = Reconnector(f"modem {address}")
        self.parameters = parameters
        self.readings: dict[str, float] = {}  # What the device has reported on this connection.
        self._driver = driver

    @property
    def is_connected(self) -> bool:
        return self.connection.is_connected

    def get_status(self) -> dict[str, object]:
        return {
            "modem": str(self.address),
            "is_modem_connected": self.connection.is_connected,
            "modem_error": self.connection.error,
            **{f"modem_{name}": value for name, value in self.readings.items()},
        }

    async def maintain_connection(self) -> None:
        """Receive frames, and reconnect after every failure, until cancelled."""
        await self.connection.run_forever(self._serve_connection)

    @abstractmethod
    def transmit_frame(self, frame: bytes) -> None: ...

    @abstractmethod
    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None: ...

    @abstractmethod
    def tune_frequency(self, frequency: int) -> None: ...

    @abstractmethod
    async def _serve_connection(self) -> None:
        """Open and configure the device, and serve it until it closes or raises `OSError`."""


class KissModem(ModemDriver):
    def __init__(self, address: ModemAddress, parameters: RadioParameters, driver: NodeDriver) -> None:
        super().__init__(address, parameters, driver)
        self._encapsulation = create_encapsulation(self.settings)
        overhead_bytes = self._encapsulation.overhead_bytes_max
        self.parameters = replace(
            parameters,
            mtu_bytes=parameters.mtu_bytes - overhead_bytes,
            preamble_s=parameters.get_airtime_s(overhead_bytes),
        )
        self._mtu_bytes = parameters.mtu_bytes
        self._writer: asyncio.StreamWriter | None = None
        self._access_commands = self._frequency_command = b""
        self._margin_db: float | None = None
        self.tune_frequency(0)  # An earlier process may have left the modem on another one.

    def transmit_frame(self, frame: bytes) -> None:
        self._write_bytes(encode_kiss_frame(KissCommand.DATA, self._encapsulation.wrap_frame(frame)))

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        values = {
            KissCommand.PERSISTENCE: persistence,
            KissCommand.SLOT_TIME: min(round(slot_s / SLOT_UNIT_S), 255),
            KissCommand.FULL_DUPLEX: full_duplex,
        }
        self._access_commands = b"".join(
            encode_kiss_frame(name, bytes([value])) for name, value in values.items()
        )
        self._write_bytes(self._access_commands)

    def tune_frequency(self, frequency: int) -> None:
        self.parameters.check_frequency(frequency)
        if self.parameters.can_retune and self.parameters.frequency_count > 1:
            self._frequency_command = encode_kiss_frame(KissCommand.FREQUENCY, bytes([frequency]))
            self._write_bytes(self._frequency_command)

    async def _open_streams(self) -> Streams:
        if self.address.scheme == "kiss+tcp":
            reader, writer = await open_tcp_streams(parse_tcp_address(self.settings.device), READ_SIZE_BYTES)
            writer.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_SNDBUF, WRITE_BUFFER_BYTES_MAX
            )
            return reader, writer
        import serialx

        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                return await serialx.open_serial_connection(self.settings.device, self.settings.baud)
        except (serialx.SerialException, termios.error) as error:
            raise OSError(f"cannot configure serial port {self.settings.device}: {error}") from error

    async def _prepare_device(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Restore the modem's state on a new connection, or raise `OSError`."""
        writer.write(self._access_commands + self._frequency_command)

    async def _serve_connection(self) -> None:
        reader, writer = await self._open_streams()
        try:
            await self._prepare_device(reader, writer)
            self._writer, self._margin_db = writer, None
            self.connection.mark_connected()
            await self._receive_frames(reader)
        finally:
            self._writer = None
            self.readings.clear()
            writer.transport.abort()

    async def _receive_frames(self, reader: asyncio.StreamReader) -> None:
        decoder = KissDecoder(self._mtu_bytes)
        while data := await reader.read(READ_SIZE_BYTES):
            for command, payload in decoder.decode_frames(data):
                self._handle_frame(command, payload)
            if len(data) == READ_SIZE_BYTES:
                await asyncio.sleep(0)  # `read` does not yield to the loop while data is buffered.

    def _handle_frame(self, command: int, payload: bytes) -> None:
        node = self._driver.node
        if command == KissCommand.DATA:
            margin_db, self._margin_db = self._margin_db, None
            frame = self._encapsulation.unwrap_frame(payload)
            self._driver.call_handler(node.receive_radio_frame, frame, margin_db)
        elif command == KissCommand.READY:
            self._driver.call_handler(node.handle_modem_ready)
        elif command == KissCommand.SIGNAL_REPORT and len(payload) == 1:
            self._margin_db = int.from_bytes(payload, signed=True) / SIGNAL_UNITS_PER_DB

    def _write_bytes(self, data: bytes) -> None:
        if self._writer is None or self._writer.is_closing():
            return
        if self._writer.transport.get_write_buffer_size() > WRITE_BUFFER_BYTES_MAX:
            # The modem has stopped reading. Reconnecting discards stale frames and resends the settings.
            self._writer.transport.abort()
        else:
            self._writer.write(data)

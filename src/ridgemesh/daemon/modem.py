"""Modem drivers.

`KissModem` speaks KISS over any byte stream. A new transport overrides `open_stream`; a dialect that
needs set-up commands also overrides `encode_settings`. Register the class in `_MODEM_CLASSES` and its
scheme in `node.config`.
"""

import asyncio
import logging
import socket
from abc import ABC, abstractmethod

from ridgemesh.daemon.connection import enable_keepalive
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.kiss import (
    SIGNAL_UNITS_PER_DB,
    SLOT_UNIT_S,
    KissCommand,
    KissDecoder,
    encode_kiss_frame,
)
from ridgemesh.node.config import ModemAddress, parse_tcp_address

CONNECT_TIMEOUT_S = 10
RECONNECT_DELAY_MIN_S = 0.1
RECONNECT_DELAY_MAX_S = 5
READ_SIZE_BYTES = 2048
WRITE_BUFFER_BYTES_MAX = 4096

_logger = logging.getLogger(__name__)


class KissModem(ABC):
    """A `ModemPort`. A frame transmitted while disconnected is lost, as it could be on air."""

    def __init__(self, address: ModemAddress, mtu_bytes: int, driver: NodeDriver) -> None:
        self.address = address
        self._mtu_bytes = mtu_bytes
        self._driver = driver
        self._writer: asyncio.StreamWriter | None = None
        self._settings: dict[KissCommand, int] = {}
        self._margin_db: float | None = None

    @abstractmethod
    async def open_stream(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Connect to the device, or raise `OSError`."""

    @property
    def is_connected(self) -> bool:
        return self._writer is not None

    def transmit_frame(self, frame: bytes) -> None:
        self._write_bytes(encode_kiss_frame(KissCommand.DATA, frame))

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        self._settings = {
            KissCommand.PERSISTENCE: persistence,
            KissCommand.SLOT_TIME: min(round(slot_s / SLOT_UNIT_S), 255),
            KissCommand.FULL_DUPLEX: full_duplex,
        }
        self._write_bytes(self.encode_settings())

    def encode_settings(self) -> bytes:
        """Return the commands that restore the modem's state on a new connection."""
        return b"".join(encode_kiss_frame(name, bytes([value])) for name, value in self._settings.items())

    async def maintain_connection(self) -> None:
        """Receive frames, and reconnect after every failure, until cancelled."""
        delay_s = RECONNECT_DELAY_MIN_S
        while True:
            start_s = self._driver.get_time_s()
            try:
                await self._serve_connection()
            except OSError as error:
                if self.is_connected and self._driver.get_time_s() - start_s > RECONNECT_DELAY_MAX_S:
                    delay_s = RECONNECT_DELAY_MIN_S
                if self.is_connected or delay_s == RECONNECT_DELAY_MIN_S:
                    _logger.warning("modem %s is unavailable (%r); reconnecting", self.address, error)
            finally:
                if self._writer is not None:
                    self._writer.transport.abort()
                    self._writer = None
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, RECONNECT_DELAY_MAX_S)

    async def _serve_connection(self) -> None:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            reader, self._writer = await self.open_stream()
        _logger.info("modem %s connected", self.address)
        self._margin_db = None
        self._write_bytes(self.encode_settings())
        decoder = KissDecoder(self._mtu_bytes)
        while data := await reader.read(READ_SIZE_BYTES):
            for command, payload in decoder.decode_frames(data):
                self._handle_frame(command, payload)
            if len(data) == READ_SIZE_BYTES:
                await asyncio.sleep(0)  # `read` does not yield to the loop while data is buffered.
        raise ConnectionResetError("closed by the modem")

    def _handle_frame(self, command: int, payload: bytes) -> None:
        node = self._driver.node
        if command == KissCommand.DATA:
            margin_db, self._margin_db = self._margin_db, None
            self._driver.call_handler(node.receive_radio_frame, payload, margin_db)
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


class KissTcpModem(KissModem):
    async def open_stream(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        host, port = parse_tcp_address(self.address.target)
        reader, writer = await asyncio.open_connection(host, port, limit=READ_SIZE_BYTES)
        writer.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_SNDBUF, WRITE_BUFFER_BYTES_MAX
        )
        enable_keepalive(writer.transport)
        return reader, writer


_MODEM_CLASSES: dict[str, type[KissModem]] = {"kiss+tcp": KissTcpModem}


def create_modem(address: ModemAddress, mtu_bytes: int, driver: NodeDriver) -> KissModem:
    return _MODEM_CLASSES[address.scheme](address, mtu_bytes, driver)

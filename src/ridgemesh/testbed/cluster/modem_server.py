"""Presents one modem of the radio medium to its node as a KISS TCP server."""

import asyncio
import logging
from collections.abc import Callable

from ridgemesh.daemon.connection import BoundedConnection
from ridgemesh.daemon.devices.kiss import (
    SLOT_UNIT_S,
    KissCommand,
    KissDecoder,
    encode_kiss_frame,
    encode_signal_level,
)
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.driver import ModemControl

BUFFER_BYTES_MAX = 65_536  # Above any MTU, so that the medium itself refuses and counts oversized frames.

_logger = logging.getLogger(__name__)


class ModemServer:
    """The `ModemHost` of `modem`. The newest connection replaces any older one."""

    def __init__(self, modem: ModemControl, scheduler: RealTimeScheduler) -> None:
        self.modem = modem
        self._scheduler = scheduler
        self._connection: _HostConnection | None = None

    def power_on(self) -> None:
        self.modem.power_on(self)

    def create_connection(self, handle_closed: Callable[[], None] = lambda: None) -> BoundedConnection:
        return _HostConnection(self, handle_closed)

    def set_connection(self, connection: "_HostConnection | None") -> None:
        if self._connection is not None:
            self._connection.abort_connection()
        self._connection = connection

    def receive_frame(self, frame: bytes, margin_db: float | None) -> None:
        data = encode_kiss_frame(KissCommand.DATA, frame)
        if margin_db is not None:
            data = encode_kiss_frame(KissCommand.SIGNAL_REPORT, encode_signal_level(margin_db)) + data
        self._write_bytes(data)

    def handle_ready(self) -> None:
        self._write_bytes(encode_kiss_frame(KissCommand.READY, b"\x01"))

    def execute_command(self, command: int, data: bytes) -> None:
        self._scheduler.advance_clock()
        self._apply_command(command, data)

    def _write_bytes(self, data: bytes) -> None:
        if self._connection is not None:
            self._connection.send_bytes(data)

    def _apply_command(self, command: int, data: bytes) -> None:
        modem = self.modem
        if command == KissCommand.DATA:
            modem.transmit_frame(data)
        elif command == KissCommand.FREQUENCY and len(data) == 1:
            try:
                modem.tune_frequency(data[0])
            except ValueError as error:
                _logger.warning("ignored a frequency command: %s", error)
        elif len(data) == 1:
            modem.configure_access(
                data[0] if command == KissCommand.PERSISTENCE else modem.persistence,
                data[0] * SLOT_UNIT_S if command == KissCommand.SLOT_TIME else modem.slot_s,
                bool(data[0]) if command == KissCommand.FULL_DUPLEX else modem.full_duplex,
            )


class _HostConnection(BoundedConnection):
    def __init__(self, server: ModemServer, handle_closed: Callable[[], None]) -> None:
        super().__init__(BUFFER_BYTES_MAX)
        self._server = server
        self._handle_closed = handle_closed
        self._decoder = KissDecoder(BUFFER_BYTES_MAX)

    def handle_connected(self, transport: asyncio.Transport) -> None:
        self._server.set_connection(self)

    def receive_bytes(self, data: bytes) -> None:
        for command, payload in self._decoder.decode_frames(data):
            self._server.execute_command(command, payload)

    def connection_lost(self, exc: Exception | None) -> None:
        self._handle_closed()

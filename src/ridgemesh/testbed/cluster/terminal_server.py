"""Presents a modem of the radio medium on a pseudo-terminal."""

import asyncio
import os
import tty
from contextlib import suppress
from pathlib import Path

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.devices.kiss import KissDecoder
from ridgemesh.node.config import ModemAddress
from ridgemesh.testbed.cluster.modem_server import BUFFER_BYTES_MAX, ModemServer


class SerialModemServer(ModemServer):
    """A KISS TNC. Its port exists from `open_port` until `close_port`."""

    _scheme, _query = "kiss+serial", ""

    def open_port(self, path: Path, frequency_count: int) -> ModemAddress:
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
        return ModemAddress(self._scheme, f"{self._path}{self._format_query(frequency_count)}")

    def _format_query(self, frequency_count: int) -> str:
        """A modem that cannot retune has one frequency, whatever `frequency_count` is."""
        return self._query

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

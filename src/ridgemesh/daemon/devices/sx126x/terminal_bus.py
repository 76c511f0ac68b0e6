"""The bus of the testbed's emulated chip: its transfers and lines as KISS frames on a pseudo-terminal."""

import os
import select
import termios
from contextlib import ExitStack
from enum import IntEnum

from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX
from ridgemesh.daemon.devices.kiss import KissDecoder, encode_kiss_frame

_RESPONSE_TIMEOUT_S = 10.0
_READ_SIZE_BYTES = 4096


class BusMessage(IntEnum):
    WRITE = 1
    EXCHANGE = 2  # The server answers with the same type.
    RESET = 3
    EDGE = 4  # From the server.


class TerminalBus:
    """A `Sx126xBus` that is open until `resources` closes. The server waits for BUSY."""

    def __init__(self, device: str, resources: ExitStack) -> None:
        self._descriptor = os.open(device, os.O_RDWR | os.O_NOCTTY | os.O_NONBLOCK)
        resources.callback(os.close, self._descriptor)
        try:
            termios.tcflush(self._descriptor, termios.TCIFLUSH)
        except termios.error as error:
            raise OSError(f"cannot flush {device}: {error}") from error
        self._decoder = KissDecoder(2 * LORA_PACKET_BYTES_MAX)
        self._has_edge = False

    def fileno(self) -> int:
        return self._descriptor

    def take_edge(self) -> bool:
        if self._wait_for_input(0):
            self._read_response()
        has_edge, self._has_edge = self._has_edge, False
        return has_edge

    def reset_chip(self) -> None:
        self._write_message(BusMessage.RESET, b"")

    def select_antenna(self, is_transmitting: bool) -> None:
        """Do nothing: DIO2 drives the emulated antenna switch."""

    def write_command(self, command: bytes) -> None:
        self._write_message(BusMessage.WRITE, command)

    def exchange_bytes(self, command: bytes) -> bytes:
        self._write_message(BusMessage.EXCHANGE, command)
        while self._wait_for_input(_RESPONSE_TIMEOUT_S):
            if len(response := self._read_response()) == len(command):
                return response
        raise TimeoutError(f"the emulated chip has not responded for {_RESPONSE_TIMEOUT_S:g} s")

    def _wait_for_input(self, timeout_s: float) -> bool:
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        return bool(poller.poll(1000 * timeout_s))

    def _write_message(self, message: BusMessage, data: bytes) -> None:
        frame = encode_kiss_frame(message, data)
        if os.write(self._descriptor, frame) < len(frame):
            raise BlockingIOError("the emulated chip has stopped reading")

    def _read_response(self) -> bytes:
        if not (data := os.read(self._descriptor, _READ_SIZE_BYTES)):
            raise ConnectionResetError("the emulated chip was unplugged")
        messages = dict(self._decoder.decode_frames(data))
        self._has_edge |= BusMessage.EDGE in messages
        return messages.get(BusMessage.EXCHANGE, b"")

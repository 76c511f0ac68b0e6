"""The file through which clients find a running node's API port.

The node holds a lock on it. A client therefore never sends its token or a message to a port that a
killed node left behind and another program has since bound.

Between runs the file is kept under another name. The next run finds the previous port in it, and
overwrites it in place, which needs no free space on the disk.
"""

import errno
import fcntl
import os
from contextlib import suppress
from pathlib import Path

_SIZE_BYTES_MAX = len("65535\n")


def _parse_port(data: bytes) -> int:
    return int(data) if data.endswith(b"\n") and data[:-1].isdigit() and int(data) <= 65535 else 0


class PortFile:
    """The node's side. The caller holds the lock of the node directory."""

    def __init__(self, path: Path, idle_path: Path) -> None:
        self._path = path
        self._adjacent_path = path.with_name(idle_path.name)  # For an `idle_path` on another file system.
        self._idle_path = self._adjacent_path if self._adjacent_path.exists() else idle_path
        self._descriptor: int | None = None
        self._withdraw_file()  # A killed node leaves it behind.

    def read_previous_port(self) -> int:
        """Return the port of the previous run, or 0."""
        with suppress(OSError), self._idle_path.open("rb") as file:
            return _parse_port(file.read(_SIZE_BYTES_MAX))
        return 0

    def publish_port(self, port: int) -> None:
        """Raise `OSError` if the file cannot be written. The call can then be repeated."""
        if self._descriptor is not None:
            _write_port(self._descriptor, port)
            return
        descriptor = os.open(self._idle_path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            with suppress(OSError):  # A locked, empty file still tells clients that the node is running.
                _write_port(descriptor, port)
            self._idle_path.replace(self._path)
        except OSError as error:
            os.close(descriptor)
            if error.errno != errno.EXDEV or self._idle_path == self._adjacent_path:
                raise
            self._idle_path = self._adjacent_path
            self.publish_port(port)
            return
        self._descriptor = descriptor
        if not os.fstat(descriptor).st_size:
            _write_port(descriptor, port)

    def close(self) -> None:
        if self._descriptor is not None:
            self._withdraw_file()
            os.close(self._descriptor)

    def _withdraw_file(self) -> None:
        with suppress(OSError):
            self._path.replace(self._idle_path)


def _write_port(descriptor: int, port: int) -> None:
    size_bytes = 0
    try:
        size_bytes = os.pwrite(descriptor, f"{port}\n".encode(), 0)
    finally:
        os.ftruncate(descriptor, size_bytes)  # After a failure, the previous port must not remain.


def read_port(path: Path) -> int | None:
    """Return the published port, 0 if the node could not write it, or None if no node holds `path`."""
    try:
        with path.open("rb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return _parse_port(file.read(_SIZE_BYTES_MAX))
    except FileNotFoundError:
        pass
    return None

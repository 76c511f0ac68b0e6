"""A gateway's flash storage, backed by a file."""

import os
from contextlib import suppress
from pathlib import Path

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import FLASH_SIZE_BYTES
from ridgemesh.node.files import convert_storage_errors, sync_directory


class FileFlash:
    """A `Flash`. The file is filled when opened, so that later writes need no new disk blocks."""

    def __init__(self, path: Path, size_bytes: int = FLASH_SIZE_BYTES) -> None:
        self.size_bytes = size_bytes
        self._path = path
        with convert_storage_errors(f"open {path}"):
            self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            # Any excess is ignored, since every record has a checksum.
            with suppress(StorageError):  # On a full disk, only the writes beyond the end fail.
                for offset in range(os.fstat(self._descriptor).st_size, size_bytes, FLASH_SIZE_BYTES):
                    self.write(offset, bytes(min(size_bytes - offset, FLASH_SIZE_BYTES)))
            # A killed predecessor's unsynced writes are readable, so the node will treat them as durable.
            self.sync()
            sync_directory(path.parent)
        except OSError:
            self.close()
            raise

    def read(self, offset: int, size_bytes: int) -> bytes:
        self._check_range(offset, size_bytes)
        with convert_storage_errors(f"read {self._path}"):
            return os.pread(self._descriptor, size_bytes, offset).ljust(size_bytes, b"\0")

    def write(self, offset: int, data: bytes) -> None:
        self._check_range(offset, len(data))
        written_bytes = 0
        with convert_storage_errors(f"write {self._path}"):
            while written_bytes < len(data):
                written_bytes += os.pwrite(self._descriptor, data[written_bytes:], offset + written_bytes)

    def sync(self) -> None:
        with convert_storage_errors(f"sync {self._path}"):
            getattr(os, "fdatasync", os.fsync)(self._descriptor)

    def close(self) -> None:
        os.close(self._descriptor)

    def _check_range(self, offset: int, size_bytes: int) -> None:
        if not 0 <= offset <= offset + size_bytes <= self.size_bytes:
            raise ValueError(f"{offset=} and {size_bytes=} are outside the {self.size_bytes}-byte flash")

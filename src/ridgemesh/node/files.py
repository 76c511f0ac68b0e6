"""Bounded reads and atomic writes, with errors that name the file."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ridgemesh.core.errors import InputError, StorageError


@contextmanager
def convert_storage_errors(action: str) -> Iterator[None]:
    """Raise `StorageError` "cannot `action`" for an operating system error."""
    try:
        yield
    except OSError as error:
        raise StorageError(f"cannot {action}: {error.strerror or error}") from error


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_private_file(path: Path, data: bytes, is_durable: bool = True) -> None:
    """Atomically replace `path` with a file that only its owner can read."""
    import tempfile  # It loads three compression libraries, and a running node rarely writes a file.

    descriptor, temporary_path = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            if is_durable:
                os.fsync(descriptor)
        os.replace(temporary_path, path)
    finally:
        Path(temporary_path).unlink(missing_ok=True)
    if is_durable:
        sync_directory(path.parent)


def create_private_file(path: Path, data: bytes) -> None:
    """Write a new file in a staging directory, whose renaming makes it atomic. The caller syncs it."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(data)


@contextmanager
def stage_directory(directory: Path, is_durable: bool = True, verb: str = "provision") -> Iterator[Path]:
    """Yield a private directory that, on success, becomes `directory`, which must be absent or empty."""
    import tempfile

    action = f"{verb} {directory}"
    with convert_storage_errors(action):
        if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
            raise InputError(f"cannot {action}: it exists and is not an empty directory")
        directory.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".provision.", dir=directory.parent) as temporary_directory:
            staging_directory = Path(temporary_directory) / "staging"
            staging_directory.mkdir(mode=0o700)
            yield staging_directory
            staging_directory.rename(directory)
        if is_durable:
            sync_directory(directory.parent)


def check_private_mode(path: Path, error_hint: str = "run chmod 600 on it") -> None:
    """Raise `InputError` if users other than the owner can access the secret in `path`."""
    if (mode := path.stat().st_mode & 0o777) & 0o077:
        raise InputError(f"{path} has mode {mode:o}, which lets other users access it; {error_hint}")


def read_text_file(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is corrupt or is not UTF-8 text") from error


def read_binary_file(path: Path, size_bytes_max: int) -> bytes:
    try:
        with path.open("rb") as file:
            data = file.read(size_bytes_max + 1)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(data) > size_bytes_max:
        raise InputError(f"{path} exceeds the limit of {size_bytes_max} bytes")
    return data

"""Bounded reads and atomic writes, with errors that name the file."""

import fcntl
import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from zlib import crc32

from ridgemesh.core.errors import InputError, StorageError

RESTORE_DIRECTORY_NAME = ".restore"

# Without these, no command takes an incomplete directory for a node or a district.
_LAST_FILE_NAMES = "config.toml", "authority.key"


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
            if os.geteuid() == 0:  # What root replaces must still belong to the user that runs the node.
                with suppress(OSError):
                    status = path.stat()
                    os.fchown(descriptor, status.st_uid, status.st_gid)
            file.write(data)
            file.flush()
            if is_durable:
                os.fsync(descriptor)
        os.replace(temporary_path, path)
    finally:
        Path(temporary_path).unlink(missing_ok=True)
    if is_durable:
        sync_directory(path.parent)


def remove_temporary_files(directory: Path) -> None:
    """Delete the secrets that a killed `restore` or `write_private_file` left in the locked `directory`."""
    with suppress(OSError):
        for path in directory.glob(".*.key.????????"):
            path.unlink()
        if (directory / RESTORE_DIRECTORY_NAME).exists():
            import shutil

            shutil.rmtree(directory / RESTORE_DIRECTORY_NAME)


def create_private_file(path: Path, data: bytes) -> None:
    """Write a new file in a staging directory, whose renaming makes it atomic. The caller syncs it."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(data)


@contextmanager
def create_work_directory(directory: Path) -> Iterator[Path]:
    """Create the private `directory` for secrets, and remove it on exit, also after SIGTERM or SIGHUP.

    What a killed process left there is removed first.
    """
    import shutil

    def acquire_lock(resources: ExitStack) -> None:
        resources.callback(os.close, descriptor := os.open(directory, os.O_RDONLY))
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)

    with ExitStack() as resources:
        for number in signal.SIGTERM, signal.SIGHUP:
            if signal.getsignal(number) == signal.SIG_DFL:
                with suppress(ValueError):  # Only the main thread handles signals.
                    signal.signal(number, signal.default_int_handler)
                    resources.callback(signal.signal, number, signal.SIG_DFL)
        with suppress(FileNotFoundError):
            acquire_lock(resources)
            shutil.rmtree(directory)
        directory.mkdir(mode=0o700)
        acquire_lock(resources)
        resources.callback(shutil.rmtree, directory)
        yield directory


@contextmanager
def stage_directory(directory: Path, is_durable: bool = True, verb: str = "provision") -> Iterator[Path]:
    """Yield a private directory that, on success, becomes `directory`, which must be absent or empty."""
    action = f"{verb} {directory}"
    with convert_storage_errors(action):
        directory = Path(os.path.realpath(directory))
        work_name = f".provision.{crc32(os.fsencode(directory.name)):08x}"
        is_present = directory.exists()
        if is_present and (not directory.is_dir() or set(os.listdir(directory)) - {work_name}):
            raise InputError(f"cannot {action}: it exists and is not an empty directory")
        directory.parent.mkdir(parents=True, exist_ok=True)
        # A rename over these fails, or leaves the user's shell in a deleted directory.
        is_kept = is_present and (
            directory.samefile(os.curdir) or directory.is_mount() or not os.access(directory.parent, os.W_OK)
        )
        with create_work_directory(
            (directory if is_kept else directory.parent) / work_name
        ) as work_directory:
            staging_directory = work_directory / "staging"
            staging_directory.mkdir(mode=0o700)
            yield staging_directory
            if is_kept:
                with suppress(PermissionError):  # A file system without modes.
                    directory.chmod(0o700)
                for path in sorted(
                    staging_directory.iterdir(), key=lambda path: path.name in _LAST_FILE_NAMES
                ):
                    path.rename(directory / path.name)
            else:
                staging_directory.rename(directory)
        if is_durable:
            sync_directory(work_directory.parent)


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

"""The file through which clients find a running node's API port.

The node holds a lock on it. A client therefore never sends its token or a message to a port that a
killed node left behind and another program has since bound.
"""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def publish_port(path: Path, port: int) -> Iterator[None]:
    temporary_path = path.with_suffix(".new")
    with temporary_path.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        print(port, file=file, flush=True)
        temporary_path.replace(path)
        try:
            yield
        finally:
            path.unlink(missing_ok=True)


def read_port(path: Path) -> int | None:
    """Return the published port, or None if no running node holds `path`."""
    try:
        with path.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return int(file.read())
    except FileNotFoundError:
        pass
    return None

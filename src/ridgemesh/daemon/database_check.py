"""The check of a whole message database while its node runs.

It has a process of its own, so that it never holds the node's interpreter lock.
"""

import logging
import os
import sys
from pathlib import Path

from ridgemesh.core.errors import StorageError
from ridgemesh.daemon.child_process import run_child_module, stop_with_parent
from ridgemesh.messaging.store.snapshot import has_damaged_snapshot

_NICENESS_INCREMENT = 10

_logger = logging.getLogger(__name__)


async def check_database(path: Path) -> None:
    """Raise `StorageError` unless every page and row at `path` was read and is intact."""
    if status := await run_child_module(__name__, path):
        raise StorageError(f"the check of message database {path} ended with {status=}")
    _logger.info("the message database is intact")


if __name__ == "__main__":
    stop_with_parent()
    os.nice(_NICENESS_INCREMENT)
    sys.exit(has_damaged_snapshot(Path(sys.argv[1])))

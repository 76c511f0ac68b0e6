"""The main function of a process that runs one node."""

import sys
from importlib import import_module
from pathlib import Path

from ridgemesh.core.errors import ERROR_EXIT_CODE, InputError, StorageError


def _import_asyncio_without_tls() -> None:
    """Save the 1.2 MB of `ssl`, which asyncio treats as optional. A feed's HTTPS client still imports it."""
    if "ssl" not in sys.modules:
        sys.modules["ssl"] = None  # type: ignore[assignment]
        try:
            import_module("asyncio")
        finally:
            del sys.modules["ssl"]


def run_daemon(directory: Path) -> None:
    """Run the node in `directory` until SIGINT or SIGTERM."""
    _import_asyncio_without_tls()
    import asyncio

    from ridgemesh.daemon.service import serve_nodes

    try:
        asyncio.run(serve_nodes([directory]))
    except (InputError, StorageError) as error:
        print(f"Error: {error}", file=sys.stderr)
        sys.exit(ERROR_EXIT_CODE)

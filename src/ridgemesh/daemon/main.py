"""The main function of a process that runs one node."""

import os
import sys
from dataclasses import replace
from importlib import import_module
from pathlib import Path

from ridgemesh.core.errors import ERROR_EXIT_CODE, InputError, RestartRequiredError, StorageError
from ridgemesh.node.config import TcpAddress
from ridgemesh.node.directory import load_node
from ridgemesh.node.remote.settings import take_trial_config


def _import_asyncio_without_tls() -> None:
    """Save the 1.2 MB of `ssl`, which asyncio treats as optional. A feed's HTTPS client still imports it."""
    if "ssl" not in sys.modules:
        sys.modules["ssl"] = None  # type: ignore[assignment]
        try:
            import_module("asyncio")
        finally:
            del sys.modules["ssl"]


def _restart_process(directory: Path) -> None:
    """Keep the process id, so that this needs no supervisor."""
    os.execv(sys.executable, [sys.executable, "-m", "ridgemesh", "run", str(directory.absolute())])


def run_daemon(directory: Path, fallback_hub: TcpAddress | None = None) -> None:
    """Run the node in `directory` until SIGINT or SIGTERM. `fallback_hub` follows its configured hubs."""
    trial_config = None
    try:
        node = load_node(directory)
        if trial_config := take_trial_config(node.layout.config):
            node = replace(node, config=trial_config, is_on_trial=True)
        if fallback_hub and fallback_hub not in node.config.hubs:
            node = replace(node, config=replace(node.config, hubs=(*node.config.hubs, fallback_hub)))
        if not (node.config.has_cot_tls or node.config.https_listen):
            _import_asyncio_without_tls()
        from ridgemesh.daemon.service import serve_nodes
        from ridgemesh.daemon.tasks import run_coroutine

        run_coroutine(serve_nodes([node]))
    except RestartRequiredError:
        _restart_process(directory)
    except (InputError, StorageError) as error:
        print(f"Error: {error}", file=sys.stderr)
        if trial_config:
            _restart_process(directory)
        sys.exit(ERROR_EXIT_CODE)

"""Child processes that run a module of this package and end with their parent."""

import asyncio
import os
import signal
import sys
import threading
from contextlib import suppress
from pathlib import Path

_STOP_TIMEOUT_S = 10.0


async def run_child_module(module_name: str, *arguments: str | Path) -> int:
    """Return the exit status. Cancellation stops the child, which must call `stop_with_parent`."""
    # In a session of its own, it gets no Ctrl-C, whose exit would look like a failure.
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", module_name, *arguments),
        stdin=asyncio.subprocess.PIPE,
        start_new_session=True,
    )
    try:
        return await process.wait()
    finally:
        with suppress(ProcessLookupError):
            process.terminate()
            timer = asyncio.get_running_loop().call_later(_STOP_TIMEOUT_S, process.kill)
            await process.wait()
            timer.cancel()


def stop_with_parent() -> None:
    """Send SIGTERM to this process when its parent ends, by any cause."""

    def wait_for_closed_pipe() -> None:
        os.read(sys.stdin.fileno(), 1)
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=wait_for_closed_pipe, daemon=True).start()

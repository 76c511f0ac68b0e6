"""The parent of a cluster's node processes, and the owner of its temporary directory.

It imports the daemon once and forks, so that the nodes share its memory pages. Commands and exit statuses
are JSON lines on standard input and output. End of input means that the orchestrator has ended, by any
cause; the server then kills its children and removes the directory.
"""

import asyncio
import gc
import json
import os
import select
import signal
import sys
import tempfile
import traceback
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import Any, NoReturn

from ridgemesh.core.errors import ERROR_EXIT_CODE, InputError, StorageError
from ridgemesh.crypto.identity import PRIVATE_KEY_BYTES, Identity
from ridgemesh.daemon.service import serve_nodes
from ridgemesh.node.directory import load_node

# The daemon imports these lazily.
_PRELOADED_MODULES = (
    "encodings.idna",
    "ridgemesh.daemon.host",
    "ridgemesh.daemon.log_store_file",
    "ridgemesh.node.certificates.coordinator",
    "ridgemesh.node.certificates.gateway",
    "ridgemesh.node.certificates.handheld",
    "ridgemesh.node.recovery",
)
_STOP_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)
_STDIN, _STDOUT, _STDERR = range(3)


class ForkServer:
    def __init__(self) -> None:
        self._process_ids: dict[int, int] = {}  # By the orchestrator's child ID.
        # Children see end of file on this pipe if the server is killed.
        self._liveness_reader, self._liveness_writer = os.pipe()
        self._signal_reader, self._signal_writer = os.pipe()

    def serve_commands(self, directory: str) -> None:
        os.set_blocking(self._signal_writer, False)
        signal.set_wakeup_fd(self._signal_writer)
        for signal_number in signal.SIGCHLD, *_STOP_SIGNALS:
            signal.signal(signal_number, lambda number, frame: None)
        self._write_status(directory=directory)
        partial_line = b""
        while True:
            readable, _, _ = select.select([_STDIN, self._signal_reader], [], [])
            if self._signal_reader in readable:
                if set(os.read(self._signal_reader, 4096)).intersection(_STOP_SIGNALS):
                    return
                self._reap_children()
            if _STDIN in readable:
                if not (data := os.read(_STDIN, 4096)):
                    return
                *lines, partial_line = (partial_line + data).split(b"\n")
                for line in lines:
                    self._execute_command(json.loads(line))

    def kill_children(self) -> None:
        for process_id in self._process_ids.values():
            os.kill(process_id, signal.SIGKILL)
        for process_id in self._process_ids.values():
            os.waitpid(process_id, 0)

    def _execute_command(self, command: dict[str, Any]) -> None:
        child_id = command["child_id"]
        if "directories" in command:
            process_id = os.fork()
            if process_id == 0:
                self._run_child(list(map(Path, command["directories"])), command["log_path"])
            self._process_ids[child_id] = process_id
            self._write_status(child_id=child_id, process_id=process_id)
        elif child_id in self._process_ids:  # The process ID of an unreaped child cannot have been reused.
            os.kill(self._process_ids[child_id], command["signal"])

    def _reap_children(self) -> None:
        for child_id, process_id in list(self._process_ids.items()):
            reaped_id, status = os.waitpid(process_id, os.WNOHANG)
            if reaped_id:
                del self._process_ids[child_id]
                self._write_status(child_id=child_id, exit_code=os.waitstatus_to_exitcode(status))

    def _write_status(self, **child_status: object) -> None:
        os.write(_STDOUT, f"{json.dumps(child_status)}\n".encode())

    def _run_child(self, directories: list[Path], log_path: str) -> NoReturn:
        exit_code = 1
        try:
            signal.set_wakeup_fd(-1)
            for signal_number in signal.SIGCHLD, *_STOP_SIGNALS:
                signal.signal(signal_number, signal.SIG_DFL)
            for descriptor in self._liveness_writer, self._signal_reader, self._signal_writer:
                os.close(descriptor)
            with open(os.devnull, "rb") as null_file, open(log_path, "ab") as log_file:
                os.dup2(null_file.fileno(), _STDIN)
                os.dup2(log_file.fileno(), _STDOUT)
                os.dup2(log_file.fileno(), _STDERR)
            asyncio.run(self._serve_child(directories))
            exit_code = 0
        except (InputError, StorageError) as error:
            print(error, file=sys.stderr)
            exit_code = ERROR_EXIT_CODE
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(exit_code)

    async def _serve_child(self, directories: list[Path]) -> None:
        asyncio.get_running_loop().add_reader(self._liveness_reader, os._exit, 1)
        await serve_nodes(list(map(load_node, directories)))


def main() -> None:
    for name in _PRELOADED_MODULES:
        import_module(name)
    Identity(bytes(PRIVATE_KEY_BYTES))  # Initializes OpenSSL's tables before the fork.
    gc.collect()
    gc.freeze()  # A collection in a child would write to, and so copy, every inherited object.
    server = ForkServer()
    with tempfile.TemporaryDirectory(prefix="ridgemesh-") as directory, suppress(BrokenPipeError):
        try:
            server.serve_commands(directory)
        finally:
            server.kill_children()


if __name__ == "__main__":
    main()

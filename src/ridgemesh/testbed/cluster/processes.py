"""The orchestrator's control of node processes, through the fork server."""

import asyncio
import itertools
import json
import re
import shutil
import signal
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from ridgemesh.core.errors import InputError

RESTART_DELAY_S = 1
# Requests wait for a restarting node, so one that can never boot must end the run.
RESTART_COUNT_MAX = 5
RESTART_WINDOW_S = 300


@dataclass(slots=True)
class Child:
    child_id: int
    process_id: int | None = None  # None before the fork and after the exit.
    exit_code: int = 0  # Negative for a signal.
    exited: asyncio.Event = field(default_factory=asyncio.Event)


class _CpuSample(NamedTuple):
    """The cumulative times of a process's main thread."""

    process_id: int
    time_s: float
    running_s: float
    runnable_s: float  # Time spent waiting for a core.


class ForkClient:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, directory: Path) -> None:
        self.directory = directory
        self._reader = reader
        self._writer = writer
        self._children: dict[int, Child] = {}
        self._child_ids = itertools.count()

    def start_child(self, directories: list[Path], log_path: Path) -> Child:
        child = Child(next(self._child_ids))
        self._children[child.child_id] = child
        self._write_command(child, directories=list(map(str, directories)), log_path=str(log_path))
        return child

    def send_signal(self, child: Child, signal_number: int) -> None:
        self._write_command(child, signal=signal_number)

    def _write_command(self, child: Child, **command: object) -> None:
        self._writer.write(f"{json.dumps({'child_id': child.child_id, **command})}\n".encode())

    async def receive_child_statuses(self) -> None:
        async for line in self._reader:
            child_status = json.loads(line)
            child = self._children[child_status["child_id"]]
            child.process_id = child_status.get("process_id")
            if "exit_code" in child_status:
                del self._children[child.child_id]
                child.exit_code = child_status["exit_code"]
                child.exited.set()
        raise InputError("the parent process of the cluster's nodes ended unexpectedly")


@asynccontextmanager
async def open_fork_server() -> AsyncIterator[ForkClient]:
    """On exit, all children have ended and `ForkClient.directory` is removed."""
    # Its own process group keeps a terminal's Ctrl-C, or a kill of ours, from interrupting the clean-up.
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", "ridgemesh.testbed.cluster.fork_server"),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        process_group=0,
    )
    assert process.stdin is not None and process.stdout is not None
    directory = None
    try:
        if not (line := await process.stdout.readline()):
            raise InputError("the parent process of the cluster's nodes failed to start")
        directory = Path(json.loads(line)["directory"])
        yield ForkClient(process.stdout, process.stdin, directory)
    finally:
        process.stdin.close()
        await process.stdout.read()
        if await process.wait() != 0 and directory is not None:
            shutil.rmtree(directory, ignore_errors=True)


class SupervisedProcess:
    """The daemon of the nodes in `directories`. An exit that was not requested is reported and restarted."""

    def __init__(
        self,
        fork_client: ForkClient,
        directories: dict[str, Path],
        handle_unexpected_exit: Callable[["SupervisedProcess", int], None],
    ) -> None:
        self.directories = directories
        self.peak_pss_bytes: int | None = None
        self._cpu_sample: _CpuSample | None = None
        self._measured_s = self._running_s = self._runnable_s = 0.0
        self.operation_lock = asyncio.Lock()  # Keeps scenario events in order.
        self._log_path = next(iter(directories.values())) / "node.log"
        self._fork_client = fork_client
        self._handle_unexpected_exit = handle_unexpected_exit
        self._child: Child | None = None
        self._is_paused = False
        self._child_started = asyncio.Event()

    def start_process(self) -> None:
        if self._child is not None and not self._child.exited.is_set():
            return  # Another node that shares this process started it.
        self._child = self._fork_client.start_child(list(self.directories.values()), self._log_path)
        self._child_started.set()
        if self._is_paused:
            self.set_paused(True)

    async def kill_process(self) -> None:
        child, self._child = self._child, None
        self._is_paused = False
        self._child_started.clear()
        if child is not None:
            self._fork_client.send_signal(child, signal.SIGKILL)
            await child.exited.wait()

    def set_paused(self, is_paused: bool) -> None:
        self._is_paused = is_paused
        if self._child is not None:
            self._fork_client.send_signal(self._child, signal.SIGSTOP if is_paused else signal.SIGCONT)

    async def supervise_process(self) -> None:
        exit_times_s: list[float] = []
        while await self._child_started.wait():
            if (child := self._child) is None:
                continue
            await child.exited.wait()
            if child is self._child:
                self._handle_unexpected_exit(self, child.exit_code)
                now_s = time.monotonic()
                exit_times_s = [
                    *(time_s for time_s in exit_times_s if now_s - time_s < RESTART_WINDOW_S),
                    now_s,
                ]
                if len(exit_times_s) > RESTART_COUNT_MAX:
                    raise InputError(
                        f"node {next(iter(self.directories))!r} exited {len(exit_times_s)} times in "
                        f"{RESTART_WINDOW_S} s; its log ends:\n{self.read_log_tail()}"
                    )
                await asyncio.sleep(RESTART_DELAY_S)
            if child is self._child:
                self.start_process()

    def sample_usage(self, is_measuring: bool) -> None:
        """Update `peak_pss_bytes`, and with `is_measuring` the CPU times, where the system reports them."""
        child = self._child
        if child is None or child.process_id is None:
            return
        with suppress(OSError):
            text = Path(f"/proc/{child.process_id}/smaps_rollup").read_text()
            if match := re.search(r"^Pss:\s+(\d+) kB", text, re.MULTILINE):
                self.peak_pss_bytes = max(self.peak_pss_bytes or 0, int(match[1]) * 1024)
        if is_measuring:
            with suppress(OSError):
                self._sample_cpu(child.process_id)

    def _sample_cpu(self, process_id: int) -> None:
        running_ns, runnable_ns, _ = map(int, Path(f"/proc/{process_id}/schedstat").read_text().split())
        sample = _CpuSample(process_id, time.monotonic(), running_ns / 1e9, runnable_ns / 1e9)
        previous, self._cpu_sample = self._cpu_sample, sample
        if previous and previous.process_id == process_id:
            self._measured_s += sample.time_s - previous.time_s
            self._running_s += sample.running_s - previous.running_s
            self._runnable_s += sample.runnable_s - previous.runnable_s

    def compute_cpu_shares(self) -> list[float]:
        """Return the shares of the sampled time spent running and waiting for a core, if any was sampled."""
        return [t / self._measured_s for t in (self._running_s, self._runnable_s) if self._measured_s]

    def read_log_tail(self, line_count: int = 12) -> str:
        lines = self._log_path.read_text(errors="replace").splitlines() if self._log_path.exists() else []
        return "\n".join(lines[-line_count:])

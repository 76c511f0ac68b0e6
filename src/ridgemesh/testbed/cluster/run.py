"""Starting, monitoring and stopping a cluster."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import ExitStack, asynccontextmanager, suppress
from typing import Any, TextIO

from ridgemesh.core.errors import InputError
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.orchestrator import Cluster, raise_descriptor_limit
from ridgemesh.testbed.cluster.processes import open_fork_server
from ridgemesh.testbed.scenario import Scenario

PROGRESS_INTERVAL_S = 10
HUB_CONNECT_TIMEOUT_S = 5


class _BackgroundTasks:
    """Cancels the task that created it when a background task or a loop callback raises."""

    def __init__(self) -> None:
        self.error: BaseException | None = None
        self._owner = asyncio.current_task()
        self._tasks: set[asyncio.Future[None]] = set()

    def create_task(self, awaitable: Awaitable[None]) -> None:
        task = asyncio.ensure_future(awaitable)
        self._tasks.add(task)
        task.add_done_callback(self._handle_task_end)

    def handle_loop_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        self._abort_owner(context.get("exception") or RuntimeError(context["message"]))

    async def cancel_tasks(self) -> None:
        self._owner = None
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _handle_task_end(self, task: asyncio.Future[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self._abort_owner(error)

    def _abort_owner(self, error: BaseException) -> None:
        if self._owner is not None and self.error is None:
            self.error = error
            self._owner.cancel()


async def _check_hub(address: TcpAddress) -> None:
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(*address), HUB_CONNECT_TIMEOUT_S)
    except OSError as error:
        raise InputError(f"cannot connect to hub {address}: {error.strerror or 'timed out'}") from error
    writer.close()


@asynccontextmanager
async def open_cluster(
    scenario: Scenario,
    trace_file: TextIO | None = None,
    is_plain_tnc: bool = False,
    hub_address: TcpAddress | None = None,
) -> AsyncIterator[Cluster]:
    """Yield the cluster at scenario time 0. On exit, its processes and directory are gone."""
    raise_descriptor_limit(len(scenario.roles))
    if hub_address is not None:
        await _check_hub(hub_address)
    loop = asyncio.get_running_loop()
    tasks = _BackgroundTasks()
    with ExitStack() as resources:
        resources.callback(loop.set_exception_handler, loop.get_exception_handler())
        loop.set_exception_handler(tasks.handle_loop_error)
        async with open_fork_server() as fork_client:
            cluster = Cluster(scenario, fork_client, tasks.create_task, trace_file, is_plain_tnc, hub_address)
            try:
                tasks.create_task(fork_client.receive_reports())
                await cluster.start_cluster(resources)
                yield cluster
            finally:
                cluster.scheduler.finished.set()
                await tasks.cancel_tasks()
                if tasks.error is not None:
                    raise tasks.error


def run_cluster(
    scenario: Scenario,
    trace_file: TextIO | None = None,
    is_plain_tnc: bool = False,
    hub_address: TcpAddress | None = None,
    report_progress: Callable[[Cluster], None] = lambda cluster: None,
) -> dict[str, Any]:
    """Replay `scenario` to its end and return the report."""

    async def replay_scenario() -> dict[str, Any]:
        async with open_cluster(scenario, trace_file, is_plain_tnc, hub_address) as cluster:
            while True:
                report_progress(cluster)
                with suppress(TimeoutError):
                    await asyncio.wait_for(cluster.scheduler.finished.wait(), PROGRESS_INTERVAL_S)
                    break
            return await cluster.finish_cluster()

    return asyncio.run(replay_scenario())

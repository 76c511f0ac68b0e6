"""Starting, monitoring and stopping a cluster, or one shard of it."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractAsyncContextManager, ExitStack, asynccontextmanager, suppress
from functools import partial
from typing import Any, TextIO, TypeVar

from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.backbone_server import check_hub
from ridgemesh.testbed.cluster.controller import Controller
from ridgemesh.testbed.cluster.orchestrator import BenchmarkCluster, Cluster
from ridgemesh.testbed.cluster.process_driver import ProcessDriver, raise_descriptor_limit
from ridgemesh.testbed.cluster.processes import ForkClient, open_fork_server
from ridgemesh.testbed.cluster.run_context import create_run_context
from ridgemesh.testbed.cluster.run_record import RecordProcess
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.cluster.shard import Shard
from ridgemesh.testbed.cluster.shard_protocol import ShardPlan
from ridgemesh.testbed.cluster.tasks import TaskFactory, open_background_tasks
from ridgemesh.testbed.monitor import RunMonitor
from ridgemesh.testbed.scenario.model import Scenario

PROGRESS_INTERVAL_S = 10

_DriverT = TypeVar("_DriverT", bound=ProcessDriver)


@asynccontextmanager
async def _open_driver(
    create_driver: Callable[[Sequence[TcpAddress], ForkClient, TaskFactory], _DriverT],
    hub_addresses: Sequence[TcpAddress],
) -> AsyncIterator[_DriverT]:
    for address in hub_addresses:
        await check_hub(address)
    with ExitStack() as resources:
        async with open_fork_server() as fork_client, open_background_tasks() as create_task:
            driver = create_driver(hub_addresses, fork_client, create_task)
            try:
                raise_descriptor_limit(len(driver.directories))
                create_task(fork_client.receive_child_statuses())
                await driver.prepare_nodes(resources)
                driver.start_nodes()
                yield driver
            finally:
                driver.scheduler.finished.set()


async def _wait_for_end(scheduler: RealTimeScheduler, report_progress: Callable[[], None]) -> None:
    while not scheduler.finished.is_set():
        scheduler.advance_clock()
        report_progress()
        with suppress(TimeoutError):
            await asyncio.wait_for(scheduler.finished.wait(), PROGRESS_INTERVAL_S)


def open_cluster(
    scenario: Scenario,
    trace_file: TextIO | None = None,
    is_plain_tnc: bool = False,
    hub_addresses: Sequence[TcpAddress] = (),
) -> AbstractAsyncContextManager[Cluster]:
    """Yield the cluster at scenario time 0. On exit, its processes and directory are gone."""
    return _open_driver(
        partial(Cluster, create_run_context(scenario), trace_file, is_plain_tnc), hub_addresses
    )


async def run_cluster(
    scenario: Scenario,
    trace_file: TextIO | None,
    is_plain_tnc: bool,
    hub_addresses: Sequence[TcpAddress],
    report_progress: Callable[[RunMonitor], None],
) -> dict[str, Any]:
    """Replay `scenario` on this machine and return the report."""
    context = create_run_context(scenario)
    record = RecordProcess(context, trace_file, report_progress)
    with ExitStack() as resources:
        await record.start_process(resources)
        create_cluster = partial(BenchmarkCluster, context, record, is_plain_tnc)
        async with _open_driver(create_cluster, hub_addresses) as cluster:
            await _wait_for_end(cluster.scheduler, record.report_progress)
            return await cluster.finish_cluster()


async def run_controller(
    plan: ShardPlan,
    trace_file: TextIO | None,
    is_plain_tnc: bool,
    report_progress: Callable[[RunMonitor], None],
) -> dict[str, Any]:
    """Run shard 0 of `plan` and return the report."""
    with ExitStack() as resources:
        async with open_background_tasks() as create_task:
            controller = Controller(plan, trace_file, is_plain_tnc, report_progress)
            await controller.start_run(resources, create_task)
            await _wait_for_end(controller.scheduler, controller.record.report_progress)
            return await controller.finish_run()


async def run_shard(plan: ShardPlan, shard_index: int, hub_addresses: Sequence[TcpAddress]) -> None:
    async with _open_driver(partial(Shard, plan, shard_index), hub_addresses) as shard:
        await shard.scheduler.finished.wait()
        await shard.finish_shard()

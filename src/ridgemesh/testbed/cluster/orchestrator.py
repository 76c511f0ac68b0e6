"""A whole scenario on one machine: node processes around one radio medium, backbone and recorder."""

import gc
import time
from collections.abc import Sequence
from typing import Any, TextIO

from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.process_driver import ProcessDriver
from ridgemesh.testbed.cluster.processes import ForkClient
from ridgemesh.testbed.cluster.run_context import RunContext
from ridgemesh.testbed.cluster.run_record import RecordProcess
from ridgemesh.testbed.cluster.tasks import TaskFactory
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.runner import ScenarioRunner


class Cluster(ProcessDriver):
    """By default, the recorder is in this process, so that the owner can read it during the run."""

    runner: ScenarioRunner

    def __init__(
        self,
        context: RunContext,
        trace_file: TextIO | None,
        is_plain_tnc: bool,
        hub_addresses: Sequence[TcpAddress],
        fork_client: ForkClient,
        create_task: TaskFactory,
        recorder: Recorder | None = None,
    ) -> None:
        super().__init__(context, list(context.scenario.roles), hub_addresses, fork_client, create_task)
        self.runner = ScenarioRunner(*context, self, trace_file, is_plain_tnc, self.hub_factories, recorder)

    def start_nodes(self) -> None:
        super().start_nodes()
        self.runner.recorder.start_real_time(time.time())

    async def finish_cluster(self) -> dict[str, Any]:
        """Stop every node, audit its disk and return the report."""
        metrics = await self.finish_nodes()
        return await self._create_report() | metrics.format_report_fields(self.scenario.roles)

    async def _create_report(self) -> dict[str, Any]:
        return self.runner.finish_run()


class BenchmarkCluster(Cluster):
    """The recorder and the promise checker are in the process of `record`, where they delay no frame."""

    def __init__(
        self,
        context: RunContext,
        record: RecordProcess,
        is_plain_tnc: bool,
        hub_addresses: Sequence[TcpAddress],
        fork_client: ForkClient,
        create_task: TaskFactory,
    ) -> None:
        super().__init__(
            context, None, is_plain_tnc, hub_addresses, fork_client, create_task, record.recorder
        )
        self._record = record
        record.monitor_process(create_task)

    def start_nodes(self) -> None:
        gc.freeze()  # A collection that scans the medium would delay frames.
        super().start_nodes()

    async def _create_report(self) -> dict[str, Any]:
        return self.runner.add_backbone_bytes(await self._record.finish_run(self.runner.medium))

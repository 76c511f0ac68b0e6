"""A whole scenario on one machine: node processes around one radio medium, backbone and recorder."""

import time
from collections.abc import Sequence
from typing import Any, TextIO

from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.process_driver import ProcessDriver
from ridgemesh.testbed.cluster.processes import ForkClient
from ridgemesh.testbed.cluster.tasks import TaskFactory
from ridgemesh.testbed.runner import ScenarioRunner
from ridgemesh.testbed.scenario.model import Scenario


class Cluster(ProcessDriver):
    runner: ScenarioRunner

    def __init__(
        self,
        scenario: Scenario,
        trace_file: TextIO | None,
        is_plain_tnc: bool,
        hub_addresses: Sequence[TcpAddress],
        fork_client: ForkClient,
        create_task: TaskFactory,
    ) -> None:
        super().__init__(scenario, list(scenario.roles), hub_addresses, fork_client, create_task)
        self.runner = ScenarioRunner(
            scenario, self.district, self.scheduler, self, trace_file, is_plain_tnc, self.hub_factories
        )

    def start_nodes(self) -> None:
        super().start_nodes()
        self.runner.recorder.start_real_time(time.time())

    async def finish_cluster(self) -> dict[str, Any]:
        """Stop every node, audit its disk and return the report."""
        metrics = await self.finish_nodes()
        return self.runner.finish_run() | metrics.format_report_fields()

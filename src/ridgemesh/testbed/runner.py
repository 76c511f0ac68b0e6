"""Replays a scenario against a driver that hosts all of its nodes."""

from collections.abc import Sequence
from functools import partial
from typing import Any, TextIO

from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.testbed.driver import ScenarioDriver
from ridgemesh.testbed.monitor import RunMonitor
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.replayer import EventReplayer
from ridgemesh.testbed.report.backbone_bytes import summarize_backbone_bytes
from ridgemesh.testbed.scenario.district import ScenarioDistrict, create_random
from ridgemesh.testbed.scenario.model import Event, Scenario
from ridgemesh.testbed.sim.backbone_network import BackboneNetwork, HubFactory
from ridgemesh.testbed.sim.load import HUB_TRANSPORT_ID
from ridgemesh.testbed.sim.scheduler import Scheduler


class ScenarioRunner(EventReplayer):
    """Owns everything outside the nodes: the `medium`, the first hub's `backbone` and the `recorder`."""

    def __init__(
        self,
        scenario: Scenario,
        district: ScenarioDistrict,
        scheduler: Scheduler,
        driver: ScenarioDriver,
        trace_file: TextIO | None = None,
        is_plain_tnc: bool = False,
        hub_factories: Sequence[HubFactory] = (),
        recorder: Recorder | None = None,
    ) -> None:
        self.monitor = RunMonitor(scenario, district, scheduler, trace_file, is_plain_tnc, recorder)
        self.medium, recorder = self.monitor.medium, self.monitor.recorder
        factories = hub_factories or [partial(Hub, HUB_TRANSPORT_ID, create_random(scenario.seed, "hub"))]
        backbones = [
            BackboneNetwork(scenario, scheduler, factory, recorder.boundary) for factory in factories
        ]
        self.backbone = backbones[0]
        names = list(scenario.roles)
        super().__init__(
            scenario, district, scheduler, driver, names, recorder, self.medium.modems, backbones
        )

    def apply_event(self, event: Event) -> None:
        self.monitor.apply_event(event)
        super().apply_event(event)

    def finish_run(self) -> dict[str, Any]:
        """Run the checks that are due and return the report."""
        return self.add_backbone_bytes(self.monitor.finish_run())

    def add_backbone_bytes(self, report: dict[str, Any]) -> dict[str, Any]:
        message_count = report["messages"]["measured"]
        return report | {
            "backbone_bytes": summarize_backbone_bytes(self._scenario, self.backbones, message_count)
        }

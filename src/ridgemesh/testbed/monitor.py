"""The parts of a run that exist once, however many machines host its nodes."""

from dataclasses import replace
from typing import Any, TextIO

from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import RADIO_ROLES
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.report.summary import create_report
from ridgemesh.testbed.scenario.district import ScenarioDistrict, create_random
from ridgemesh.testbed.scenario.model import Event, FloodEvent, Scenario, SetLinksEvent
from ridgemesh.testbed.sim.medium import Medium
from ridgemesh.testbed.sim.modems import get_modem_class
from ridgemesh.testbed.sim.scheduler import Scheduler


class RunMonitor:
    """The radio `medium`, and the `recorder` that observes it, which may be in another process."""

    def __init__(
        self,
        scenario: Scenario,
        district: ScenarioDistrict,
        scheduler: Scheduler,
        trace_file: TextIO | None,
        is_plain_tnc: bool,
        recorder: Recorder | None = None,
    ) -> None:
        self.scenario = scenario
        self.scheduler = scheduler
        # The medium and the measurements use the true airtime; nodes get `scenario.radio`.
        radio = replace(scenario.radio, preamble_s=scenario.radio.preamble_s + scenario.extra_preamble_s)
        self.recorder = recorder or Recorder(replace(scenario, radio=radio), district, scheduler, trace_file)
        self.medium = Medium(
            radio,
            scenario.get_names(*RADIO_ROLES),
            scenario.links,
            scheduler,
            create_random(scenario.seed, "medium"),
            modem_class=get_modem_class(scenario.modem),
            is_plain_tnc=is_plain_tnc,
            fading=scenario.fading,
            loss_block_bytes=scenario.loss_block_bytes,
            handheld_names=scenario.get_names(Role.HANDHELD),
            record_transmission=self.recorder.record_transmission,
            record_reception=self.recorder.boundary.record_reception,
            record_discarded_frames=self.recorder.boundary.record_discarded_frames,
            record_outcomes=self.recorder.record_outcomes,
            record_signal_reports=self.recorder.record_signal_reports,
            record_tuning=self.recorder.record_tuning,
        )

    def apply_event(self, event: Event) -> None:
        if isinstance(event, SetLinksEvent):
            self.recorder.record_link_change(event.node, event.links)
            self.medium.set_links(event.node, event.links)
        elif isinstance(event, FloodEvent):
            self.recorder.boundary.record_flood(event)

    def finish_run(self) -> dict[str, Any]:
        """Run the checks that are due and return the report."""
        self.recorder.check_deadlines()
        return create_report(self.scenario, self.recorder, self.medium, self.scheduler.now_s)

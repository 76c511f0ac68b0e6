"""The recorder and promise checker of a sharded run. They have their own process, and delay no frame."""

import zlib
from collections.abc import Callable
from contextlib import closing
from typing import Any, TextIO

from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.testbed.monitor import RunMonitor
from ridgemesh.testbed.report.summary import create_timeline, summarize_group
from ridgemesh.testbed.scenario.district import ScenarioDistrict
from ridgemesh.testbed.scenario.model import CalloutEvent, Scenario, SendEvent
from ridgemesh.testbed.sim.scheduler import Scheduler


class RunRecord:
    """The medium of its monitor stays idle, because the controller has the live one."""

    def __init__(
        self,
        scenario: Scenario,
        district: ScenarioDistrict,
        trace_file: TextIO | None,
        report_progress: Callable[[RunMonitor], None],
        scheduler: Scheduler,
    ) -> None:
        self._monitor = RunMonitor(scenario, district, scheduler, trace_file, is_plain_tnc=False)
        self._scenario = scenario
        self._scheduler = scheduler
        self._trace_file = trace_file
        self._report_progress = report_progress
        self.recorder = self._monitor.recorder

    def report_progress(self) -> None:
        self._report_progress(self._monitor)

    def audit_database(self, name: str, compressed_database: bytes) -> None:
        with closing(open_database(":memory:")) as database:
            database.deserialize(zlib.decompress(compressed_database))
            self.recorder.audit_store(name, MessageStore(database))

    def record_lost_nodes(self, names: list[str]) -> None:
        """Count them as crashed, and their unreported sends as skipped."""
        recorder, lost_names = self.recorder, set(names)
        for name in names:
            recorder.record_fault(name, "crash", is_active=True)
        reported_indexes = {record.event.index for record in recorder.messages.records.values()}
        reported_indexes.update(event.index for event in recorder.skipped_events)
        for event in self._scenario.events:
            is_pending = event.index not in reported_indexes
            if isinstance(event, SendEvent | CalloutEvent) and event.sender in lost_names and is_pending:
                self._scheduler.call_at(event.at_s, recorder.record_skip, event, "sender's machine is lost")

    def finish_run(self, surviving_names: set[str]) -> dict[str, Any]:
        report, scenario = self._monitor.finish_run(), self._scenario
        lost_names = scenario.roles.keys() - surviving_names
        records = [
            record
            for record in self.recorder.messages.records.values()
            if lost_names.isdisjoint((record.event.sender, record.event.recipient))
            and not record.event.is_callout
        ]
        summary = summarize_group([record for record in records if scenario.is_measured(record.event.at_s)])
        timeline = create_timeline(scenario, records, self._scheduler.now_s)
        report["groups"]["surviving_shards"] = summary | {"timeline": timeline}
        if self._trace_file:
            self._trace_file.flush()  # A forked process exits without flushing.
        return report

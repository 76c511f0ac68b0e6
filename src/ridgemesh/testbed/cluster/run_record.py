"""The recorder and promise checker of a real-time run, in their own process, where they delay no frame."""

import asyncio
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any, TextIO, cast

from ridgemesh.testbed.cluster.recorder_calls import apply_recorder_call
from ridgemesh.testbed.cluster.run_context import RunContext
from ridgemesh.testbed.cluster.tasks import TaskFactory
from ridgemesh.testbed.cluster.worker import MethodProxy, Worker
from ridgemesh.testbed.monitor import RunMonitor
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.report.summary import count_frames, create_timeline, summarize_group
from ridgemesh.testbed.scenario.district import ScenarioDistrict
from ridgemesh.testbed.scenario.model import CalloutEvent, Scenario, SendEvent
from ridgemesh.testbed.sim.medium import Medium
from ridgemesh.testbed.sim.scheduler import Scheduler


class RecordProcess:
    """The parent's side of a `_RunRecord`. The methods of `recorder` return nothing."""

    def __init__(
        self, context: RunContext, trace_file: TextIO | None, report_progress: Callable[[RunMonitor], None]
    ) -> None:
        create_record = partial(_RunRecord, context.scenario, context.district, trace_file, report_progress)
        self._worker = Worker(create_record, context.scheduler)
        self.recorder = cast(Recorder, MethodProxy(self._worker.send_call, "recorder"))

    async def start_process(self, resources: ExitStack) -> None:
        """Call this before opening sockets or pipes, which the child would keep open."""
        await self._worker.start_process(resources)

    def monitor_process(self, create_task: TaskFactory) -> None:
        """Make an exception in the checker end the run immediately."""
        self._report = asyncio.ensure_future(self._worker.receive_result())
        create_task(self._report)

    def report_progress(self) -> None:
        self._worker.send_call("report_progress")

    def apply_shard_call(self, data: bytes) -> None:
        self._worker.send_call("apply_shard_call", data)

    def record_lost_nodes(self, names: list[str]) -> None:
        self._worker.send_call("record_lost_nodes", names)

    async def finish_run(self, medium: Medium, surviving_names: set[str] | None = None) -> dict[str, Any]:
        """Return the report. With `surviving_names`, it has the group of the messages between them."""
        self._worker.send_last_call("finish_run", surviving_names)
        report: dict[str, Any] = await self._report
        return report | {"frames": count_frames(medium)}


class _RunRecord:
    """The medium of its monitor stays idle, because the parent has the live one."""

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
        events_by_index = {event.index: event for event in scenario.events}
        self.apply_shard_call = partial(apply_recorder_call, self.recorder, events_by_index)

    def report_progress(self) -> None:
        self._report_progress(self._monitor)

    def record_lost_nodes(self, names: list[str]) -> None:
        """Record `names` as crashed, and their unreported sends as skipped."""
        recorder, lost_names = self.recorder, set(names)
        for name in names:
            recorder.record_fault(name, "crash", is_active=True)
        reported_indexes = {record.event.index for record in recorder.messages.records.values()}
        reported_indexes.update(event.index for event in recorder.skipped_events)
        for event in self._scenario.events:
            is_pending = event.index not in reported_indexes
            if isinstance(event, SendEvent | CalloutEvent) and event.sender in lost_names and is_pending:
                self._scheduler.call_at(event.at_s, recorder.record_skip, event, "sender's machine is lost")

    def finish_run(self, surviving_names: set[str] | None) -> dict[str, Any]:
        report = self._monitor.finish_run()
        if surviving_names is not None:
            report["groups"]["surviving_shards"] = self._summarize_survivors(surviving_names)
        if self._trace_file:
            self._trace_file.flush()  # A forked process exits without flushing.
        return report

    def _summarize_survivors(self, surviving_names: set[str]) -> dict[str, Any]:
        scenario = self._scenario
        lost_names = scenario.roles.keys() - surviving_names
        records = [
            record
            for record in self.recorder.messages.records.values()
            if lost_names.isdisjoint((record.event.sender, record.event.recipient))
            and not record.event.is_callout
        ]
        summary = summarize_group([record for record in records if scenario.is_measured(record.event.at_s)])
        return summary | {"timeline": create_timeline(scenario, records, self._scheduler.now_s)}

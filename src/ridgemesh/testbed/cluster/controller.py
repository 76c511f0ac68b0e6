"""Shard 0 of a cluster: the radio medium for the nodes of all other shards, and the owner of their record."""

import asyncio
import gc
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from typing import Any, TextIO

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.connection import open_listener
from ridgemesh.testbed.cluster.metrics import ProcessMetrics, merge_metrics
from ridgemesh.testbed.cluster.run_context import create_run_context
from ridgemesh.testbed.cluster.run_record import RecordProcess
from ridgemesh.testbed.cluster.shard_protocol import (
    JOIN_TIMEOUT_S,
    ShardConnection,
    ShardMessageType,
    ShardPlan,
)
from ridgemesh.testbed.cluster.tasks import TaskFactory
from ridgemesh.testbed.monitor import RunMonitor
from ridgemesh.testbed.replayer import get_node_name

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _JoinedShard:
    index: int
    names: list[str]
    connection: ShardConnection
    metrics: ProcessMetrics | None = None  # None until it has finished.
    lost_at_s: float | None = None
    disconnected: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass(slots=True)
class _RemoteHost:
    """A `ModemHost` and `CarrierObserver`."""

    name: str
    connection: ShardConnection

    def receive_frame(self, frame: bytes, margin_db: float | None) -> None:
        self.connection.send_message(ShardMessageType.RECEIVE_FRAME, self.name, frame, margin_db)

    def handle_ready(self) -> None:
        self.connection.send_message(ShardMessageType.MODEM_READY, self.name)

    def handle_carrier(self, is_detected: bool) -> None:
        self.connection.send_message(ShardMessageType.CARRIER, self.name, is_detected)


class Controller:
    """A shard that disconnects or falls silent is lost: its nodes count as crashed from then on."""

    def __init__(
        self,
        plan: ShardPlan,
        trace_file: TextIO | None,
        is_plain_tnc: bool,
        report_progress: Callable[[RunMonitor], None],
    ) -> None:
        context = create_run_context(plan.scenario)
        self.scheduler = context.scheduler
        self.record = RecordProcess(context, trace_file, report_progress)
        self._monitor = RunMonitor(*context, None, is_plain_tnc, self.record.recorder)
        self._plan = plan
        self._shards: dict[int, _JoinedShard] = {}
        self._all_joined = asyncio.Event()

    async def start_run(self, resources: ExitStack, create_task: TaskFactory) -> None:
        """Wait for every shard, then start scenario time."""
        await self.record.start_process(resources)
        self.record.monitor_process(create_task)

        def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            connection = ShardConnection(reader, writer, self.scheduler)
            create_task(connection.send_heartbeats())
            create_task(self._serve_connection(connection))

        listener, address = await open_listener(
            lambda: asyncio.StreamReaderProtocol(asyncio.StreamReader(), accept_connection),
            self._plan.controller_address,
        )
        resources.callback(listener.close)
        _logger.info("waiting on %s for shards 1 to %d", address, self._plan.shard_count - 1)
        try:
            await asyncio.wait_for(self._all_joined.wait(), JOIN_TIMEOUT_S)
        except TimeoutError:
            missing = [index for index in range(1, self._plan.shard_count) if index not in self._shards]
            raise InputError(f"shards {missing} did not connect within {JOIN_TIMEOUT_S} s") from None
        for event in self._plan.scenario.events:
            if get_node_name(event) is None:
                self.scheduler.call_at(event.at_s, self._monitor.apply_event, event)
        gc.freeze()  # A collection that scans the medium would delay frames.
        self._monitor.recorder.start_real_time(time.time())
        self.scheduler.start_clock()
        for shard in self._shards.values():
            shard.connection.send_message(ShardMessageType.START)
            shard.connection.send_message(ShardMessageType.STARTED)

    async def finish_run(self) -> dict[str, Any]:
        """Wait for the shards' mailboxes and return the report."""
        shards = [shard for _, shard in sorted(self._shards.items())]
        for shard in shards:
            await shard.disconnected.wait()
        metrics = [shard.metrics for shard in shards if shard.metrics]
        late_shares = [self.scheduler.late_share, *(s.connection.late_share for s in shards if s.metrics)]
        total = merge_metrics(metrics, self.scheduler.lag_max_s, late_shares)
        surviving_names = {name for shard in shards if shard.metrics for name in shard.names}
        report = await self.record.finish_run(self._monitor.medium, surviving_names)
        report |= total.format_report_fields(self._plan.scenario.roles)
        report["shards"] = [
            {
                "shard": shard.index,
                "node_count": len(shard.names),
                "lost_at_s": shard.lost_at_s,
                "scheduler_lag_max_s": shard.metrics and round(shard.metrics.scheduler_lag_max_s, 3),
            }
            for shard in shards
        ]
        return report

    async def _serve_connection(self, connection: ShardConnection) -> None:
        with closing(connection):
            messages = connection.receive_messages()
            match await anext(messages, None):
                case [ShardMessageType.JOIN, _, digest] if digest != self._plan.digest:
                    connection.send_message(
                        ShardMessageType.REFUSE,
                        "its scenario, --shards, --breakdown or a radio option differs",
                    )
                case [ShardMessageType.JOIN, index, _] if index in self._shards:
                    connection.send_message(ShardMessageType.REFUSE, "that shard has already joined")
                case [ShardMessageType.JOIN, index, _]:
                    await self._serve_shard(
                        _JoinedShard(index, self._plan.list_names(index), connection), messages
                    )

    async def _serve_shard(self, shard: _JoinedShard, messages: AsyncIterator[list[Any]]) -> None:
        self._shards[shard.index] = shard
        _logger.info("shard %d joined with %d nodes", shard.index, len(shard.names))
        if len(self._shards) == self._plan.shard_count - 1:
            self._all_joined.set()
        async for message in messages:
            self._handle_message(shard, message)
        if not self._all_joined.is_set():
            del self._shards[shard.index]
        elif shard.metrics is None:
            self._record_loss(shard)
        shard.disconnected.set()

    def _handle_message(self, shard: _JoinedShard, message: list[Any]) -> None:
        modems = self._monitor.medium.modems
        match message:
            case [ShardMessageType.RECORD, data]:
                self.record.apply_shard_call(data)
            case [ShardMessageType.TRANSMIT_FRAME, name, frame]:
                modems[name].transmit_frame(frame)
            case [ShardMessageType.TUNE_FREQUENCY, name, frequency]:
                modems[name].tune_frequency(frequency)
            case [ShardMessageType.CONFIGURE_ACCESS, name, *settings]:
                modems[name].configure_access(*settings)
            case [ShardMessageType.POWER_ON, name]:
                modems[name].power_on(_RemoteHost(name, shard.connection))
            case [ShardMessageType.POWER_OFF, name]:
                modems[name].power_off()
            case [ShardMessageType.FINISH, *fields]:
                shard.metrics = ProcessMetrics(*fields)
                shard.connection.close()
            case _:
                raise InputError(f"shard {shard.index} sent the unknown message {message!r:.80}")

    def _record_loss(self, shard: _JoinedShard) -> None:
        self.scheduler.advance_clock()
        shard.lost_at_s = round(self.scheduler.now_s, 3)
        _logger.warning("shard %d was lost at %.0f s", shard.index, shard.lost_at_s)
        if all(other.lost_at_s is not None for other in self._shards.values()):
            raise InputError("every shard was lost")
        for name in shard.names:
            if modem := self._monitor.medium.modems.get(name):
                modem.power_off()
        self.record.record_lost_nodes(shard.names)

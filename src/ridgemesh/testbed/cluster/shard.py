"""A machine that hosts some of a cluster's nodes. The medium and the recorder are at the controller."""

import asyncio
import gc
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from typing import Protocol, cast

from ridgemesh.core.errors import InputError
from ridgemesh.node.config import RADIO_ROLES, TcpAddress
from ridgemesh.testbed.cluster.connect import connect_with_retries
from ridgemesh.testbed.cluster.process_driver import ProcessDriver
from ridgemesh.testbed.cluster.processes import ForkClient
from ridgemesh.testbed.cluster.recorder_calls import encode_recorder_call
from ridgemesh.testbed.cluster.run_context import create_run_context
from ridgemesh.testbed.cluster.shard_protocol import (
    HEARTBEAT_INTERVAL_S,
    JOIN_TIMEOUT_S,
    ShardConnection,
    ShardMessageType,
    ShardPlan,
)
from ridgemesh.testbed.cluster.tasks import TaskFactory
from ridgemesh.testbed.cluster.worker import MethodProxy
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.replayer import EventReplayer
from ridgemesh.testbed.sim.backbone_network import BackboneNetwork
from ridgemesh.testbed.sim.medium import DEFAULT_PERSISTENCE, DEFAULT_SLOT_S, ModemHost
from ridgemesh.testbed.sim.modems import CarrierObserver

START_TIMEOUT_S = 300


class _MessageSender(Protocol):
    def __call__(self, message_type: ShardMessageType, *arguments: object) -> None: ...


class _RemoteModem:
    """A `ModemControl`."""

    def __init__(self, name: str, send_message: _MessageSender) -> None:
        self._name = name
        self._send_to_controller = send_message
        self._reset_state()

    def power_on(self, host: ModemHost) -> None:
        self.host: ModemHost | None = host
        self._send_to_controller(ShardMessageType.POWER_ON, self._name)

    def power_off(self) -> None:
        self._reset_state()
        self._send_to_controller(ShardMessageType.POWER_OFF, self._name)

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        self.persistence, self.slot_s, self.full_duplex = persistence, slot_s, full_duplex
        self._send_to_controller(
            ShardMessageType.CONFIGURE_ACCESS, self._name, persistence, slot_s, full_duplex
        )

    def transmit_frame(self, frame: bytes) -> None:
        self._send_to_controller(ShardMessageType.TRANSMIT_FRAME, self._name, frame)

    def tune_frequency(self, frequency: int) -> None:
        self._send_to_controller(ShardMessageType.TUNE_FREQUENCY, self._name, frequency)

    def _reset_state(self) -> None:
        self.host = None
        self.persistence, self.slot_s, self.full_duplex = DEFAULT_PERSISTENCE, DEFAULT_SLOT_S, False


class Shard(ProcessDriver):
    def __init__(
        self,
        plan: ShardPlan,
        shard_index: int,
        hub_addresses: Sequence[TcpAddress],
        fork_client: ForkClient,
        create_task: TaskFactory,
    ) -> None:
        scenario, names = plan.scenario, plan.list_names(shard_index)
        super().__init__(create_run_context(scenario), names, hub_addresses, fork_client, create_task)
        self._plan = plan
        self._index = shard_index
        self._started = asyncio.Event()
        self._disconnected = asyncio.Event()
        self._is_finished = False
        self._modems = {
            name: _RemoteModem(name, self._send_to_controller)
            for name in names
            if scenario.roles[name] in RADIO_ROLES
        }
        recorder = cast(Recorder, MethodProxy(self._send_recorder_call))
        backbones = [
            BackboneNetwork(scenario, self.scheduler, factory, recorder.boundary)
            for factory in self.hub_factories
        ]
        self.runner = EventReplayer(
            scenario,
            self.district,
            self.scheduler,
            self,
            names,
            recorder,
            self._modems,
            backbones,
        )

    async def prepare_nodes(self, resources: ExitStack) -> None:
        await super().prepare_nodes(resources)
        digest = self._plan.digest
        streams = await connect_with_retries("shard 0", self._plan.controller_address, JOIN_TIMEOUT_S)
        self._connection = ShardConnection(*streams, self.scheduler)
        resources.callback(self._connection.close)
        gc.freeze()  # A collection that scans the scenario would delay frames.
        self._send_to_controller(ShardMessageType.JOIN, self._index, digest)
        self._create_task(self._connection.send_heartbeats())
        self._create_task(self._receive_messages())
        await self._started.wait()

    def start_nodes(self) -> None:
        super().start_nodes()
        self._create_task(self._report_start())

    async def _report_start(self) -> None:
        """Hundreds of booting nodes can stall this process for longer than the heartbeats allow."""
        with suppress(TimeoutError):  # The scenario may have stopped a node.
            async with asyncio.timeout(START_TIMEOUT_S):
                for client in self.clients.values():
                    while not client.is_running():
                        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        self._send_to_controller(ShardMessageType.STARTED)

    async def finish_shard(self) -> None:
        """Stop the nodes, and return when the controller has their mailboxes."""
        self._send_to_controller(ShardMessageType.FINISH, *await self.finish_nodes())
        self._is_finished = True
        await self._disconnected.wait()

    def _send_recorder_call(self, path: str, /, *arguments: object, **keywords: object) -> None:
        self._send_to_controller(ShardMessageType.RECORD, encode_recorder_call(path, *arguments, **keywords))

    def _send_to_controller(self, message_type: ShardMessageType, *arguments: object) -> None:
        self._connection.send_message(message_type, *arguments)

    async def _receive_messages(self) -> None:
        async for message in self._connection.receive_messages():
            match message:
                case [ShardMessageType.RECEIVE_FRAME, name, frame, margin_db] if host := self._modems[
                    name
                ].host:
                    host.receive_frame(frame, margin_db)
                case [ShardMessageType.MODEM_READY, name] if host := self._modems[name].host:
                    host.handle_ready()
                case [ShardMessageType.CARRIER, name, is_detected]:
                    if isinstance(observer := self._modems[name].host, CarrierObserver):
                        observer.handle_carrier(is_detected)
                case [ShardMessageType.START]:
                    self._started.set()
                case [ShardMessageType.REFUSE, reason]:
                    raise InputError(f"shard 0 refused shard {self._index}: {reason}")
        if not self._is_finished:
            raise InputError(f"lost the connection to shard 0 at {self._plan.controller_address}")
        self._disconnected.set()

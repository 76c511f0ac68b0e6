"""The real-time `ScenarioDriver`: the node processes of one machine."""

import asyncio
import resource
import shutil
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from ridgemesh.core.errors import ERROR_EXIT_CODE, InputError, StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.client import NodeClient, NodeUnavailableError
from ridgemesh.daemon.connection import open_listener
from ridgemesh.daemon.incident_schema import GroupRequest, SosRequest
from ridgemesh.daemon.schema import EventRecord, SendRequest
from ridgemesh.daemon.watchdog import WATCHDOG_SIGNAL
from ridgemesh.messaging.model import EventKind, NoticeKind
from ridgemesh.node.config import ENDPOINT_ROLES, RADIO_ROLES, UPLINK_ROLES, ModemAddress, TcpAddress
from ridgemesh.node.layout import NodeLayout
from ridgemesh.testbed.cluster.backbone_server import ExternalHub, UplinkConnection, monitor_hub
from ridgemesh.testbed.cluster.metrics import ProcessMetrics
from ridgemesh.testbed.cluster.modem_server import ModemServer
from ridgemesh.testbed.cluster.node_setup import provision_scenario_node
from ridgemesh.testbed.cluster.observer import EndpointObserver
from ridgemesh.testbed.cluster.processes import ForkClient, SupervisedProcess
from ridgemesh.testbed.cluster.run_context import RunContext
from ridgemesh.testbed.cluster.serial_modems import SERIAL_SERVER_CLASSES
from ridgemesh.testbed.cluster.tasks import TaskFactory
from ridgemesh.testbed.replayer import EventReplayer
from ridgemesh.testbed.scenario.model import CalloutEvent, FaultEvent, Scenario, SendEvent
from ridgemesh.testbed.scenario.schema import Disk
from ridgemesh.testbed.sim.backbone_network import HubFactory

OUTSIDERS_PER_PROCESS = 100
DESCRIPTORS_PER_NODE = 4
RETRY_INTERVAL_S = 0.05
USAGE_SAMPLE_INTERVAL_S = 20

_LOOPBACK_HOST = "127.0.0.1"
_ResultT = TypeVar("_ResultT")


def group_nodes(scenario: Scenario, names: Sequence[str]) -> list[list[str]]:
    """Return the node names of each process. Outsiders that never crash or pause share processes."""
    faults = (event for event in scenario.events if isinstance(event, FaultEvent))
    signalled_names = {event.node for event in faults if event.type != "uplink_outage"}
    shared = [name for name in names if scenario.roles[name] is Role.OUTSIDER and name not in signalled_names]
    groups = [[name] for name in names if name not in shared]
    offsets = range(0, len(shared), OUTSIDERS_PER_PROCESS)
    return groups + [shared[offset : offset + OUTSIDERS_PER_PROCESS] for offset in offsets]


def raise_descriptor_limit(node_count: int) -> None:
    required_count = DESCRIPTORS_PER_NODE * node_count + 1024
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= hard_limit < required_count:
        raise InputError(
            f"{node_count} nodes need {required_count} open files, but ulimit -Hn is {hard_limit}"
        )
    if 0 <= soft_limit < required_count:
        resource.setrlimit(resource.RLIMIT_NOFILE, (required_count, hard_limit))


class ProcessDriver:
    """Implements `ScenarioDriver`. Its operations on one process run in the order of the requests."""

    runner: EventReplayer  # Assigned by the subclass, with a backbone for each of `hub_factories`.

    def __init__(
        self,
        context: RunContext,
        names: Sequence[str],
        hub_addresses: Sequence[TcpAddress],
        fork_client: ForkClient,
        create_task: TaskFactory,
    ) -> None:
        self.scenario, self.district, self.scheduler = context
        self.hub_factories: list[HubFactory] = [
            partial(ExternalHub, address, self.scheduler) for address in hub_addresses
        ]
        self.directory = fork_client.directory
        self.directories = {
            name: self.directory / _create_directory_name(name, index) for index, name in enumerate(names)
        }
        self.clients: dict[str, NodeClient] = {}
        self.processes: dict[str, SupervisedProcess] = {}  # By node name.
        for group in group_nodes(self.scenario, names):
            directories = {name: self.directories[name] for name in group}
            process = SupervisedProcess(fork_client, directories, self._handle_unexpected_exit)
            self.processes |= dict.fromkeys(group, process)
        self._distinct_processes = list(dict.fromkeys(self.processes.values()))
        self._create_task = create_task
        self._modem_servers: dict[str, ModemServer] = {}
        self._observers: dict[str, EndpointObserver] = {}

    async def prepare_nodes(self, resources: ExitStack) -> None:
        """Provision every node, and return when they may start."""
        for backbone in self.runner.backbones:
            if isinstance(hub := backbone.hub, ExternalHub):
                resources.callback(hub.close)
                if len(self.runner.backbones) > 1:
                    self._create_task(
                        monitor_hub(hub.address, backbone, self.runner.recorder.record_hub_outage)
                    )
        for name in self.directories:
            await self._provision_node(name, resources)

    def start_nodes(self) -> None:
        """Power every node on, at scenario time 0."""
        for process in self._distinct_processes:
            self._create_task(process.supervise_process())
        for observer in self._observers.values():
            self._create_task(observer.observe_events())
        self._create_task(self._monitor_usage())
        self.runner.start_run()
        self.scheduler.start_clock()

    async def finish_nodes(self) -> ProcessMetrics:
        """Stop every node and audit its disk."""
        self.runner.request_statuses()
        await self._sample_usage()
        await asyncio.gather(*(self._run_operation(p, p.kill_process) for p in self._distinct_processes))
        for name, observer in self._observers.items():
            observer.stop_observing()
            self.runner.recorder.record_mailboxes(name, observer.merge_stored_events())
            await asyncio.sleep(0)
        pss_bytes = {
            name: process.peak_pss_bytes // len(process.directories)
            for name, process in self.processes.items()
            if process.peak_pss_bytes is not None
        }
        cpu_shares = {
            next(iter(process.directories)): shares
            for process in self._distinct_processes
            if (shares := process.compute_cpu_shares())
        }
        backbones = self.runner.backbones
        return ProcessMetrics(
            len(self._distinct_processes),
            self.scheduler.lag_max_s,
            self.scheduler.late_share,
            pss_bytes,
            cpu_shares,
            dict(sum((backbone.dropped_packet_counts for backbone in backbones), Counter[str]())),
            sum(backbone.dropped_load_bytes for backbone in backbones),
        )

    async def _monitor_usage(self) -> None:
        while True:
            await asyncio.sleep(USAGE_SAMPLE_INTERVAL_S)
            await self._sample_usage()

    async def _sample_usage(self) -> None:
        for process in self._distinct_processes:
            await asyncio.to_thread(process.sample_usage, self.scheduler.is_measuring)

    async def call_api(self, name: str, request: Callable[[NodeClient], _ResultT]) -> _ResultT:
        """Repeat the idempotent `request` until node `name`, which may be booting, answers."""
        client = self.clients[name]
        while True:
            if client.is_running():
                with suppress(NodeUnavailableError):
                    return await asyncio.to_thread(request, client)
            await asyncio.sleep(RETRY_INTERVAL_S)

    def start_node(self, name: str) -> None:
        if server := self._modem_servers.get(name):
            server.power_on()
        self._queue_operation(name, self.processes[name].start_process)

    def stop_node(self, name: str) -> None:
        async def kill_node() -> None:
            await self.processes[name].kill_process()
            if observer := self._observers.get(name):
                observer.merge_stored_events()

        self._queue_operation(name, kill_node)

    def pause_node(self, name: str) -> None:
        self._queue_operation(name, partial(self.processes[name].set_paused, True))

    def resume_node(self, name: str) -> None:
        self._queue_operation(name, partial(self.processes[name].set_paused, False))

    def save_disk(self, name: str, snapshot_id: int) -> None:
        state_directory = NodeLayout(self.directories[name]).state_directory
        snapshot = self.directories[name] / f"snapshot-{snapshot_id}"
        self._queue_operation(name, partial(_replace_directory, snapshot, state_directory))

    def replace_disk(self, name: str, disk: Disk, snapshot_id: int) -> None:
        state_directory = NodeLayout(self.directories[name]).state_directory
        snapshot = self.directories[name] / f"snapshot-{snapshot_id}" if disk == "stale" else None
        self._queue_operation(name, partial(_replace_directory, state_directory, snapshot))

    def submit_message(self, event: SendEvent, recipient_address: bytes) -> None:
        self._queue_operation(event.sender, partial(self._send_message, event, recipient_address))

    def submit_sos(self, event: SendEvent) -> None:
        self._queue_operation(event.sender, partial(self._send_sos, event))

    def submit_callout(self, event: CalloutEvent) -> None:
        self._queue_operation(event.sender, partial(self._send_callout, event))

    def request_status(self, name: str) -> None:
        async def record_status() -> None:
            self.runner.recorder.record_status(name, await self.call_api(name, NodeClient.get_status))

        self._queue_operation(name, record_status)

    async def _provision_node(self, name: str, resources: ExitStack) -> None:
        role, directory = self.scenario.roles[name], self.directories[name]
        modem = await self._serve_modem(name, resources) if role in RADIO_ROLES else None
        hubs = []
        for backbone in self.runner.backbones if role in UPLINK_ROLES else ():
            create_connection = partial(UplinkConnection, name, backbone, self.scheduler)
            hubs.append(await _open_listener(create_connection, resources))
        provision_scenario_node(self.scenario, self.district, name, directory, modem, hubs, is_durable=False)
        self.clients[name] = NodeClient(directory)
        if role in ENDPOINT_ROLES:
            self._observers[name] = EndpointObserver(directory, partial(self._record_event, name))
            resources.callback(self._observers[name].stop_observing)

    async def _serve_modem(self, name: str, resources: ExitStack) -> ModemAddress:
        modem = self.runner.modems[name]
        if self.scenario.modem is None:
            server = self._modem_servers[name] = ModemServer(modem, self.scheduler)
            return ModemAddress("kiss+tcp", str(await _open_listener(server.create_connection, resources)))
        serial_server = SERIAL_SERVER_CLASSES[self.scenario.modem](modem, self.scheduler)
        self._modem_servers[name] = serial_server
        path = self.directory / f"{self.directories[name].name}.tty"
        address = serial_server.open_port(path, self.scenario.radio.frequency_count)
        resources.callback(serial_server.close_port)
        return address

    def _queue_operation(self, name: str, operation: Callable[[], Awaitable[None] | None]) -> None:
        self._create_task(self._run_operation(self.processes[name], operation))

    async def _run_operation(
        self, process: SupervisedProcess, operation: Callable[[], Awaitable[None] | None]
    ) -> None:
        async with process.operation_lock:
            if (awaitable := operation()) is not None:
                await awaitable

    async def _send_message(self, event: SendEvent, recipient_address: bytes) -> None:
        request = SendRequest(
            to=recipient_address.hex(),
            expiry_s=event.expiry_s,
            is_emergency=event.is_emergency,
            is_private=not event.is_shared,
            idempotency_key=f"scenario event {event.index}",
        )
        if isinstance(event.content, str):
            request["text"] = event.content
        else:
            request["location"] = event.content
            request["fix_time_s"] = time.time()
        if message := await self._submit_request(event, lambda client: client.send_message(request)):
            self.runner.recorder.record_submission(event, bytes.fromhex(message["message_id"]))

    async def _send_sos(self, event: SendEvent) -> None:
        assert isinstance(event.content, str)
        request = SosRequest(text=event.content, expiry_s=event.expiry_s)
        request["idempotency_key"] = f"scenario event {event.index}"
        if alert := await self._submit_request(event, lambda client: client.send_sos(request)):
            message_id = bytes.fromhex(alert["deliveries"][0]["message_id"])
            self.runner.recorder.record_submission(event, message_id, bytes.fromhex(alert["notice_id"]))

    async def _send_callout(self, event: CalloutEvent) -> None:
        request = GroupRequest(text=event.text, is_to_everyone=True, is_callout=True, expiry_s=event.expiry_s)
        request["idempotency_key"] = f"scenario event {event.index}"
        if callout := await self._submit_request(event, lambda client: client.send_group_message(request)):
            message_ids = {
                bytes.fromhex(copy["address"]): bytes.fromhex(copy["message_id"])
                for copy in callout["deliveries"]
            }
            self.runner.recorder.record_callout(event, message_ids)

    async def _submit_request(
        self, event: SendEvent | CalloutEvent, request: Callable[[NodeClient], _ResultT]
    ) -> _ResultT | None:
        """Return the sender's answer, or None after recording its refusal."""
        try:
            result = await self.call_api(event.sender, request)
        except (InputError, StorageError) as error:
            self.runner.recorder.record_skip(event, str(error))
            return None
        self.scheduler.advance_clock()
        return result

    def _record_event(self, name: str, event: EventRecord) -> None:
        self.scheduler.advance_clock()
        recorder, message = self.runner.recorder, event["message"]
        message_id = bytes.fromhex(message["message_id"])
        if event["kind"] == EventKind.SHOWN:
            content = message["text"] if "text" in message else message["location"]
            sender = bytes.fromhex(message["author"] or message["sender"])
            if message.get("notice", {}).get("kind") == NoticeKind.SOS:
                message_id = bytes.fromhex(message["notice"]["notice_id"])
            is_shared = message["is_to_command"] or message["author"] is not None
            recorder.record_shown(name, message_id, sender, content, message["created_at_s"], is_shared)
        elif event["kind"] == EventKind.FAILED:
            recorder.record_failure(name, message_id)
        else:
            recorder.record_delivery(name, message_id, message["proof"])

    def _handle_unexpected_exit(self, process: SupervisedProcess, exit_code: int) -> None:
        self.scheduler.advance_clock()
        name = next(iter(process.directories))
        if exit_code == -WATCHDOG_SIGNAL:
            self.runner.recorder.record_watchdog_reset(name)
        elif exit_code == ERROR_EXIT_CODE:
            raise InputError(f"node {name!r} cannot run: {process.read_log_tail(1)}")
        else:
            detail = (
                f"process exited unexpectedly with {exit_code=}; its log ends:\n{process.read_log_tail()}"
            )
            self.runner.recorder.record_violation("process", name, detail)


async def _open_listener(
    create_protocol: Callable[[], asyncio.BaseProtocol], resources: ExitStack
) -> TcpAddress:
    listener, address = await open_listener(create_protocol, TcpAddress(_LOOPBACK_HOST, 0))
    resources.callback(listener.close)
    return address


def _create_directory_name(name: str, index: int) -> str:
    """Return `name` if it is safe as a file name on every file system, and otherwise a name from `index`."""
    is_safe = len(name) <= 64 and name.isascii() and name.islower() and name.replace("-", "").isalnum()
    return name if is_safe else f"node.{index}"


def _replace_directory(destination: Path, source: Path | None) -> None:
    if destination.exists():
        shutil.rmtree(destination)
    if source is not None and source.exists():
        shutil.copytree(source, destination)

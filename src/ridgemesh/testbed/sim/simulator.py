"""The virtual-time driver: the production nodes, with real bytes and cryptography, in one process."""

from collections.abc import Sequence
from typing import Any, TextIO

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import Location, get_notice
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.notices import list_deliveries
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.endpoint import EndpointNode
from ridgemesh.node.factory import create_node
from ridgemesh.node.gateway import GatewayNode
from ridgemesh.testbed.checker.messages import list_mailboxes, summarize_mailboxes
from ridgemesh.testbed.runner import ScenarioRunner
from ridgemesh.testbed.scenario.district import create_district
from ridgemesh.testbed.scenario.model import CalloutEvent, Event, Scenario, SendEvent, configure_radio
from ridgemesh.testbed.scenario.schema import Disk
from ridgemesh.testbed.sim.flash import SimulatedFlash
from ridgemesh.testbed.sim.given_plan import PLAN_NOTE, GivenPlanInstaller
from ridgemesh.testbed.sim.host import NodeFactory, SimulatedHost
from ridgemesh.testbed.sim.huge_pages import collapse_heap_pages
from ridgemesh.testbed.sim.scheduler import VirtualScheduler

_BACKLOG_INTERVAL_S = 5
_HUGE_PAGE_NODE_COUNT_MIN = 2000
_HUGE_PAGE_INTERVAL_S = 100  # The heap grows during a run.


class Simulator:
    """Implements `ScenarioDriver`. Construction powers every node on at time 0.

    An exception in a node is a bug: it ends the run, with a note that names the node and the time.
    """

    def __init__(
        self,
        scenario: Scenario,
        trace_file: TextIO | None = None,
        is_plain_tnc: bool = False,
        node_factory: NodeFactory = create_node,
        certified_names: Sequence[str] = (),
    ) -> None:
        self.scenario = scenario = configure_radio(scenario, is_plain_tnc)
        self.district = create_district(scenario, certified_names)
        self.scheduler = VirtualScheduler()
        self.runner: ScenarioRunner = ScenarioRunner(
            scenario, self.district, self.scheduler, self, trace_file, is_plain_tnc
        )
        self.hosts: dict[str, SimulatedHost] = {
            name: SimulatedHost(name, scenario, self.district, self.scheduler, self.runner)
            for name in scenario.roles
        }
        self._node_factory = node_factory
        self._snapshots: dict[tuple[str, int], bytes] = {}
        self._gateways = [self.hosts[name] for name in scenario.get_names(Role.GATEWAY)]
        self.given_plan = GivenPlanInstaller(
            scenario, self.district.short_addresses, self.hosts, self.scheduler
        )
        self.runner.start_run()
        self._poll_backlogs()
        if len(self.hosts) >= _HUGE_PAGE_NODE_COUNT_MIN:
            self._collapse_heap()

    def add_events(self, events: Sequence[Event]) -> None:
        """Append `events` to the scenario as if it had always had them. All its own must be in the past."""
        self.scenario.events.extend(events)
        with self.scheduler.prepend_callbacks():
            for event in events:
                self.runner.schedule_event(event)

    def run_scenario(self) -> dict[str, Any]:
        """Run to the scenario's end and return the report."""
        self.scheduler.run_until(self.scenario.end_s)
        return self.create_report()

    def create_report(self) -> dict[str, Any]:
        """Audit every node and return the report of the run so far."""
        self.runner.request_statuses()
        for name, host in self.hosts.items():
            if host.database:
                mailboxes, recorder = list_mailboxes(MessageStore(host.database)), self.runner.recorder
                recorder.record_mailboxes(name, summarize_mailboxes(*mailboxes))
                if recorder.unscripted:
                    recorder.unscripted.record_mailboxes(name, *mailboxes)
        return self.runner.finish_run() | ({"plan": PLAN_NOTE} if self.scenario.has_given_plan else {})

    def start_node(self, name: str) -> None:
        self.hosts[name].power_on(self._node_factory)
        self.given_plan.install_share(name)
        if self.hosts[name].role in ROUTER_ROLES:
            self.request_status(name)  # Heap growth is measured from here.

    def stop_node(self, name: str) -> None:
        self.hosts[name].power_off()

    def pause_node(self, name: str) -> None:
        self.hosts[name].pause_node()

    def resume_node(self, name: str) -> None:
        self.hosts[name].resume_node()

    def save_disk(self, name: str, snapshot_id: int) -> None:
        if flash := self.hosts[name].flash:
            self._snapshots[name, snapshot_id] = bytes(flash.data)

    def replace_disk(self, name: str, disk: Disk, snapshot_id: int) -> None:
        self.hosts[name].membership = self.district.get_membership(name)
        self.hosts[name].log_flash = None  # A stale disk loses its store too, which is the harder case.
        self.hosts[name].custody_flash = None
        if self.hosts[name].flash:
            self.hosts[name].flash = SimulatedFlash(
                self._snapshots[name, snapshot_id] if disk == "stale" else None
            )

    def submit_message(self, event: SendEvent, recipient_address: bytes) -> None:
        host = self.hosts[event.sender]
        assert isinstance(host.node, EndpointNode)
        try:
            message = host.node.messenger.send_message(
                recipient_address,
                event.content if isinstance(event.content, str) else Location(**event.content),
                host.now_s,
                expiry_s=event.expiry_s,
                is_emergency=event.is_emergency,
                is_private=not event.is_shared,
            )
        except (InputError, StorageError) as error:
            self.runner.recorder.record_skip(event, str(error))
        else:
            self.runner.recorder.record_submission(event, message.message_id)
        host.schedule_timer()

    def submit_sos(self, event: SendEvent) -> None:
        host = self.hosts[event.sender]
        assert isinstance(host.node, EndpointNode) and isinstance(event.content, str)
        messenger = host.node.messenger
        try:
            alert = SosService(messenger).send_alert(
                messenger.context.find_own_position(), host.now_s, text=event.content, expiry_s=event.expiry_s
            )
        except (InputError, StorageError) as error:
            self.runner.recorder.record_skip(event, str(error))
        else:
            notice_id = get_notice(alert.message).notice_id
            self.runner.recorder.record_submission(event, alert.deliveries[0].message_id, notice_id)
        host.schedule_timer()

    def submit_callout(self, event: CalloutEvent) -> None:
        host = self.hosts[event.sender]
        assert isinstance(host.node, EndpointNode)
        try:
            callout = GroupService(host.node.messenger).send_group_message(
                None, event.text, host.now_s, is_callout=True, expiry_s=event.expiry_s
            )
        except (InputError, StorageError) as error:
            self.runner.recorder.record_skip(event, str(error))
        else:
            copies = list_deliveries(host.node.messenger.store, get_notice(callout.message))
            self.runner.recorder.record_callout(event, {copy.recipient: copy.message_id for copy in copies})
        host.schedule_timer()

    def request_status(self, name: str) -> None:
        self.runner.recorder.record_status(name, self.hosts[name].measure_status())

    def _collapse_heap(self) -> None:
        collapse_heap_pages()
        self.scheduler.call_at(self.scheduler.now_s + _HUGE_PAGE_INTERVAL_S, self._collapse_heap)

    def _poll_backlogs(self) -> None:
        """A whole status is too costly to take this often, and a retry would hide a drop before the next."""
        for host in self._gateways:
            if isinstance(host.node, GatewayNode) and not self.runner.has_fault("pause", host.name):
                self.runner.recorder.boundary.record_backlog(
                    host.name, host.node.boundary.backlog.get_status(), 0
                )
        self.scheduler.call_at(self.scheduler.now_s + _BACKLOG_INTERVAL_S, self._poll_backlogs)

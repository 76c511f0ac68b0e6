"""Replays a scenario's events against a driver."""

from collections import Counter, defaultdict
from functools import partial
from itertools import cycle, islice
from typing import Any, TextIO

from ridgemesh.backbone.hub import Hub
from ridgemesh.node.config import RADIO_ROLES, ROUTER_ROLES
from ridgemesh.testbed.backbone_network import LOAD_INTERVAL_S, BackboneNetwork, HubFactory
from ridgemesh.testbed.district import District, create_random
from ridgemesh.testbed.driver import Driver
from ridgemesh.testbed.load import HUB_TRANSPORT_ID, generate_announces, generate_flood
from ridgemesh.testbed.medium import Medium
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.report import create_report
from ridgemesh.testbed.scenario import (
    BurstEvent,
    CalloutEvent,
    Disk,
    Event,
    FaultEvent,
    FaultType,
    FloodEvent,
    Scenario,
    SendEvent,
    SetLinksEvent,
)
from ridgemesh.testbed.scheduler import Scheduler

STALE_DISK_AGE_S = 1200
STATUS_INTERVAL_S = 60


class ScenarioRunner:
    """Owns everything outside the nodes: the `medium`, the `backbone` and the `recorder`.

    Faults of one type that overlap on a node last until the last of them ends.
    """

    def __init__(
        self,
        scenario: Scenario,
        district: District,
        scheduler: Scheduler,
        driver: Driver,
        trace_file: TextIO | None = None,
        is_plain_tnc: bool = False,
        create_hub: HubFactory | None = None,
    ) -> None:
        self.recorder = Recorder(scenario, district, scheduler, trace_file)
        self.medium = Medium(
            scenario.radio,
            scenario.get_names(*RADIO_ROLES),
            scenario.links,
            scheduler,
            create_random(scenario.seed, "medium"),
            is_plain_tnc=is_plain_tnc,
            record_transmission=self.recorder.record_transmission,
            record_reception=self.recorder.boundary.record_reception,
            record_outcomes=self.recorder.airtime.record_frame,
        )
        create_hub = create_hub or partial(Hub, HUB_TRANSPORT_ID, create_random(scenario.seed, "hub"))
        self.backbone = BackboneNetwork(scenario, scheduler, create_hub, self.recorder.boundary)
        self._scenario = scenario
        self._district = district
        self._scheduler = scheduler
        self._driver = driver
        self._fault_counts: Counter[tuple[FaultType, str]] = Counter()
        self._deferred_sends: defaultdict[str, list[SendEvent | CalloutEvent]] = defaultdict(list)
        self._next_stranger_index = scenario.backbone.destinations

    def start_run(self) -> None:
        """Power on every node and schedule the load, the events and the status polls."""
        for name in self._scenario.roles:
            self._driver.start_node(name)
        backbone = self._scenario.backbone
        if backbone.announces_per_s:
            self.backbone.add_load(
                cycle(generate_announces(0, backbone.destinations)), backbone.announces_per_s
            )
        for event in self._scenario.events:
            self.schedule_event(event)
        self._scheduler.call_at(STATUS_INTERVAL_S, self._poll_statuses)

    def finish_run(self) -> dict[str, Any]:
        """Run the checks that are due and return the report."""
        self.recorder.check_deadlines()
        return create_report(self._scenario, self.recorder, self.medium, self._scheduler.now_s)

    def schedule_event(self, event: Event) -> None:
        if isinstance(event, FaultEvent) and _select_disk(event) == "stale":
            self._scheduler.call_at(
                event.at_s - STALE_DISK_AGE_S, self._driver.save_disk, event.node, event.index
            )
        self._scheduler.call_at(event.at_s, self.apply_event, event)

    def apply_event(self, event: Event) -> None:
        match event:
            case SendEvent() | CalloutEvent():
                self._submit_message(event)
            case FaultEvent():
                self.start_fault(event.type, event.node, _select_disk(event), event.index)
                self._scheduler.call_at(event.at_s + event.duration_s, self.end_fault, event.type, event.node)
            case SetLinksEvent():
                self.recorder.record_link_change(event.node, event.links)
                self.medium.set_links(event.node, event.links)
            case BurstEvent():
                frames = generate_announces(self._next_stranger_index, event.count)
                self._next_stranger_index += event.count
                self.backbone.add_load(frames, event.count / max(event.duration_s, LOAD_INTERVAL_S))
            case FloodEvent():
                frames = generate_flood(
                    event.kind,
                    create_random(self._scenario.seed, f"flood/{event.index}"),
                    self._district.identities[event.target].public_key if event.target else None,
                    self.backbone.announces.get,
                )
                self.recorder.boundary.record_flood(event)
                self.backbone.add_load(
                    islice(frames, round(event.rate_per_s * event.duration_s)), event.rate_per_s
                )

    def has_fault(self, fault_type: FaultType, name: str) -> bool:
        return self._fault_counts[fault_type, name] > 0

    def start_fault(
        self, fault_type: FaultType, name: str, disk: Disk = "keep", snapshot_id: int = 0
    ) -> None:
        if not self.has_fault(fault_type, name):
            if fault_type == "crash":
                self._request_status(name)
                self.backbone.abandon_connections(name)
                self._driver.stop_node(name)
                if name in self.medium.modems:
                    self.medium.modems[name].power_off()
            elif fault_type == "pause":
                self.backbone.pause_reading(name)
                if not self.has_fault("crash", name):
                    self._driver.pause_node(name)
            else:
                self.backbone.start_outage(name)
            self.recorder.record_fault(name, fault_type, is_active=True)
        self._fault_counts[fault_type, name] += 1
        if disk != "keep":
            self.recorder.record_disk_loss(name, disk)
            self._driver.replace_disk(name, disk, snapshot_id)

    def end_fault(self, fault_type: FaultType, name: str) -> None:
        assert self.has_fault(fault_type, name), f"{name} has no active {fault_type}"
        self._fault_counts[fault_type, name] -= 1
        if self.has_fault(fault_type, name):
            return
        self.recorder.record_fault(name, fault_type, is_active=False)
        if fault_type == "crash":
            self._driver.start_node(name)
            if self.has_fault("pause", name):
                self._driver.pause_node(name)
        elif fault_type == "pause":
            if not self.has_fault("crash", name):
                self._driver.resume_node(name)
            self.backbone.resume_reading(name)
            for event in self._deferred_sends.pop(name, []):
                self._submit_message(event)
        else:
            self.backbone.end_outage(name)

    def request_statuses(self) -> None:
        for name in self._scenario.roles:
            self._request_status(name)

    def _request_status(self, name: str) -> None:
        is_running = not (self.has_fault("crash", name) or self.has_fault("pause", name))
        if is_running and self._scenario.roles[name] in ROUTER_ROLES:
            self._driver.request_status(name)

    def _poll_statuses(self) -> None:
        self.request_statuses()
        self._scheduler.call_at(self._scheduler.now_s + STATUS_INTERVAL_S, self._poll_statuses)

    def _submit_message(self, event: SendEvent | CalloutEvent) -> None:
        if self.has_fault("crash", event.sender):
            self.recorder.record_skip(event, "sender is down")
        elif self.has_fault("pause", event.sender):
            self._deferred_sends[event.sender].append(event)
        elif isinstance(event, CalloutEvent):
            self._driver.submit_callout(event)
        else:
            self._driver.submit_message(event, self._district.identities[event.recipient].address)


def _select_disk(event: FaultEvent) -> Disk:
    """Return the event's `disk`; one that is older than the run is empty."""
    return "empty" if event.disk == "stale" and event.at_s <= STALE_DISK_AGE_S else event.disk

"""Applies a scenario's events to the nodes of one driver."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import cycle, islice

from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.testbed.driver import ModemControl, ScenarioDriver
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.scenario.district import ScenarioDistrict, create_random
from ridgemesh.testbed.scenario.model import (
    BurstEvent,
    CalloutEvent,
    Event,
    FaultEvent,
    FloodEvent,
    Scenario,
    SendEvent,
)
from ridgemesh.testbed.scenario.schema import Disk, FaultType
from ridgemesh.testbed.sim.backbone_network import LOAD_INTERVAL_S, BackboneNetwork
from ridgemesh.testbed.sim.load import generate_announces, generate_flood
from ridgemesh.testbed.sim.scheduler import Scheduler

STALE_DISK_AGE_S = 1200
STATUS_INTERVAL_S = 60


class EventReplayer:
    """Replays the sends and faults of the nodes in `names`, and the load on each of their `backbones`.

    Faults of one type that overlap on a node last until the last of them ends.
    """

    def __init__(
        self,
        scenario: Scenario,
        district: ScenarioDistrict,
        scheduler: Scheduler,
        driver: ScenarioDriver,
        names: Sequence[str],
        recorder: Recorder,
        modems: Mapping[str, ModemControl],
        backbones: Sequence[BackboneNetwork],
    ) -> None:
        self.recorder = recorder
        self.modems = modems
        self.backbones = backbones  # By hub index.
        self._roles = {name: scenario.roles[name] for name in names}
        self._scenario = scenario
        self._district = district
        self._scheduler = scheduler
        self._driver = driver
        self._fault_counts: Counter[tuple[FaultType, str]] = Counter()
        self._deferred_sends: defaultdict[str, list[SendEvent | CalloutEvent]] = defaultdict(list)
        self._next_stranger_index = scenario.backbone.destinations

    def start_run(self) -> None:
        """Power on every node and schedule the load, the events and the status polls."""
        for name in self._roles:
            self._driver.start_node(name)
        backbone = self._scenario.backbone
        if backbone.announces_per_s:
            self._add_load(
                lambda: cycle(generate_announces(0, backbone.destinations)), backbone.announces_per_s
            )
        for event in self._scenario.events:
            if (node_name := get_node_name(event)) is None or node_name in self._roles:
                self.schedule_event(event)
        self._scheduler.call_at(STATUS_INTERVAL_S, self._poll_statuses)

    def schedule_event(self, event: Event) -> None:
        if isinstance(event, FaultEvent) and _select_disk(event) == "stale":
            self._scheduler.call_at(
                get_first_effect_s(event), self._driver.save_disk, event.node, event.index
            )
        self._scheduler.call_at(event.at_s, self.apply_event, event)

    def apply_event(self, event: Event) -> None:
        match event:
            case SendEvent() | CalloutEvent():
                self._submit_message(event)
            case FaultEvent():
                self.start_fault(event.type, event.node, _select_disk(event), event.index)
                self._scheduler.call_at(event.at_s + event.duration_s, self.end_fault, event.type, event.node)
            case BurstEvent(count=count):
                rate_per_s = count / max(event.duration_s, LOAD_INTERVAL_S)
                self._add_load(lambda: generate_announces(self._next_stranger_index, count), rate_per_s)
                self._next_stranger_index += count
            case FloodEvent():
                for backbone in self.backbones:
                    backbone.add_load(self._generate_flood(event, backbone), event.rate_per_s)

    def has_fault(self, fault_type: FaultType, name: str) -> bool:
        return self._fault_counts[fault_type, name] > 0

    def start_fault(
        self, fault_type: FaultType, name: str, disk: Disk = "keep", snapshot_id: int = 0
    ) -> None:
        if not self.has_fault(fault_type, name):
            if fault_type == "crash":
                self._request_status(name)
                self._call_backbones(BackboneNetwork.abandon_connections, name)
                self._driver.stop_node(name)
                if name in self.modems:
                    self.modems[name].power_off()
            elif fault_type == "pause":
                self._call_backbones(BackboneNetwork.pause_reading, name)
                if not self.has_fault("crash", name):
                    self._driver.pause_node(name)
            else:
                self._call_backbones(BackboneNetwork.start_outage, name)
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
            self._call_backbones(BackboneNetwork.resume_reading, name)
            for event in self._deferred_sends.pop(name, []):
                self._submit_message(event)
        else:
            self._call_backbones(BackboneNetwork.end_outage, name)

    def request_statuses(self) -> None:
        for name in self._roles:
            self._request_status(name)

    def _call_backbones(self, method: Callable[[BackboneNetwork, str], None], name: str) -> None:
        for backbone in self.backbones:
            method(backbone, name)

    def _add_load(self, generate_frames: Callable[[], Iterator[bytes]], rate_per_s: float) -> None:
        for backbone in self.backbones:
            backbone.add_load(generate_frames(), rate_per_s)

    def _generate_flood(self, event: FloodEvent, backbone: BackboneNetwork) -> Iterator[bytes]:
        recorded_announces: set[BackbonePacket] = set()

        def replay_announce(address: bytes) -> BackbonePacket | None:
            if (announce := backbone.announces.get(address)) and announce not in recorded_announces:
                recorded_announces.add(announce)
                self.recorder.record_replayed_announce(announce)
            return announce

        frames = generate_flood(
            event.kind,
            create_random(self._scenario.seed, f"flood/{event.index}"),
            self._district.identities[event.target].public_key if event.target else None,
            replay_announce,
        )
        return islice(frames, round(event.rate_per_s * event.duration_s))

    def _request_status(self, name: str) -> None:
        is_running = not (self.has_fault("crash", name) or self.has_fault("pause", name))
        if is_running and self._roles[name] in ROUTER_ROLES:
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
        elif event.is_sos:
            self._driver.submit_sos(event)
        elif event.is_to_command:
            self._driver.submit_message(event, COMMAND_RECIPIENT)
        else:
            self._driver.submit_message(event, self._district.identities[event.recipient].address)


def get_node_name(event: Event) -> str | None:
    """Return the node whose driver performs `event`, or None if it is not a send or a fault."""
    if isinstance(event, SendEvent | CalloutEvent):
        return event.sender
    return event.node if isinstance(event, FaultEvent) else None


def get_first_effect_s(event: Event) -> float:
    """Return the time of `event`, or of the disk snapshot that it restores."""
    is_stale = isinstance(event, FaultEvent) and _select_disk(event) == "stale"
    return event.at_s - STALE_DISK_AGE_S * is_stale


def _select_disk(event: FaultEvent) -> Disk:
    """Return the event's `disk`; one that is older than the run is empty."""
    return "empty" if event.disk == "stale" and event.at_s <= STALE_DISK_AGE_S else event.disk

"""What every check knows: the district, the time, and the faults and moves that the scenario injected."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable

from ridgemesh.testbed.checker.topology import TopologyHistory
from ridgemesh.testbed.scenario.district import ScenarioDistrict
from ridgemesh.testbed.scenario.model import Scenario
from ridgemesh.testbed.scenario.schema import FaultType
from ridgemesh.testbed.sim.medium import RadioLink
from ridgemesh.testbed.sim.scheduler import Scheduler

INTERRUPTIONS = ("crash", "pause", "uplink_outage")


class CheckContext:
    """Shared facts of a run. `record_violation` takes the promise, the node's name and a description."""

    def __init__(
        self,
        scenario: Scenario,
        district: ScenarioDistrict,
        scheduler: Scheduler,
        record_violation: Callable[[str, str, str], None],
    ) -> None:
        self.scenario = scenario
        self.district = district
        self.scheduler = scheduler
        self.record_violation = record_violation
        self.frequencies: defaultdict[str, int] = defaultdict(int)  # To which each modem is tuned.
        self.topology = TopologyHistory(scenario)
        self._interruption_ends_s: defaultdict[str, dict[str, float]] = defaultdict(dict)
        # By node and type: the start of each fault, and the end of all but an active one.
        self._fault_times_s: defaultdict[tuple[str, str], list[float]] = defaultdict(list)
        self._hub_outages_s: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)  # By node.

    def record_fault(self, name: str, fault_type: FaultType, is_active: bool) -> None:
        self._interruption_ends_s[name][fault_type] = math.inf if is_active else self.scheduler.now_s
        times_s = self._fault_times_s[name, fault_type]
        if len(times_s) % 2 != is_active:
            times_s.append(self.scheduler.now_s)
        is_running = self.get_interruption_end_s(name, "crash", "pause") < math.inf
        self.topology.set_running(name, is_running, self.scheduler.now_s)

    def record_hub_outage(self, name: str, duration_s: float) -> None:
        """Record that the external hub of gateway `name` has not answered for the last `duration_s`."""
        self._hub_outages_s[name].append((self.scheduler.now_s - duration_s, self.scheduler.now_s))

    def was_hub_down(self, name: str, start_s: float, end_s: float) -> bool:
        return any(first_s <= end_s and last_s >= start_s for first_s, last_s in self._hub_outages_s[name])

    def record_disk_loss(self, name: str) -> None:
        self._interruption_ends_s[name]["disk_loss"] = self.scheduler.now_s

    def record_link_change(self, name: str, links: Iterable[RadioLink]) -> None:
        self.topology.replace_links(name, links, self.scheduler.now_s)

    def was_interrupted(self, name: str, start_s: float, end_s: float, *fault_types: str) -> bool:
        """Return whether a fault of `fault_types` was active at any time after `start_s` until `end_s`."""
        return any(
            (index := bisect_right(times_s, start_s)) % 2 or index < bisect_right(times_s, end_s)
            for times_s in (self._fault_times_s[name, fault_type] for fault_type in fault_types)
        )

    def get_interruption_end_s(self, name: str, *event_types: str) -> float:
        """Return when the node's latest event of `event_types` ended: infinite if one is active."""
        return max(self._interruption_ends_s[name].get(event_type, -math.inf) for event_type in event_types)

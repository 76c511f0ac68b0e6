"""Which radio paths existed at each time, from the scenario's links and faults alone."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.testbed.scenario.model import Scenario
from ridgemesh.testbed.sim.medium import RadioLink, index_links

USABLE_LINK_LOSS_MAX = 0.5


@dataclass(slots=True)
class _Interval:
    start_s: float
    end_s: float = math.inf

    def __contains__(self, time_s: float) -> bool:
        return self.start_s <= time_s < self.end_s


class TopologyHistory:
    def __init__(self, scenario: Scenario) -> None:
        self.neighbors: defaultdict[str, set[str]] = defaultdict(set)  # Now, over links of any quality.
        self._routers = set(scenario.get_names(*ROUTER_ROLES))
        # By node: its usable links to relays and gateways, and the intervals in which it was stopped.
        self._links: defaultdict[str, list[tuple[str, _Interval]]] = defaultdict(list)
        self._downtimes: defaultdict[str, list[_Interval]] = defaultdict(list)
        self._current_intervals: defaultdict[str, list[_Interval]] = defaultdict(list)
        self._add_links(scenario.links, -math.inf)

    def set_running(self, name: str, is_running: bool, now_s: float) -> None:
        downtimes = self._downtimes[name]
        if downtimes:
            downtimes[-1].end_s = min(downtimes[-1].end_s, now_s)
        if not is_running:
            downtimes.append(_Interval(now_s))

    def replace_links(self, name: str, links: Iterable[RadioLink], now_s: float) -> None:
        for neighbor in self.neighbors.pop(name, ()):
            self.neighbors[neighbor].remove(name)
        for interval in self._current_intervals.pop(name, ()):
            interval.end_s = min(interval.end_s, now_s)
        self._add_links(links, now_s)

    def has_path(self, handheld: str, gateway: str, start_s: float, end_s: float) -> bool:
        """Return whether usable links joined the two from `start_s` through `end_s`.

        Every node on the path but `gateway` must have been running.
        """
        times_s = {start_s}
        for name in handheld, *self._routers:
            times_s.update(interval.end_s for _, interval in self._links[name])
            times_s.update(interval.start_s for interval in self._downtimes[name])
        return all(
            gateway in self._iterate_reachable_nodes(handheld, time_s)
            for time_s in times_s
            if start_s <= time_s <= end_s
        )

    def _iterate_reachable_nodes(self, source: str, time_s: float) -> Iterator[str]:
        """Yield the nearest nodes first, so that a search for a gateway does not cover a whole region."""
        reached, pending = {source}, [source]
        for name in pending:
            yield name
            if not any(time_s in interval for interval in self._downtimes[name]):
                routers = {router for router, interval in self._links[name] if time_s in interval} - reached
                reached |= routers
                pending += routers

    def _add_links(self, links: Iterable[RadioLink], now_s: float) -> None:
        directions = index_links(links)
        for (name, other), link in directions.items():
            self.neighbors[name].add(other)
            if (
                other in self._routers
                and max(link.loss, directions[other, name].loss) <= USABLE_LINK_LOSS_MAX
            ):
                interval = _Interval(now_s)
                self._links[name].append((other, interval))
                self._current_intervals[name].append(interval)
                self._current_intervals[other].append(interval)

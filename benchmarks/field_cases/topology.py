"""Routes that a scenario's links allow, computed without regard to the nodes' own routing."""

from collections import defaultdict
from heapq import heappop, heappush
from typing import Any

from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.testbed.checker.topology import USABLE_LINK_LOSS_MAX
from ridgemesh.testbed.scenario.model import Scenario, SetLinksEvent
from ridgemesh.testbed.sim.medium import RadioLink, index_links


def list_node_links(scenario: Scenario, name: str, time_s: float) -> list[list[Any]]:
    """Return the entries of a `set_links` event that keeps the symmetric links of `name` at `time_s`."""
    moves = [e for e in scenario.events if isinstance(e, SetLinksEvent) and e.at_s <= time_s]
    entries: dict[str, list[Any]] = {}
    for node, links in [(name, scenario.links), *((move.node, move.links) for move in moves)]:
        entries = {} if node == name else {peer: entry for peer, entry in entries.items() if peer != node}
        for a, b, margin_db, loss in links:
            if name in (a, b):
                peer = b if a == name else a
                entries[peer] = [name, peer, margin_db, loss]
    return list(entries.values())


class Topology:
    """The usable links of `scenario` at `time_s`."""

    def __init__(self, scenario: Scenario, time_s: float) -> None:
        self._scenario = scenario
        # The expected transmissions for a frame and its acknowledgement, by the names of both ends.
        self._costs: defaultdict[str, dict[str, float]] = defaultdict(dict)
        self._add_links(scenario.links)
        for event in scenario.events:
            if isinstance(event, SetLinksEvent) and event.at_s <= time_s:
                for neighbor in self._costs.pop(event.node, ()):
                    del self._costs[neighbor][event.node]
                self._add_links(event.links)

    def find_paths(self, excluded_name: str | None = None) -> dict[str, tuple[str, ...]]:
        """Return, for each connected handheld, the routers of its cheapest path. The last is a gateway."""
        roles = self._scenario.roles
        paths: dict[str, tuple[str, ...]] = {}
        heap: list[tuple[float, str, tuple[str, ...]]] = [
            (0.0, name, ()) for name in sorted(self._scenario.get_names(Role.GATEWAY))
        ]
        while heap:
            cost, name, path = heappop(heap)
            if name in paths or name == excluded_name:
                continue
            paths[name] = path
            if roles[name] in ROUTER_ROLES:
                for neighbor, link_cost in self._costs[name].items():
                    heappush(heap, (cost + link_cost, neighbor, (name, *path)))
        return {name: paths[name] for name in self._scenario.get_names(Role.HANDHELD) if name in paths}

    def find_busiest_router(self, role: Role) -> tuple[str, set[str]]:
        """Return the router of `role` that most handhelds use, and those handhelds.

        Only handhelds count that have another path to a gateway, since no protocol can serve the rest.
        """
        paths = self.find_paths()
        dependents = {
            router: {name for name in self.find_paths(router) if router in paths[name]}
            for router in self._scenario.get_names(role)
        }
        return max(dependents.items(), key=lambda item: len(item[1]))

    def _add_links(self, links: list[RadioLink]) -> None:
        directions = index_links(links)
        for (a, b), link in directions.items():
            reverse_loss = directions[b, a].loss
            if max(link.loss, reverse_loss) <= USABLE_LINK_LOSS_MAX:
                self._costs[a][b] = 1 / ((1 - link.loss) * (1 - reverse_loss))

"""Routes to gateways, and selection of the relays at which another uplink helps most."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple

from ridgemesh.core.errors import InputError


class Route(NamedTuple):
    gateway: str
    next_hop: str  # A gateway's is itself.
    hop_count: int


def list_names(document: Mapping[str, Any], role: str) -> list[str]:
    return [node["name"] for node in document["nodes"] if node["role"].strip().lower() == role]


class Topology:
    """The links of a valid scenario `document` that have at least `margin_db_min`."""

    def __init__(self, document: Mapping[str, Any], margin_db_min: float = -math.inf) -> None:
        self.gateways, self.relays = list_names(document, "gateway"), list_names(document, "relay")
        self.handhelds = set(list_names(document, "handheld"))
        self._costs: defaultdict[str, dict[str, float]] = defaultdict(dict)
        for a, b, margin, *_ in document["links"]:
            if (margin_db := float(margin)) >= margin_db_min:
                cost = 1 + 22 * math.exp(-margin_db / 2.2) + 20 * math.exp(-margin_db / 1.5)
                self._costs[a][b] = self._costs[b][a] = cost

    def compute_routes(
        self, extra_gateway: str | None = None, failed_name: str | None = None
    ) -> dict[str, Route]:
        """Return the cheapest route to a gateway of each radio that has one."""
        gateways = [*self.gateways, *filter(None, [extra_gateway])]
        heap = sorted((0.0, name, name, 0, name) for name in gateways)
        routes: dict[str, Route] = {}
        while heap:
            cost, name, gateway, hop_count, next_hop = heapq.heappop(heap)
            if name in routes or name == failed_name:
                continue
            routes[name] = Route(gateway, next_hop, hop_count)
            if name not in self.handhelds:
                for peer, link_cost in self._costs[name].items():
                    if peer not in routes:
                        heapq.heappush(heap, (cost + link_cost, peer, gateway, hop_count + 1, name))
        return routes

    def rank_uplink_sites(self) -> list[str]:
        """Return the relays, the best site for another uplink first."""
        return sorted(self.relays, key=self._score_uplink_site)

    def _score_uplink_site(self, relay: str) -> tuple[int, int]:
        """Return the count of unreachable handhelds, and the sum over trees of their hop total cubed."""
        routes = self.compute_routes(relay)
        hop_counts: Counter[str] = Counter()
        for name in self.handhelds & routes.keys():
            hop_counts[routes[name].gateway] += routes[name].hop_count
        return len(self.handhelds - routes.keys()), sum(count**3 for count in hop_counts.values())


def add_uplink(document: Mapping[str, Any], relay: str) -> dict[str, Any]:
    """Return a copy of `document` in which `relay` is a gateway of the same name."""
    nodes = [node | {"role": "gateway"} if node["name"] == relay else node for node in document["nodes"]]
    return {**document, "nodes": nodes}


def add_best_uplinks(document: dict[str, Any], uplink_count: int) -> dict[str, Any]:
    """Return `document` with `uplink_count` more gateways, selected one at a time."""
    if uplink_count > (relay_count := len(list_names(document, "relay"))):
        raise InputError(f"extra_uplinks={uplink_count} exceeds the {relay_count} relays without an uplink")
    for _ in range(uplink_count):
        document = add_uplink(document, Topology(document).rank_uplink_sites()[0])
    return document

"""Selection of the relays at which another uplink relieves the busiest trees most."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import Any

from ridgemesh.core.errors import InputError


def _compute_link_cost(margin_db: float) -> float:
    return 1 + 22 * math.exp(-margin_db / 2.2) + 20 * math.exp(-margin_db / 1.5)


def _score_gateways(
    costs: Mapping[str, Mapping[str, float]], gateways: Collection[str], handhelds: Collection[str]
) -> tuple[int, int]:
    """Return the count of unreachable `handhelds`, and the sum over trees of their hop total cubed."""
    heap = sorted((0.0, name, name, 0) for name in gateways)
    visited: set[str] = set()
    hop_counts: Counter[str] = Counter()
    while heap:
        cost, name, root, hop_count = heapq.heappop(heap)
        if name in visited:
            continue
        visited.add(name)
        if name in handhelds:
            hop_counts[root] += hop_count
            continue
        for peer, link_cost in costs[name].items():
            if peer not in visited:
                heapq.heappush(heap, (cost + link_cost, peer, root, hop_count + 1))
    return sum(name not in visited for name in handhelds), sum(count**3 for count in hop_counts.values())


def _list_names(document: Mapping[str, Any], role: str) -> list[str]:
    return [node["name"] for node in document["nodes"] if node["role"] == role]


def rank_uplink_sites(document: Mapping[str, Any]) -> list[str]:
    """Return the relays of the valid scenario `document`, the best site for another uplink first."""
    costs: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for a, b, margin_db, *_ in document["links"]:
        costs[a][b] = costs[b][a] = _compute_link_cost(margin_db)
    gateways, handhelds = _list_names(document, "gateway"), set(_list_names(document, "handheld"))
    return sorted(
        _list_names(document, "relay"), key=lambda name: _score_gateways(costs, [*gateways, name], handhelds)
    )


def add_uplink(document: Mapping[str, Any], relay: str) -> dict[str, Any]:
    """Return a copy of `document` in which `relay` is a gateway of the same name."""
    nodes = [node | {"role": "gateway"} if node["name"] == relay else node for node in document["nodes"]]
    return {**document, "nodes": nodes}


def add_best_uplinks(document: dict[str, Any], uplink_count: int) -> dict[str, Any]:
    """Return `document` with `uplink_count` more gateways, selected one at a time."""
    if uplink_count > (relay_count := len(_list_names(document, "relay"))):
        raise InputError(f"extra_uplinks={uplink_count} exceeds the {relay_count} relays without an uplink")
    for _ in range(uplink_count):
        document = add_uplink(document, rank_uplink_sites(document)[0])
    return document

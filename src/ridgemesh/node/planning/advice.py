"""Recommends where another relay or uplink would relieve the busiest cells, before they are overloaded."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

_BUSY_UTILIZATION = 0.7  # Above this, the share of late messages starts to rise.


class CellUse(NamedTuple):
    parent: int  # 0 for a root.
    size: int  # The load, in units of an average handheld.
    utilization: float


def find_advice(cells: Mapping[int, CellUse]) -> dict[int, str]:
    """Return `add_relay` or `add_uplink` for one relay of each tree whose busiest relay is near its limit."""
    trees: defaultdict[int, list[int]] = defaultdict(list)
    branch_sizes: defaultdict[int, int] = defaultdict(int)
    for relay, cell in cells.items():
        path = [relay]
        while (parent := cells[path[-1]].parent) in cells and parent not in path:  # Reports can form a cycle.
            path.append(parent)
        trees[path[-1]].append(relay)
        for ancestor in path:
            branch_sizes[ancestor] += cell.size
    advice = {}
    for root, relays in trees.items():
        busiest = max(relays, key=lambda relay: cells[relay].utilization)
        if cells[busiest].utilization < _BUSY_UTILIZATION:
            continue
        children = [relay for relay in relays if cells[relay].parent == busiest]
        if not children or 2 * cells[busiest].size >= branch_sizes[busiest]:
            advice[busiest] = "add_relay"
        else:
            advice[max(children, key=branch_sizes.__getitem__) if busiest == root else busiest] = "add_uplink"
    return advice

"""The route to a gateway without a coordinator, for a node whose own tree has one.

The two trees then use hubs that are not connected, and no node knows which hub has an outsider. A packet
for an outsider therefore takes this route first, and is then sent to the parent as well. A packet for a
handheld takes the two in the other order, because the parent's tree usually has its recipient.
"""

from collections.abc import Callable, Container

from ridgemesh.radio.link.estimator import LinkEstimator, Neighbor
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.routing.command_reach import CommandReach

_ATTEMPT_COUNT_MAX = 6  # Later attempts go to the parent, because the link may work in only one direction.


class SecondaryRoute:
    """A relay advertises only a route into the other tree or through a child, so routes form no loop."""

    def __init__(
        self,
        neighbors: LinkEstimator,
        command_reach: CommandReach,
        compute_path_cost: Callable[[Neighbor, float], float],
    ) -> None:
        self._neighbors = neighbors
        self._command_reach = command_reach
        self._compute_path_cost = compute_path_cost
        self.next_hop = 0
        self.is_advertised = False

    def select_next_hop(self, parent: int, children: Container[int], now_s: float) -> None:
        reach, parent_record = self._command_reach, self._neighbors.get_neighbor(parent)
        self.next_hop, self.is_advertised = 0, False
        if parent_record is None or self._neighbors.pinned_address or reach.lacks_command(parent):
            return
        ranks = []
        for other in self._neighbors:
            is_in_other_tree = reach.is_avoided(other.address) and other.root != parent_record.root
            has_route = other.has_uplink and (is_in_other_tree or reach.has_secondary_route(other.address))
            if has_route and not self._neighbors.is_lost(other, now_s):
                rank = 0 if is_in_other_tree else 1 if other.address in children else 2
                ranks.append((rank, self._compute_path_cost(other, now_s), other.address))
        if ranks:
            rank, _, address = min(ranks)
            self.next_hop, self.is_advertised = address * (address != parent), rank < 2

    def select_own_uplink(self) -> None:
        self.next_hop, self.is_advertised = 0, True

    def get_next_hop(self, entry: QueueEntry, is_in_transit: bool = False) -> int:
        """Return 0 unless the next attempt of `entry` takes this route, as one that `is_in_transit` does."""
        if not self.next_hop or entry.attempt_count >= _ATTEMPT_COUNT_MAX:
            return 0
        return self.next_hop if entry.prefers_secondary_route or is_in_transit else 0

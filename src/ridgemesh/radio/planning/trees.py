"""Selects each relay's parent, and predicts the cell that each handheld will select."""

import heapq
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from random import Random

from ridgemesh.radio.access.cells.plan import CHILD_COUNT_MAX
from ridgemesh.radio.planning.annealing import Steps, is_accepted, list_temperatures
from ridgemesh.radio.planning.costs import PlannerSettings, estimate_attempt_count
from ridgemesh.radio.planning.survey import Survey

IDLE_HANDHELD_COUNT = 3  # Added to each cell's weight, because handhelds may enter an empty one.

_ROUND_COUNT = 9
_RESTORE_PASS_COUNT = 3  # A move can depend on an earlier one.
_STEPS_PER_RELAY = 40  # In each round.
_MOVES_PER_YIELD = 500
_INITIAL_TEMPERATURE, _REVISION_TEMPERATURE = 5.0, 2.0
_SELECTION_HYSTERESIS = 0.1
# Applied to the error of a relay's predicted utilization. Reports are up to 10 minutes old.
_CORRECTION_GAIN, _CORRECTION_MAX = 0.8, 0.35
_LATE_SHARE_SCALE, _EXPONENT_MAX = 0.25, 30.0


def _compute_late_cost(lateness: float) -> float:
    """Return the late share `exp(lateness)` while that is small. A large one grows only linearly."""
    exponent = min(lateness, _EXPONENT_MAX)
    return _LATE_SHARE_SCALE * (math.log1p(math.exp(exponent) / _LATE_SHARE_SCALE) + lateness - exponent)


@dataclass(slots=True, eq=False)
class PlannedRelay:
    address: int
    links: dict[int, tuple[float, float]]  # The cost and the attempt count, by the peer's address.
    parent: "PlannedRelay | None" = None
    children: list["PlannedRelay"] = field(default_factory=list)
    handheld_count: int = 0
    previous_parent: int = 0  # In the plan that is being revised.
    correction: float = 0.0  # Added to the utilization, for losses and long texts that no survey shows.
    # `Forest.update_tree` derives the rest.
    subtree_handheld_count: int = 0
    work_share: float = 0.0  # The share of time that payload takes.
    overhead_s: float = 0.0  # In each period.
    utilization: float = 0.0  # At the longest period.
    path_cost: float = 0.0

    def list_path(self) -> list["PlannedRelay"]:
        """Return this relay and its ancestors, the root last."""
        path = [self]
        while parent := path[-1].parent:
            path.append(parent)
        return path

    def iterate_subtree(self) -> Iterator["PlannedRelay"]:
        yield self
        for child in self.children:
            yield from child.iterate_subtree()

    def set_parent(self, parent: "PlannedRelay") -> None:
        if self.parent:
            self.parent.children.remove(self)
        self.parent = parent
        parent.children.append(self)


class Forest:
    """The trees of least path cost, until `optimize` balances them. It omits relays with no path to a root.

    A tree's cost is the number of handhelds whose messages are expected to be late.
    """

    def __init__(self, survey: Survey, load_per_hour: float, settings: PlannerSettings) -> None:
        self.settings, self._utilizations = settings, survey.utilizations
        self.relays: dict[int, PlannedRelay] = {}
        self._add_shortest_paths(survey)
        self.roots = [relay for relay in self.relays.values() if not relay.parent]
        self._access_costs = {
            handheld: costs
            for handheld, levels_db in sorted(survey.handheld_levels_db.items())
            if (
                costs := {
                    self.relays[relay]: settings.compute_access_cost(level_db)
                    for relay, level_db in sorted(levels_db.items())
                    if relay in self.relays and relay == survey.cells.get(handheld, relay)
                }
            )
        }
        self.handheld_rate_per_s = max(load_per_hour, 1) / 3600 / max(len(self._access_costs), 1)
        self.cost = 0.0
        self._tree_costs: dict[PlannedRelay, float] = {}
        self.cells: dict[int, PlannedRelay] = {}  # By handheld.
        self._update_trees()
        for handheld, costs in self._access_costs.items():
            self.cells[handheld] = min(costs, key=lambda relay: relay.path_cost + costs[relay])
            self.cells[handheld].handheld_count += 1
        self._update_trees()

    def _add_shortest_paths(self, survey: Survey) -> None:
        heap = [(0.0, root, 0) for root in sorted(survey.roots & survey.relay_levels_db.keys())]
        while heap:
            distance, address, parent = heapq.heappop(heap)
            if address in self.relays or (parent and len(self.relays[parent].children) >= CHILD_COUNT_MAX):
                continue
            links = {
                peer: (self.settings.compute_link_cost(level_db), estimate_attempt_count(level_db))
                for peer, level_db in survey.list_links(address).items()
            }
            self.relays[address] = PlannedRelay(address, links)
            if parent:
                self.relays[address].set_parent(self.relays[parent])
            for peer, (cost, _) in links.items():
                heapq.heappush(heap, (distance + cost, peer, address))

    def _update_trees(self) -> None:
        for root in self.roots:
            self.update_tree(root)

    def update_tree(self, root: PlannedRelay) -> None:
        self._update_loads(root)
        cost = self._compute_subtree_cost(root, math.log(self.settings.late_share_min), 0.0)
        self.cost += cost - self._tree_costs.get(root, 0)
        self._tree_costs[root] = cost

    def _update_loads(self, relay: PlannedRelay) -> None:
        settings, rate_per_s = self.settings, self.handheld_rate_per_s
        relay.subtree_handheld_count = relay.handheld_count
        relay.work_share = relay.handheld_count * rate_per_s * settings.cell_message_s
        relay.work_share += settings.idle_work_share + relay.correction
        relay.overhead_s = settings.cell_frame_s
        for child in relay.children:
            self._update_loads(child)
        if parent := relay.parent:
            attempt_count = relay.links[parent.address][1]
            link_share = relay.subtree_handheld_count * rate_per_s * attempt_count * settings.link_message_s
            relay.work_share += link_share
            relay.overhead_s += settings.exchange_s * attempt_count**settings.visit_attempt_power
            parent.subtree_handheld_count += relay.subtree_handheld_count
            parent.work_share += link_share * settings.parent_link_share
            parent.overhead_s += settings.exchange_s * settings.exchanges_per_visit * attempt_count
        relay.utilization = relay.work_share + relay.overhead_s / settings.period_max_s

    def _compute_subtree_cost(self, relay: PlannedRelay, path_lateness: float, link_cost_sum: float) -> float:
        """`path_lateness` and `link_cost_sum` are those of the path above `relay`."""
        settings, lateness = self.settings, self.settings.compute_lateness(relay.utilization)
        cost = (relay.handheld_count + IDLE_HANDHELD_COUNT) * _compute_late_cost(path_lateness + lateness)
        path_lateness += settings.transit_lateness * lateness
        for child in relay.children:
            link_cost = child.links[relay.address][0]
            child.path_cost = link_cost + relay.path_cost + settings.depth_gain * link_cost_sum
            link_lateness = settings.link_lateness * link_cost + settings.depth_lateness * bool(relay.parent)
            if child.previous_parent not in (0, relay.address):
                link_lateness += settings.parent_change_lateness * link_cost / settings.hop_cost
                cost += settings.parent_change_cost * (child.subtree_handheld_count + IDLE_HANDHELD_COUNT)
            cost += self._compute_subtree_cost(
                child, path_lateness + link_lateness, link_cost_sum + link_cost
            )
        return cost

    def compute_cell_price(self, cell: PlannedRelay) -> float:
        """Return the marginal cost of a handheld in `cell`, which its relay will advertise."""
        settings, relay = self.settings, cell
        price = cell.path_cost + settings.compute_price(cell.utilization) * settings.cell_message_s
        while parent := relay.parent:
            end_prices = settings.compute_price(relay.utilization) + settings.compute_price(
                parent.utilization
            )
            price += settings.link_message_s * end_prices
            relay = parent
        return price

    def restore_parents(self, parents: Mapping[int, int], corrections: Mapping[int, float]) -> None:
        """Start from those of `parents` that are still possible, and add a cost for changing them.

        A saturated cell delivers less than its demand, so the measured utilizations correct the model. A
        relay without a current measurement keeps its item of `corrections`, or its branch would move back to
        it.
        """
        for _ in range(_RESTORE_PASS_COUNT):
            for address, relay in self.relays.items():
                if (
                    relay.parent
                    and (parent := parents.get(address, 0)) in relay.links.keys() & self.relays.keys()
                ):
                    relay.previous_parent = parent
                    self.move_relay(relay, self.relays[parent])
            self._update_trees()
            self.select_cells()
        for address, relay in self.relays.items():
            relay.correction = corrections.get(address, 0)
            if address in self._utilizations:
                error = self._utilizations[address] - relay.utilization
                relay.correction = min(max(_CORRECTION_GAIN * error, 0), _CORRECTION_MAX)
        self._update_trees()

    def optimize_trees(self, random: Random) -> Steps[None]:
        """Alternate simulated annealing of the parents with the handhelds' selection of cells."""
        is_revision = any(relay.previous_parent for relay in self.relays.values())
        moves = [
            (relay, self.relays[peer])
            for relay in self.relays.values()
            if relay.parent
            for peer in relay.links
            if peer in self.relays
        ]
        initial_cost, initial_parents = self.cost, {relay: relay.parent for relay in self.relays.values()}
        step_count = _STEPS_PER_RELAY * (len(self.relays) - len(self.roots))
        for temperature in list_temperatures(
            _REVISION_TEMPERATURE if is_revision else _INITIAL_TEMPERATURE, _ROUND_COUNT
        ):
            for index, (relay, parent) in enumerate(random.choices(moves, k=step_count)):
                if index % _MOVES_PER_YIELD == 0:
                    yield
                previous_parent, previous_cost = relay.parent, self.cost
                assert previous_parent
                if self.move_relay(relay, parent) and not is_accepted(
                    self.cost - previous_cost, temperature, random
                ):
                    self.move_relay(relay, previous_parent)
            self.select_cells()
        if self.cost > initial_cost:
            self._set_parents(initial_parents)

    def _set_parents(self, parents: Mapping[PlannedRelay, PlannedRelay | None]) -> None:
        for relay, parent in parents.items():
            if parent:
                relay.set_parent(parent)
        self._update_trees()

    def move_relay(self, relay: PlannedRelay, parent: PlannedRelay) -> bool:
        """Return False if `parent` is unchanged, has `CHILD_COUNT_MAX` children, or is below `relay`."""
        path = parent.list_path()
        if parent is relay.parent or relay in path or len(parent.children) >= CHILD_COUNT_MAX:
            return False
        previous_root = relay.list_path()[-1]
        relay.set_parent(parent)
        for root in {previous_root, path[-1]}:
            self.update_tree(root)
        return True

    def select_cells(self) -> None:
        """Move each handheld in turn to its cheapest cell."""
        for handheld, access_costs in self._access_costs.items():
            if len(access_costs) == 1:
                continue
            current = best = self.cells[handheld]
            best_cost = math.inf
            for cell, access_cost in access_costs.items():
                cost = self.compute_cell_price(cell) + access_cost - _SELECTION_HYSTERESIS * (cell is current)
                if cost < best_cost:
                    best, best_cost = cell, cost
            if best is not current:
                self.cells[handheld] = best
                for cell, change in (current, -1), (best, 1):
                    cell.handheld_count += change
                    self.update_tree(cell.list_path()[-1])

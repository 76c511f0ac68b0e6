"""Selects each relay's parent, and predicts the cell that each handheld will select."""

import heapq
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from random import Random

from ridgemesh.radio.access.cells.plan import CHILD_COUNT_MAX
from ridgemesh.radio.planning.annealing import Steps, is_accepted, list_temperatures
from ridgemesh.radio.planning.costs import PlannerSettings, estimate_attempt_count
from ridgemesh.radio.planning.survey import CellMeasurements, Survey

IDLE_HANDHELD_COUNT = 3  # Added to each cell's weight, because handhelds may enter an empty one.

_ROUND_COUNT = 9
_RESTORE_PASS_COUNT = 3  # A move can be impossible until another has been made.
_STEPS_PER_RELAY = 40  # In each round.
_MOVES_PER_YIELD = 500
_INITIAL_TEMPERATURE, _REVISION_TEMPERATURE = 10.0, 0.5
_SELECTION_HYSTERESIS = 0.1
# Of the difference between a relay's measured and predicted utilization. Reports are up to 10 minutes old.
_CORRECTION_GAIN, _CORRECTION_MAX = 0.7, 0.15


@dataclass(slots=True, eq=False)
class PlannedRelay:
    address: int
    links: dict[int, tuple[float, float]]  # The cost and the attempt count, by the peer's address.
    parent: "PlannedRelay | None" = None
    children: list["PlannedRelay"] = field(default_factory=list)
    handheld_count: int = 0
    previous_parent: int = 0  # In the plan that is being revised.
    correction: float = 0.0  # Of the utilization, for the losses and long texts that no survey shows.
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

    Its cost is the sum of each handheld's path cost and the integral of each relay's price.
    """

    def __init__(self, survey: Survey, load_per_hour: float, settings: PlannerSettings) -> None:
        self.settings, self._load_per_hour, self._measurements = settings, load_per_hour, survey.measurements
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
                    if relay in self.relays
                }
            )
        }
        self.handheld_rate_per_s = max(load_per_hour, 1) / 3600 / max(len(self._access_costs), 1)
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

    @property
    def cost(self) -> float:
        return sum(self._tree_costs.values())

    def _update_trees(self) -> None:
        for root in self.roots:
            self.update_tree(root)

    def update_tree(self, root: PlannedRelay) -> None:
        self._tree_costs[root] = self._update_subtree(root, 0.0)

    def _update_subtree(self, relay: PlannedRelay, link_cost_sum: float) -> float:
        """Return the subtree's cost. `link_cost_sum` is unweighted, from `relay` to the root."""
        settings, rate_per_s = self.settings, self.handheld_rate_per_s
        relay.subtree_handheld_count = relay.handheld_count
        relay.work_share = relay.handheld_count * rate_per_s * settings.cell_message_s + relay.correction
        relay.overhead_s = settings.cell_frame_s
        cost = relay.path_cost * (relay.handheld_count + IDLE_HANDHELD_COUNT)
        for child in relay.children:
            link_cost = child.links[relay.address][0]
            child.path_cost = link_cost + relay.path_cost + settings.depth_gain * link_cost_sum
            cost += self._update_subtree(child, link_cost_sum + link_cost)
            relay.subtree_handheld_count += child.subtree_handheld_count
        if parent := relay.parent:
            attempt_count = relay.links[parent.address][1]
            link_share = relay.subtree_handheld_count * rate_per_s * settings.link_message_s * attempt_count
            overhead_s = settings.exchange_s * settings.exchanges_per_visit * attempt_count
            cost += settings.parent_change_cost * (relay.previous_parent not in (0, parent.address))
            for end in relay, parent:
                end.work_share += link_share
                end.overhead_s += overhead_s
        utilization = relay.utilization = relay.work_share + relay.overhead_s / settings.period_max_s
        return (
            cost + settings.compute_price(utilization) * utilization / (settings.price_power + 1) / rate_per_s
        )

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

    def restore_parents(self, parents: Mapping[int, int]) -> None:
        """Start from those of `parents` that are still possible, and charge for leaving them."""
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
        if self._measurements:
            self._apply_measurements(self._measurements, parents)

    def _apply_measurements(self, measurements: CellMeasurements, parents: Mapping[int, int]) -> None:
        """Correct the model, so that it predicts the present cells and utilizations for `parents`."""
        for handheld, cell in self.cells.items():
            self.cells[handheld] = self.relays.get(measurements.cells[handheld], cell)
            cell.handheld_count -= 1
            self.cells[handheld].handheld_count += 1
        self._update_trees()
        unplanned_share = 1 - measurements.load_per_hour / max(self._load_per_hour, 1)
        for root in self.roots:
            tree = list(root.iterate_subtree())
            if all(parents.get(r.address) == (r.parent.address if r.parent else 0) for r in tree):
                for relay in (relay for relay in tree if relay.address in measurements.utilizations):
                    error = measurements.utilizations[relay.address] - relay.utilization
                    error += relay.work_share * unplanned_share
                    relay.correction = min(max(_CORRECTION_GAIN * error, 0), _CORRECTION_MAX)
        self._update_trees()
        for handheld, cell in self.cells.items():  # It has not moved, so it does not hear a cheaper cell.
            costs = self._access_costs[handheld]
            cost = self.compute_cell_price(cell) + costs[cell]
            self._access_costs[handheld] = {
                other: costs[other]
                for other in costs
                if self.compute_cell_price(other) + costs[other] >= cost
            }

    def optimize(self, random: Random) -> Steps[None]:
        """Alternate simulated annealing of the parents with the handhelds' selection of cells."""
        is_revision = any(relay.previous_parent for relay in self.relays.values())
        moves = [
            (relay, self.relays[peer])
            for relay in self.relays.values()
            if relay.parent
            for peer in relay.links
            if peer in self.relays
        ]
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

    def move_relay(self, relay: PlannedRelay, parent: PlannedRelay) -> bool:
        """Return False if `parent` is unchanged, has no room, or is below `relay`."""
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

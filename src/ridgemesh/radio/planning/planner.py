"""Computes a district's plan, as a pure function of a survey, a load and a random generator."""

from collections.abc import Mapping
from random import Random
from typing import Any, NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.radio.access.cells.plan import RelayPlan, encode_relay_plan, parse_relay_plan
from ridgemesh.radio.access.cells.switch import FREQUENCY_COUNT_MIN
from ridgemesh.radio.planning import density
from ridgemesh.radio.planning.annealing import Steps, run_steps
from ridgemesh.radio.planning.appointments import choose_period_s, compute_utilization, iterate_appointments
from ridgemesh.radio.planning.costs import PlannerSettings
from ridgemesh.radio.planning.frequencies import assign_frequencies, compute_conflicts, sum_conflicts
from ridgemesh.radio.planning.survey import Survey
from ridgemesh.radio.planning.trees import Forest, PlannedRelay

_SAME_TREE_BACKUP_COST = 1.0


class Arrangement(NamedTuple):
    """The part of a plan whose change interrupts traffic, by each relay's short address."""

    parents: Mapping[int, int]
    frequencies: Mapping[int, int]
    corrections: Mapping[int, float] = {}


class CellPlan(NamedTuple):
    shares: dict[int, RelayPlan]  # By short address. A relay with no surveyed path to a root has none.
    cells: dict[int, int]  # The relay that each handheld is expected to select.
    interference: float  # The expected losses to other cells on the same frequency, for each handheld.
    corrections: dict[int, float]  # The measured excess over each relay's modeled utilization.

    @property
    def arrangement(self) -> Arrangement:
        return Arrangement(
            {relay: share.parent for relay, share in self.shares.items()},
            {relay: share.frequency for relay, share in self.shares.items()},
        )


def check_frequency_count(frequency_count: int) -> None:
    if not FREQUENCY_COUNT_MIN <= frequency_count <= FREQUENCY_COUNT_MAX:
        raise InputError(
            f"cells need {FREQUENCY_COUNT_MIN} to {FREQUENCY_COUNT_MAX} frequencies, not {frequency_count}"
        )


def compute_plan(
    survey: Survey,
    load_per_hour: float,
    frequency_count: int,
    settings: PlannerSettings,
    random: Random,
    version: int = 1,
    effective_s: float = 0.0,
    previous: Arrangement | None = None,
) -> Steps[CellPlan]:
    """With `previous`, change a parent or a frequency only for a gain that outweighs the disruption."""
    check_frequency_count(frequency_count)
    is_dense = density.is_dense(survey.relay_levels_db)
    if is_dense:  # An aligned cell counts its wait for the grid as work.
        survey = survey._replace(utilizations={})
    forest = Forest(survey, load_per_hour, density.create_dense_settings(settings) if is_dense else settings)
    if previous:
        forest.restore_parents(previous.parents, previous.corrections)
    yield from forest.optimize_trees(random)
    leaves = density.list_leaves(forest) if is_dense else set()
    conflicts = yield from compute_conflicts(
        density.add_unreported_links(survey) if is_dense else survey, forest, leaves
    )
    frequencies = yield from assign_frequencies(
        forest,
        conflicts,
        frequency_count,
        previous.frequencies if previous else {},
        survey.first_frequency_relays,
        random,
    )
    shares: dict[int, RelayPlan] = {}
    for root in forest.roots:
        period_s = choose_period_s(forest, root, load_per_hour, random)
        template = RelayPlan(version, effective_s, 0, period_s, root=root.address)
        shares |= _create_tree_shares(survey, forest, frequencies, template, random)
    for relay in density.select_aligned_relays(leaves, frequencies):
        shares[relay] = shares[relay]._replace(is_aligned=True)
    cells = {handheld: cell.address for handheld, cell in forest.cells.items()}
    corrections = {address: relay.correction for address, relay in forest.relays.items()}
    return CellPlan(shares, cells, sum_conflicts(conflicts, frequencies) / max(len(cells), 1), corrections)


def create_plan(*arguments: Any, **options: Any) -> CellPlan:
    """Run `compute_plan` to its end."""
    return run_steps(compute_plan(*arguments, **options))


def _create_tree_shares(
    survey: Survey, forest: Forest, frequencies: Mapping[int, int], template: RelayPlan, random: Random
) -> dict[int, RelayPlan]:
    root, period_s = forest.relays[template.root], template.period_s
    appointments = list(iterate_appointments(forest, root, period_s, period_s * random.random()))
    shares = {}
    for relay in root.iterate_subtree():
        parent, backup = relay.parent.address if relay.parent else 0, _select_backup_parent(forest, relay)
        children = {child.address for child in relay.children}
        audible = survey.relay_levels_db[relay.address].keys() & frequencies.keys()
        share = template._replace(
            frequency=frequencies[relay.address],
            parent=parent,
            parent_frequency=frequencies.get(parent, 0),
            appointment=next((visit for visit in appointments if visit.child == relay.address), None),
            children=tuple(visit for visit in appointments if visit.child in children),
            backup_parent=backup,
            backup_frequency=frequencies.get(backup, 0),
            depth=len(relay.list_path()) - 1,
            path_cost=relay.path_cost,
            utilization=compute_utilization(forest, relay, period_s),
            neighbor_frequency_mask=sum({1 << frequencies[peer] for peer in audible}),
        )
        shares[relay.address] = parse_relay_plan(encode_relay_plan(share))  # With the radio's resolution.
    return shares


def _select_backup_parent(forest: Forest, relay: PlannedRelay) -> int:
    """Return the cheapest neighbor whose path avoids `relay` and its parent, or 0. Prefer another tree."""
    root = relay.list_path()[-1]
    candidates = []
    for address, (link_cost, _) in relay.links.items():
        if (peer := forest.relays.get(address)) and {relay, relay.parent}.isdisjoint(
            path := peer.list_path()
        ):
            cost = link_cost + forest.compute_cell_price(peer) + _SAME_TREE_BACKUP_COST * (path[-1] is root)
            candidates.append((cost, address))
    return min(candidates, default=(0, 0))[1]

"""Assigns home frequencies, to minimize the frames lost to co-channel interference."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from random import Random
from typing import NamedTuple

from ridgemesh.radio.planning.annealing import Steps, is_accepted, list_temperatures
from ridgemesh.radio.planning.survey import Survey
from ridgemesh.radio.planning.trees import IDLE_HANDHELD_COUNT, Forest

Conflicts = dict[int, defaultdict[int, float]]  # Symmetric, by the addresses of two relays.

_ROUND_COUNT, _REVISION_ROUND_COUNT = 75, 15
_STEPS_PER_RELAY = 20  # In each round.
_FLOWS_PER_YIELD = 500
_INITIAL_TEMPERATURE, _REVISION_TEMPERATURE = 5.0, 0.05
_RATE_MIN_PER_S = 0.002  # Per handheld. A plan for a light load keeps the frequencies that a peak needs.
# The airtime of a message and its proof: from a handheld, to a handheld, and in each direction of a link.
_UPWARD_S, _DOWNWARD_S, _LINK_S = 0.8, 0.35, 0.3
_IDLE_LINK_DUTY = 0.03
_CAPTURE_DB, _CAPTURE_SCALE_DB = 7.0, 3.5  # Capture fails with a logistic probability, because of fading.
_TWO_HOP_PATH_COUNT_MAX = 8
_DIRECT_PATH_COUNT = 3
_CONTENTION_CONFLICT = 0.02  # For each handheld on frequency 0, which also has joins and direct frames.


class _Flow(NamedTuple):
    owner: int  # The relay whose home frequency the flow uses.
    sender: int
    receiver: int
    weight: float  # The number of handhelds that depend on the flow.
    duty: float


def _iterate_flows(forest: Forest) -> Iterator[_Flow]:
    settings, rate_per_s = forest.settings, max(forest.handheld_rate_per_s, _RATE_MIN_PER_S)
    for handheld, cell in forest.cells.items():
        duty = rate_per_s * _DOWNWARD_S + settings.idle_duty / cell.handheld_count
        yield _Flow(cell.address, handheld, cell.address, 1, rate_per_s * _UPWARD_S)
        yield _Flow(cell.address, cell.address, handheld, 1, duty)
    for address, relay in forest.relays.items():
        if relay.parent:
            owner, count = relay.parent.address, relay.subtree_handheld_count + IDLE_HANDHELD_COUNT
            weight, duty = (
                settings.link_conflict_weight * count,
                count * rate_per_s * _LINK_S + _IDLE_LINK_DUTY,
            )
            yield _Flow(owner, address, owner, weight, duty)
            yield _Flow(owner, owner, address, weight, duty)


def compute_conflicts(survey: Survey, forest: Forest, aligned: Set[int]) -> Steps[Conflicts]:
    """Return the expected loss, in handhelds, if two relays have the same home frequency.

    The `aligned` relays transmit their cell frames while none of them listens to its handhelds.
    """
    levels_db = {relay: dict(levels) for relay, levels in survey.relay_levels_db.items()}  # By receiver.
    for handheld in forest.cells:
        levels_db[handheld] = dict(survey.handheld_levels_db[handheld])
        for address in levels_db[handheld].keys() & forest.relays.keys():
            levels_db[address][handheld] = levels_db[handheld][address]
    flows = list(_iterate_flows(forest))
    duties: defaultdict[int, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))
    for flow in flows:
        duties[flow.sender][flow.owner] += flow.duty
    conflicts: Conflicts = {relay: defaultdict(float) for relay in forest.relays}
    for index, victim in enumerate(flows):
        if index % _FLOWS_PER_YIELD == 0:
            yield
        signal_db = levels_db[victim.receiver][victim.sender]
        is_protected = victim.receiver == victim.owner and victim.owner in aligned
        is_link = victim.sender in forest.relays and victim.receiver in forest.relays
        overlap = forest.settings.link_overlap * is_link
        for sender, level_db in sorted(levels_db[victim.receiver].items()):
            loss = victim.weight / (1 + math.exp((signal_db - level_db - _CAPTURE_DB) / _CAPTURE_SCALE_DB))
            for owner, duty in duties[sender].items():
                if owner != victim.owner and not (is_protected and sender == owner and owner in aligned):
                    conflict = loss * (duty + overlap * (sender == owner))
                    conflicts[owner][victim.owner] += conflict
                    conflicts[victim.owner][owner] += conflict
    # Handhelds move, so relays within two hops conflict even if they have no handheld in common.
    for address, relay in forest.relays.items():
        for other in forest.relays.values():
            path_count = len(relay.links.keys() & other.links.keys())
            path_count += _DIRECT_PATH_COUNT * (other.address in relay.links)
            if path_count and other is not relay:
                conflict = forest.settings.two_hop_conflict * min(path_count, _TWO_HOP_PATH_COUNT_MAX)
                conflicts[address][other.address] += conflict
    return conflicts


def sum_conflicts(conflicts: Conflicts, frequencies: Mapping[int, int]) -> float:
    return sum(
        conflict
        for relay, row in conflicts.items()
        for other, conflict in row.items()
        if relay < other and frequencies[relay] == frequencies[other]
    )


def assign_frequencies(
    forest: Forest,
    conflicts: Conflicts,
    frequency_count: int,
    previous: Mapping[int, int],
    pinned: Set[int],
    random: Random,
) -> Steps[dict[int, int]]:
    """Return each relay's home frequency, found by simulated annealing. Leaving `previous` has a cost.

    The `pinned` relays get frequency 0.
    """
    previous = {relay: frequency for relay, frequency in previous.items() if frequency < frequency_count}
    frequencies = {relay: previous.get(relay, random.randrange(frequency_count)) for relay in forest.relays}
    frequencies |= dict.fromkeys(pinned & frequencies.keys(), 0)
    # The cost of each choice, given the others.
    costs = {relay: [0.0] * frequency_count for relay in forest.relays}
    for address, relay in forest.relays.items():
        costs[address][0] = _CONTENTION_CONFLICT * (relay.handheld_count + relay.subtree_handheld_count + 1)
        if address in previous:
            handheld_count = relay.handheld_count + IDLE_HANDHELD_COUNT
            costs[address][previous[address]] -= forest.settings.frequency_change_cost * handheld_count
        for other, conflict in conflicts[address].items():
            costs[address][frequencies[other]] += conflict
    moves = [
        (relay, frequency)
        for relay in forest.relays
        for frequency in range(1 if relay in pinned else frequency_count)
    ]
    round_count = _REVISION_ROUND_COUNT if previous else _ROUND_COUNT
    for temperature in list_temperatures(
        _REVISION_TEMPERATURE if previous else _INITIAL_TEMPERATURE, round_count
    ):
        yield
        for address, frequency in random.choices(moves, k=_STEPS_PER_RELAY * len(forest.relays)):
            current = frequencies[address]
            change = costs[address][frequency] - costs[address][current]
            if frequency != current and is_accepted(change, temperature, random):
                frequencies[address] = frequency
                for other, conflict in conflicts[address].items():
                    costs[other][current] -= conflict
                    costs[other][frequency] += conflict
    return frequencies

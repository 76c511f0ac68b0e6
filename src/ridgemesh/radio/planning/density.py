"""Planning for a dense district, in which all relays hear each other however far apart they are.

Relays without children then share a few frequencies in aligned cells, and leave the others to the parents.
"""

from collections import Counter
from collections.abc import Mapping, Set
from dataclasses import replace
from statistics import median

from ridgemesh.radio.planning.costs import PlannerSettings
from ridgemesh.radio.planning.survey import Levels, Survey
from ridgemesh.radio.planning.trees import Forest

_DENSE_LINK_COUNT = 14  # A report has at most 24 links. The median relay of a generated district has about 5.
_NEARBY_EXCESS_DB = 2.0


def is_dense(relay_levels_db: Levels) -> bool:
    return median(map(len, relay_levels_db.values() or [{}])) >= _DENSE_LINK_COUNT


def select_nearby_links(relay_levels_db: Levels) -> Levels:
    """Return the links between relays that may hear each other's handhelds.

    In a dense district, a link of the usual level shows no more than that both relays are in it.
    """
    if not is_dense(relay_levels_db):
        return relay_levels_db
    nearby = {}
    for relay, levels_db in relay_levels_db.items():
        limit_db = median(levels_db.values() or [0]) + _NEARBY_EXCESS_DB
        nearby[relay] = {peer: level_db for peer, level_db in levels_db.items() if level_db > limit_db}
    return nearby


def create_dense_settings(settings: PlannerSettings) -> PlannerSettings:
    """A parent needs a frequency of its own, so trees are flat. Each visit costs an aligned cell a window."""
    return replace(
        settings,
        depth_gain=6.0,
        depth_lateness=5.0,
        link_conflict_weight=3.0,
        link_overlap=0.0,
        two_hop_conflict=0.0,
        period_idle_s=settings.period_min_s,
    )


def add_unreported_links(survey: Survey) -> Survey:
    """Return `survey` with every other relay heard as weakly as the weakest that a relay has reported."""
    relays = survey.relay_levels_db.keys()
    return survey._replace(
        relay_levels_db={
            relay: dict.fromkeys(relays - {relay}, min(levels_db.values(), default=0)) | dict(levels_db)
            for relay, levels_db in survey.relay_levels_db.items()
        }
    )


def list_leaves(forest: Forest) -> set[int]:
    return {address for address, relay in forest.relays.items() if relay.parent and not relay.children}


def select_aligned_relays(leaves: Set[int], frequencies: Mapping[int, int]) -> set[int]:
    """Return the `leaves` that share their frequency with another."""
    counts = Counter(frequencies[leaf] for leaf in leaves)
    return {leaf for leaf in leaves if counts[frequencies[leaf]] > 1}

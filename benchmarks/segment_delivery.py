"""Simulate the time in which a segment of 30 vertices reaches a team of six, on an otherwise idle radio.

Usage: PYTHONPATH=tests python benchmarks/segment_delivery.py [SEED_COUNT]

The second figures are for a team that gets a hazard of 30 vertices at the same time.
Each link loses 5% of its frames.
"""

import sys
from itertools import product
from random import Random
from statistics import median

from support.search import assign_shape, call_messenger, create_search, create_segment, get_context

from ridgemesh.incident.search.shapes import ShapeKind, add_shapes, list_shapes

FIRST_SEED = 6810


def measure_delivery_s(seed, relay_count, has_hazard):
    """Return the seconds until all six have the segment."""
    simulation = create_search(seed, handheld_count=6, relay_count=relay_count, loss=0.05)
    coordinator, start_s, random = simulation.coordinators[0], simulation.scheduler.now_s, Random(seed)
    shapes = create_segment("AA 101", random), create_segment("Cliff", random, ShapeKind.HAZARD)
    add_shapes(get_context(coordinator), shapes[: 1 + has_hazard], False)
    call_messenger(coordinator, assign_shape, shapes[0].name, "Team 0")
    while not all(shapes[0].name in [s.name for s in list_shapes(h.store)] for h in simulation.handhelds):
        simulation.advance_time(1)
    return simulation.scheduler.now_s - start_s


if __name__ == "__main__":
    seeds = range(FIRST_SEED, FIRST_SEED + int(sys.argv[1] if sys.argv[1:] else 20))
    for has_hazard, relay_count in product((False, True), range(4)):
        times_s = [measure_delivery_s(seed, relay_count, has_hazard) for seed in seeds]
        print(
            f"{relay_count + 1} hops{', with a hazard' * has_hazard}: median {median(times_s):.0f} s, maximum"
            f" {max(times_s):.0f} s, {sum(time_s <= 120 for time_s in times_s)} of {len(seeds)} within 120 s"
        )

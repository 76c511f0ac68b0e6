"""Chooses a tree's period, and the time of each visit within it."""

import math
from collections.abc import Iterator
from random import Random

from ridgemesh.radio.access.cells.plan import Appointment
from ridgemesh.radio.planning.trees import Forest, PlannedRelay


def choose_period_s(forest: Forest, root: PlannedRelay, load_per_hour: float, random: Random) -> float:
    settings = forest.settings
    load_share = min(1, load_per_hour / settings.period_load_per_hour)
    lower_limit_s = settings.period_idle_s + (settings.period_min_s - settings.period_idle_s) * load_share
    required_s = max(
        relay.overhead_s / max(0.01, settings.period_utilization - relay.work_share)
        for relay in root.iterate_subtree()
    )
    period_s = max(lower_limit_s, min(required_s, settings.period_max_s))
    return period_s * (1 + random.uniform(-1, 1) * settings.period_spread)


def compute_utilization(forest: Forest, relay: PlannedRelay, period_s: float) -> float:
    """Return the relay's share of time in visits, polls and cell payload."""
    return relay.work_share + (relay.overhead_s - forest.settings.cell_frame_s) / period_s


def iterate_appointments(
    forest: Forest, relay: PlannedRelay, period_s: float, start_s: float
) -> Iterator[Appointment]:
    """Yield the appointments of the subtree below `relay`, whose first child is due at `start_s`.

    The busiest child is first, so that it never waits for another's visit.
    """
    settings = forest.settings
    children = sorted(relay.children, key=lambda child: (-child.utilization, child.address))
    for child, next_child in zip(children, children[1:] + children[-1:], strict=True):
        link_share = child.subtree_handheld_count * forest.handheld_rate_per_s * settings.link_message_s
        other_share = (
            compute_utilization(forest, child, period_s) - link_share - settings.exchange_s / period_s
        )
        # A child with little other work waits longer for its poll.
        deadline_share = max(settings.deadline_share_min, settings.deadline_share_max - other_share / 2)
        yield Appointment(child.address, start_s % period_s, deadline_share * period_s)
        payload_s = link_share * period_s
        yield from iterate_appointments(
            forest, child, period_s, start_s + settings.exchange_s + payload_s * settings.child_offset
        )
        excess = min(next_child.utilization - relay.utilization, 1)
        start_s += settings.exchange_s + payload_s * settings.spacing * math.exp(
            settings.spacing_gain * excess
        )

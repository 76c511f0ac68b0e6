"""Surveys for tests of the planner."""

from random import Random

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.planning.costs import create_planner_settings
from ridgemesh.radio.planning.planner import create_plan
from ridgemesh.radio.planning.survey import Survey

FIRST_HANDHELD = 100


def create_survey(roots, links, handheld_groups=()):
    """`links` are (relay, relay, level in dB). A handheld group is a count and its levels by relay."""
    relay_levels_db = {root: {} for root in roots}
    for a, b, level_db in links:
        relay_levels_db.setdefault(a, {})[b] = relay_levels_db.setdefault(b, {})[a] = level_db
    handhelds = [levels_db for count, levels_db in handheld_groups for _ in range(count)]
    return Survey(frozenset(roots), relay_levels_db, dict(enumerate(handhelds, FIRST_HANDHELD)))


def plan_survey(survey, load_per_hour=1000, frequency_count=8, seed=1, **arguments):
    settings = create_planner_settings(RadioParameters(), frequency_count)
    return create_plan(survey, load_per_hour, frequency_count, settings, Random(seed), **arguments)

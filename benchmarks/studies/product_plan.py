"""Runs the product's planner for the model of cells, which reads its plan with `given_plan=1`.

An option `planner.NAME` overrides a field of `PlannerSettings`. Other options reduce the survey of handhelds:
`survey.sample_share` to a sample, `survey.counts=1` to each cell's count, `survey.even=1` to equal counts.
`survey.traffic=1` makes those counts proportional to the cells' messages.
With `survey.revised=1`, that plan is then revised for the true counts.
`survey.at_s` surveys a later time, which bounds the gain from following the handhelds.
"""

import math
import re
from collections import Counter
from dataclasses import replace
from pathlib import Path
from random import Random

from districts import RADIO_COUNT, RELAY_COUNT, ROLES, read_district, read_links

from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.cells.plan import Appointment
from ridgemesh.radio.planning.costs import create_planner_settings
from ridgemesh.radio.planning.planner import create_plan
from ridgemesh.radio.planning.survey import estimate_handheld_levels
from ridgemesh.testbed.sim.given_plan import draw_survey

PREFIX = "planner."
_OPTIONS_TEXT = Path(__file__).with_name("scheduled_cells").joinpath("options.h").read_text()
DEFAULT_OPTIONS = {name: float(value) for name, value in re.findall(r"X\((\w+), ([\d.]+)\)", _OPTIONS_TEXT)}


def reduce_survey(survey, options, random, sends=()):
    handhelds = dict(survey.handheld_levels_db)
    if share := options.get("survey.sample_share"):
        handhelds = dict(random.sample(sorted(handhelds.items()), round(share * len(handhelds))))
    counts = Counter(max(levels_db, key=levels_db.get) for levels_db in handhelds.values())
    if sends:
        message_counts, cell_counts = Counter(node + 1 for send in sends for node in send[:2]), Counter()
        for handheld, levels_db in handhelds.items():
            cell_counts[max(levels_db, key=levels_db.get)] += message_counts[handheld]
        counts = {relay: round(len(handhelds) * n / cell_counts.total()) for relay, n in cell_counts.items()}
    if options.get("survey.even"):
        counts = dict.fromkeys(survey.relay_levels_db, len(handhelds) // RELAY_COUNT)
    if options.get("survey.counts") or options.get("survey.even"):
        handhelds = estimate_handheld_levels(survey.relay_levels_db, counts)
    return survey._replace(handheld_levels_db=handhelds)


def format_product_plan(district_path, options):
    """A node's short address is its index plus 1."""
    options, district = (
        DEFAULT_OPTIONS | options,
        read_district(district_path, has_sends=options.get("survey.traffic")),
    )
    random, frequency_count = Random(options["seed"]), int(options["frequencies"])
    roles = {index + 1: Role[ROLES[district.roles[index]].upper()] for index in range(RADIO_COUNT)}
    links = []
    for a, b, margin_db in read_links(district_path, options.get("survey.at_s", -1)):
        name = "relay_error_db" if b < RELAY_COUNT else "handheld_error_db"  # The default is `draw_survey`'s.
        error_db = random.gauss(0, math.sqrt(options[name] ** 2 - DEFAULT_OPTIONS[name] ** 2))
        links += [(a + 1, b + 1, max(margin_db + error_db, 0)), (b + 1, a + 1, max(margin_db + error_db, 0))]
    full_survey = draw_survey(roles, links, random)
    overrides = {
        name.removeprefix(PREFIX): value for name, value in options.items() if name.startswith(PREFIX)
    }
    settings = create_planner_settings(RadioParameters(), frequency_count)
    parameters, latency_s = RadioParameters(), 0.2 + options["processing_s"]
    headers_s = parameters.get_airtime_s(options["poll_header"]) + parameters.get_airtime_s(
        options["response_header"]
    )
    cell_frame_s = parameters.get_airtime_s(options["cell_header"]) + latency_s + parameters.jitter_s
    settings = replace(
        settings, exchange_s=headers_s + 2 * latency_s + 0.12, cell_frame_s=cell_frame_s, **overrides
    )
    arguments = options["plan_load"] or options["load"], frequency_count, settings, random
    plan = create_plan(reduce_survey(full_survey, options, random, district.sends), *arguments)
    if options.get("survey.revised"):
        survey = reduce_survey(full_survey, {"survey.counts": 1}, random)
        plan = create_plan(survey, *arguments, previous=plan.arrangement)
    return "".join(format_share(plan.shares[index + 1]) for index in range(RELAY_COUNT))


def format_share(share):
    _, offset_s, deadline_s = share.appointment or Appointment(0, 0, 0)
    return (
        f"{share.parent - 1} {share.root - 1} {share.depth} {share.frequency} "
        f"{share.neighbor_frequency_mask} {share.period_s} {offset_s} {deadline_s} "
        f"{share.path_cost} {share.utilization}\n"
    )

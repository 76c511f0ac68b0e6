"""The cases at the system's limits, and their targets. Each builder describes its scenario."""

import math
from functools import partial

from field_cases import dead_zones, districts, extremes, figures
from field_cases.cases import DIFFERENCE_FORMAT, MEDIAN, ON_TIME, Case, list_fault_figures
from field_cases.figures import Figure, measure_reference, measure_share, measure_share_difference
from field_cases.runs import Variant
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.report.summary import ON_TIME_SHARE_MIN

_OVERLOAD_FACTORS = 1, 2, 5
_WORST_DISTRICT_LOAD = 7000
_DEAF_NOISE_DB = 100
_CANYON_SHARE_MIN = 0.95
_FINITE_LIMIT_S = 10**6  # Any proof before the end of the run.

_COMMAND = {"command": True}
_CELLS = _COMMAND | {"frequencies": 8}
_STAGING = {"handhelds": 1000}

_SOS_SHOWN = Figure(
    "sos_shown_120_s", partial(figures.measure_prompt_showing_share, labels=["sos"]), minimum=0.99
)
_GOODPUT = Figure("proven_per_hour", partial(figures.measure_goodput, 0), ".0f")


def _create_share_figure(label, minimum=-math.inf, **selection):
    return Figure(label, partial(measure_share, labels=[label], **selection), minimum=minimum)


def _list_difference_figures(label, difference_min, load):
    figure = _create_share_figure(label)
    measure_difference = partial(measure_share_difference, labels=[label])
    return [
        figure,
        Figure(f"{label}_reference", partial(measure_reference, figure.measure)),
        Figure(f"{label}_difference", measure_difference, DIFFERENCE_FORMAT, difference_min),
    ]


def _list_overload_figures(load):
    result = []
    for index, factor in enumerate(_OVERLOAD_FACTORS):
        result.append(Figure(f"goodput_{factor}x", partial(figures.measure_goodput, index), ".0f"))
        if factor > 1:
            measure = partial(figures.measure_goodput_share, index)
            result.append(Figure(f"share_of_peak_{factor}x", measure, minimum=0.9))
    return [*result, _SOS_SHOWN._replace(measure=partial(measure_reference, _SOS_SHOWN.measure))]


def _list_crowd_figures(minimum, load):
    return [_create_share_figure("crowd", minimum), ON_TIME, _SOS_SHOWN, _GOODPUT]


def _list_staging_figures(prompt_share_min, load):
    measure_last = partial(figures.measure_last_proof_s, ["check_in"])
    return [
        Figure("last_check_in_s", measure_last, ".0f", maximum=extremes.CHECK_IN_LIMIT_S, seed_share=1),
        _create_share_figure("check_in", prompt_share_min, limit_s=300)._replace(name="check_in_300_s"),
        _create_share_figure("distant", ON_TIME_SHARE_MIN),
    ]


def _list_uplink_loss_figures(load):
    count_claims = partial(figures.count_uplink_claims, ["between_teams"])
    return [
        Figure("polls_with_a_loop", figures.count_routing_loops, "g", maximum=0, seed_share=1),
        Figure("false_uplinks", count_claims, "g", maximum=0, seed_share=1),
        _create_share_figure("between_teams", 0.9),
        *_list_difference_figures("recovered", -0.02, load),
    ]


def _list_position_figures(load):
    return [_create_share_figure("text", ON_TIME_SHARE_MIN), _create_share_figure("position"), _SOS_SHOWN]


def _list_capacity_figures(load):
    """A median capacity of at least `load` means that half of the seeds pass at it."""
    return [
        ON_TIME._replace(minimum=ON_TIME_SHARE_MIN, seed_share=1 if load <= _WORST_DISTRICT_LOAD else 0.5),
        MEDIAN._replace(maximum=10 if load <= 1000 else math.inf),
        Figure("emergency_60_s", partial(measure_share, limit_s=60, is_emergency=True), minimum=0.99),
        Figure("emergency_120_s", partial(measure_share, is_emergency=True), minimum=0.998),
        _GOODPUT,
    ]


def _list_median_capacity_figures(load):
    return [ON_TIME._replace(minimum=ON_TIME_SHARE_MIN, seed_share=0.5), MEDIAN, _GOODPUT]


def _list_failover_figures(load):
    served = _create_share_figure("early", 0.97, limit_s=300)._replace(name="early_300_s")
    return [served, *_list_difference_figures("later", -0.05, load)]


def _list_settled_figures(load):
    return [_create_share_figure("settled", 0.97), ON_TIME]


def _list_idle_figures(load):
    return [Figure("router_duty_cycle", figures.measure_router_duty_cycle, maximum=0.02, seed_share=1)]


def _list_callout_figures(load):
    return [Figure("p99_proven_s", figures.measure_callout_s, ".0f", maximum=240), ON_TIME]


def _list_coverage_figures(load):
    limit_s = dead_zones.OUT_OF_COVERAGE_S // 2  # The teams are still away then.
    labels = (f"{coverage}/{kind}" for coverage in dead_zones.COVERAGES for kind in ("sos", "order"))
    return [_create_share_figure(label, limit_s=limit_s) for label in labels]


def _list_shift_figures(load):
    return [
        Figure("shown", partial(figures.measure_shown_share, labels=["never_both_on"]), minimum=1),
        _create_share_figure("never_both_on", 1, limit_s=_FINITE_LIMIT_S),
    ]


def _list_canyon_figures(two_limit_s, load):
    return [
        _create_share_figure("one", _CANYON_SHARE_MIN),
        _create_share_figure("two", _CANYON_SHARE_MIN, limit_s=two_limit_s),
        _create_share_figure("sos", 1, limit_s=two_limit_s),
        *(
            Figure(f"{label}_median_s", partial(figures.measure_median_s, labels=[label]), ".0f")
            for label in dead_zones.CANYON_DEPTHS
        ),
        ON_TIME,
    ]


def _list_carrier_figures(load):
    return [
        Figure("sos_shown_60_s", partial(dead_zones.measure_carried_share, "sos", 60), minimum=1),
        Figure("text_shown_300_s", partial(dead_zones.measure_carried_share, "text", 300), minimum=1),
        Figure("slowest_sos_s", partial(dead_zones.measure_slowest_carried_s, "sos"), ".0f"),
        Figure("proven", partial(measure_share, labels=["sos", "text"], limit_s=_FINITE_LIMIT_S)),
        Figure("order_shown", partial(figures.measure_shown_share, labels=["order"])),
    ]


def _list_return_figures(load):
    labels = dead_zones.RETURN_LABELS
    return [
        *(_create_share_figure(label, 1, limit_s=_FINITE_LIMIT_S) for label in labels),
        *(Figure(f"{label}_s", partial(dead_zones.measure_return_delay_s, label), ".0f") for label in labels),
    ]


def _create_overload_case(load, **settings):
    variants = tuple(Variant(extremes.build_sustained_overload, (factor,)) for factor in _OVERLOAD_FACTORS)
    return Case((load,), variants, _list_overload_figures, _COMMAND | settings)


def _create_recovery_case(load, build_scenario, list_figures=None):
    """The reference run has no fault or overload."""
    variants = tuple(Variant(build_scenario, (flag,)) for flag in (True, False))
    return Case(
        (load,), variants, list_figures or partial(_list_difference_figures, "recovered", -0.02), _COMMAND
    )


def _create_deaf_case(role, noise_db):
    """In the reference run the router is off."""
    variants = (
        Variant(extremes.build_deaf_router, (role, noise_db)),
        Variant(districts.build_router_failure, (role,)),
    )
    return Case((2000,), variants, partial(_list_difference_figures, "later", -0.05), _COMMAND)


def _create_cell_case(load, build_scenario, list_figures, **settings):
    return Case((load,), (Variant(build_scenario),), list_figures, _CELLS | settings)


def _create_capacity_case(load, **settings):
    return _create_cell_case(load, extremes.build_load_with_alerts, _list_median_capacity_figures, **settings)


def _create_failover_case(role):
    builders = districts.build_router_failure, districts.build_router_absence
    return Case(
        (10_000,), tuple(Variant(builder, (role,)) for builder in builders), _list_failover_figures, _CELLS
    )


_LOAD = Variant(extremes.build_load_with_alerts)

COLLAPSE_CASES = {
    "overload": _create_overload_case(4000),
    "overload-crowd": _create_overload_case(2000, crowd="gateway"),
    "overload-dense": _create_overload_case(1000, dense=True),
    "overload-recovery": _create_recovery_case(2000, extremes.build_overload_recovery),
    "crowd": Case((2000,), (_LOAD,), partial(_list_crowd_figures, 0.97), _COMMAND | {"crowd": "gateway"}),
    "staging": Case(
        (2000,),
        (Variant(extremes.build_staging, (1,)),),
        partial(_list_staging_figures, -math.inf),
        _COMMAND | _STAGING,
    ),
    "all-uplinks": _create_recovery_case(1000, extremes.build_total_uplink_loss, _list_uplink_loss_figures),
    "deaf-gateway": _create_deaf_case(Role.GATEWAY, _DEAF_NOISE_DB),
    "deaf-relay": _create_deaf_case(Role.RELAY, _DEAF_NOISE_DB),
    "noisy-gateway": _create_deaf_case(Role.GATEWAY, 40),
    "noisy-relay": _create_deaf_case(Role.RELAY, 40),
    "gateway-return": _create_recovery_case(4000, extremes.build_gateway_return),
    "positions": Case((2000,), (Variant(extremes.build_positions),), _list_position_figures, _COMMAND),
}

CELL_CASES = {
    "cells-load": Case((1000, _WORST_DISTRICT_LOAD, 12_000), (_LOAD,), _list_capacity_figures, _CELLS),
    "cells-sx126x": _create_capacity_case(10_000, modem="sx126x"),
    "cells-four": _create_capacity_case(8000, frequencies=4),
    "cells-block-loss": _create_capacity_case(8500, loss_block=64),
    "cells-area": _create_capacity_case(10_000, crowd="area"),
    "cells-dense": _create_capacity_case(6000, dense=True, frequencies=16),
    "cells-crowd": Case((4000,), (_LOAD,), partial(_list_crowd_figures, 0.95), _CELLS | {"crowd": "gateway"}),
    "cells-staging": Case(
        (2000,),
        (Variant(extremes.build_staging, (3,)),),
        partial(_list_staging_figures, 0.95),
        _CELLS | _STAGING,
    ),
    "cells-faults": _create_cell_case(10_000, districts.build_faults, list_fault_figures),
    "cells-gateway-death": _create_failover_case(Role.GATEWAY),
    "cells-relay-death": _create_failover_case(Role.RELAY),
    "cells-step": _create_cell_case(10_000, extremes.build_load_step, _list_settled_figures),
    "cells-cold-start": _create_cell_case(10_000, extremes.build_cold_start, _list_settled_figures),
    "cells-idle": Case((), (Variant(extremes.build_idle_district),), _list_idle_figures, _CELLS),
    "cells-callout": _create_cell_case(1000, extremes.build_full_callout, _list_callout_figures),
}

DEAD_ZONE_CASES = {
    "out-of-coverage": Case(
        (1000,), (Variant(dead_zones.build_out_of_coverage),), _list_coverage_figures, _COMMAND
    ),
    "disjoint-shifts": Case(
        (2000,), (Variant(dead_zones.build_disjoint_shifts),), _list_shift_figures, _COMMAND
    ),
    "canyons": Case(
        (2000,), (Variant(dead_zones.build_canyons),), partial(_list_canyon_figures, 120), _COMMAND
    ),
    "canyons-cells": Case(
        (10000,), (Variant(dead_zones.build_canyons),), partial(_list_canyon_figures, 240), _CELLS
    ),
    "carriers": Case((2000,), (Variant(dead_zones.build_carriers),), _list_carrier_figures, _COMMAND),
    "carriers-cells": Case((10000,), (Variant(dead_zones.build_carriers),), _list_carrier_figures, _CELLS),
    "return": Case((2000,), (Variant(dead_zones.build_return),), _list_return_figures, _COMMAND),
}

"""The cases of `benchmarks/field.py` and their targets. Each builder describes its scenario."""

import math
from collections.abc import Callable, Mapping
from functools import partial
from types import MappingProxyType
from typing import Any, NamedTuple

from field_cases import cells, districts, figures, overloads
from field_cases.figures import Figure, measure_reference, measure_share, measure_share_difference
from field_cases.runs import Variant
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.report.summary import ON_TIME_SHARE_MIN
from ridgemesh.testbed.scenario.generator import generate_scenario

_LIGHT_LOAD_MAX = 1000
_UPLINK_LOSS_LOAD_MAX = 250  # Shares at a higher load are only reported.
DIFFERENCE_FORMAT = "+.2%"

ON_TIME = Figure("on_time", measure_share)
_REFERENCE = Figure("reference", partial(measure_reference, measure_share))
MEDIAN = Figure("median_s", figures.measure_median_s, ".1f")
_EMERGENCIES = Figure("emergency_60_s", partial(measure_share, limit_s=60, is_emergency=True))
_CONTROL_SHARE = Figure("control_share", figures.measure_control_share)
_REFUSED_REPLIES = Figure("refused_replies", figures.count_refused_replies, "g", maximum=0, seed_share=1)
_VIOLATIONS = Figure("violations", figures.count_violations, "g", maximum=0, seed_share=1)


class Case(NamedTuple):
    loads: tuple[int, ...]  # The default messages per hour; empty if the traffic is fixed.
    variants: tuple[Variant, ...]  # The run under test, then any reference run.
    list_own_figures: Callable[[int], list[Figure]]  # Takes the load.
    settings: Mapping[str, Any] = MappingProxyType({})  # The `GeneratorOptions` that its targets assume.

    def list_figures(self, load: int) -> list[Figure]:
        return [*self.list_own_figures(load), _VIOLATIONS]


def _list_load_figures(load: int) -> list[Figure]:
    is_light = load <= _LIGHT_LOAD_MAX
    return [
        ON_TIME._replace(minimum=ON_TIME_SHARE_MIN, seed_share=1 if is_light else 0.8),
        MEDIAN._replace(maximum=10 if is_light else 30),
        _EMERGENCIES._replace(minimum=0.99),
        Figure("outsider", partial(figures.measure_group_share, "outsider")),
        Figure("three_or_more_hops", partial(figures.measure_group_share, "three_or_more_hops")),
        Figure("control_s", figures.measure_control_airtime_s, ".0f"),
        _CONTROL_SHARE,
        Figure("max_duty_cycle", figures.measure_duty_cycle),
    ]


def list_fault_figures(load: int) -> list[Figure]:
    return [ON_TIME._replace(minimum=0.97), MEDIAN, _EMERGENCIES, _CONTROL_SHARE]


def _list_comparison_figures(difference_min: float, load: int) -> list[Figure]:
    difference = Figure(
        "difference", measure_share_difference, DIFFERENCE_FORMAT, difference_min, seed_share=1
    )
    return [ON_TIME, _REFERENCE, difference, MEDIAN, _CONTROL_SHARE]


def _list_failure_figures(load: int) -> list[Figure]:
    result = []
    for prefix, labels in ("", ["early", "later"]), ("early_", ["early"]):
        measure = partial(measure_share, labels=labels)
        result += [
            Figure(f"{prefix}on_time", measure),
            Figure(f"{prefix}reference", partial(measure_reference, measure)),
            Figure(
                f"{prefix}difference",
                partial(measure_share_difference, labels=labels),
                DIFFERENCE_FORMAT,
                -0.05,
            ),
        ]
    return result


def _list_uplink_figures(load: int) -> list[Figure]:
    measure = partial(measure_share, limit_s=districts.OUTAGE_PROOF_LIMIT_S)
    labels = "partial/same", "partial/adjacent", "total/same", "total/adjacent"
    minimum = 0.95 if load <= _UPLINK_LOSS_LOAD_MAX else -math.inf
    return [
        *(Figure(label, partial(measure, labels=[label]), minimum=minimum) for label in labels),
        Figure("partial/uplink", partial(measure, labels=["partial/uplink"])),
        Figure("emergency_300_s", partial(measure, is_emergency=True)),
        MEDIAN,
        _CONTROL_SHARE,
    ]


def _list_one_way_figures(load: int) -> list[Figure]:
    return [ON_TIME._replace(minimum=0.9, seed_share=1), MEDIAN]


def _list_driven_figures(load: int) -> list[Figure]:
    return [Figure("to_driven", partial(measure_share, labels=["driven"]), minimum=0.95), ON_TIME]


def _list_crowd_figures(load: int) -> list[Figure]:
    result = [
        Figure("proven", figures.count_proofs, "g"),
        Figure("completion_s", figures.measure_completion_s, ".0f", maximum=900, seed_share=1),
    ]
    return result + [
        figure._replace(name=f"static_{figure.name}", measure=partial(measure_reference, figure.measure))
        for figure in result
    ]


def _list_boot_loop_figures(load: int) -> list[Figure]:
    return [
        Figure("control_ratio", figures.measure_control_ratio, ".3f", maximum=1.1),
        Figure(
            "neighbor_control_ratio", partial(figures.measure_control_ratio, is_neighbors_only=True), ".3f"
        ),
        ON_TIME,
        _REFERENCE,
    ]


def _list_backlog_figures(load: int) -> list[Figure]:
    return [
        Figure("text_s", partial(figures.measure_median_s, labels=["text"]), ".1f"),
        Figure("text_delay_s", figures.measure_text_delay_s, "+.1f", maximum=120, seed_share=1),
        Figure("positions_before_text", figures.count_proofs_before_text, "g"),
    ]


def _list_sos_figures(showing_max_s: int, proof_max_s: int, margin_s: int, load: int) -> list[Figure]:
    shown = Figure("slowest_shown_s", figures.measure_slowest_showing_s, ".0f", maximum=showing_max_s)
    proven = Figure("slowest_proven_s", figures.measure_slowest_proof_s, ".0f", maximum=proof_max_s)
    result = [figure._replace(seed_share=1) for figure in (shown, proven)]
    # One seed's difference from routine priority has a standard deviation of 7 to 40 s, around about 0.
    for name, figure, excess_max_s in ("median", MEDIAN, margin_s), ("slowest", proven, 2 * margin_s):
        measure = partial(figures.measure_excess, figure.measure)
        result += [
            Figure(f"{name}_excess_min_s", measure, "+.0f", maximum=0, confidence=0.01),
            Figure(f"{name}_excess_max_s", measure, "+.0f", maximum=excess_max_s, confidence=0.95),
        ]
    return result


def _list_large_sos_figures(load: int) -> list[Figure]:
    """With 30 handhelds, the median proof is earlier than at routine priority by more than the noise."""
    excess = Figure("median_excess_s", partial(figures.measure_excess, MEDIAN.measure), "+.0f", maximum=0)
    return [*_list_sos_figures(300, 900, 25, load), excess]


def _list_outsider_overload_figures(load: int) -> list[Figure]:
    count_proofs = partial(figures.count_proofs_within, overloads.OVERLOAD_END_S, ["overload"])
    return [
        Figure("replies_shown", partial(figures.measure_shown_share, labels=["reply"]), minimum=1),
        _REFUSED_REPLIES,
        Figure("proven_in_19_min", count_proofs, "g", minimum=150, seed_share=1),
    ]


def _list_long_text_figures(load: int) -> list[Figure]:
    return [
        _REFUSED_REPLIES,
        Figure("long_shown", partial(figures.measure_shown_share, labels=["long"])),
        Figure("routine", partial(measure_share, labels=["routine"])),
    ]


def _list_recovery_figures(load: int) -> list[Figure]:
    return [
        Figure("recovered", partial(figures.measure_median_share, labels=["recovered"]), minimum=0.98),
        ON_TIME,
    ]


def _list_share_figures(minimum: float, load: int) -> list[Figure]:
    return [ON_TIME._replace(minimum=minimum), MEDIAN]


def _list_roaming_figures(load: int) -> list[Figure]:
    return [Figure("moved", partial(measure_share, labels=["moved"]), minimum=0.9), ON_TIME]


def _create_sos_case(handheld_count: int, list_figures: Callable[[int], list[Figure]]) -> Case:
    """The reference run has the same messages at routine priority."""
    variants = tuple(Variant(overloads.build_sos_burst, (handheld_count, flag)) for flag in (True, False))
    return Case((), variants, list_figures)


def _create_contention_case(loads: tuple[int, ...], variant: Variant, difference_min: float) -> Case:
    """Compare `variant` with itself on plain TNCs, which send no READY or signal reports."""
    variants = variant, variant._replace(is_plain_tnc=True)
    return Case(loads, variants, partial(_list_comparison_figures, difference_min))


def _create_failure_case(role: Role) -> Case:
    variants = (
        Variant(districts.build_router_failure, (role,)),
        Variant(districts.build_router_absence, (role,)),
    )
    return Case((4000,), variants, _list_failure_figures)


def _create_callout_case(load: int, is_plain_tnc: bool) -> Case:
    builders = districts.build_callout, districts.build_half_powered_district
    variants = tuple(Variant(builder, is_plain_tnc=is_plain_tnc) for builder in builders)
    return Case((load,), variants, partial(_list_comparison_figures, -0.02))


_DISTRICT = Variant(generate_scenario)
_SWEEP_LOADS = 500, 1000, 4000

STABILITY_CASES = {
    "sos-12": _create_sos_case(12, partial(_list_sos_figures, 120, 300, 10)),
    "sos-30": _create_sos_case(30, _list_large_sos_figures),
    "outsider-overload": Case(
        (), (Variant(overloads.build_outsider_overload),), _list_outsider_overload_figures
    ),
    "long-texts": Case((100,), (Variant(overloads.build_long_texts),), _list_long_text_figures),
    "chain-burst": Case((120,), (Variant(overloads.build_chain_burst),), _list_recovery_figures),
    "roaming": Case((1150,), (Variant(overloads.build_roaming_handheld),), _list_roaming_figures),
    "single-gateway": Case(
        (200,), (Variant(overloads.build_single_gateway),), partial(_list_share_figures, 0.95)
    ),
    "dense": Case((500,), (Variant(overloads.build_dense_district),), partial(_list_share_figures, 0.99)),
    "district-overload": Case((1000,), (Variant(overloads.build_district_overload),), _list_recovery_figures),
}

CASES = {
    **STABILITY_CASES,
    "load": Case(_SWEEP_LOADS, (_DISTRICT,), _list_load_figures),
    "contention": _create_contention_case(_SWEEP_LOADS, _DISTRICT, -0.01),
    "faults": Case((4000,), (Variant(districts.build_faults),), list_fault_figures),
    "gateway-death": _create_failure_case(Role.GATEWAY),
    "relay-death": _create_failure_case(Role.RELAY),
    "uplink-loss": Case((250, 500), (Variant(districts.build_uplink_loss),), _list_uplink_figures),
    "double-fading": _create_contention_case((1000, 4000), Variant(districts.build_double_fading), -0.1),
    "slow-modem": _create_contention_case((1000,), Variant(districts.build_slow_modem_district), -0.1),
    "slow-modem-cell": _create_contention_case((300,), Variant(cells.build_slow_modem_cell), -0.1),
    "one-way-link": Case((30,), (Variant(cells.build_one_way_link),), _list_one_way_figures),
    "driven": Case((1000,), (Variant(districts.build_driven_handhelds),), _list_driven_figures),
    "crowded-cell": Case(
        (), (Variant(cells.build_crowded_cell), Variant(cells.build_static_crowded_cell)), _list_crowd_figures
    ),
    "callout": _create_callout_case(4000, is_plain_tnc=False),
    "callout-plain": _create_callout_case(1000, is_plain_tnc=True),
    "boot-loop": Case((1000,), (Variant(districts.build_boot_loop), _DISTRICT), _list_boot_loop_figures),
    "position-backlog": Case(
        (),
        (Variant(cells.build_position_backlog), Variant(cells.build_position_backlog, (1,))),
        _list_backlog_figures,
    ),
}

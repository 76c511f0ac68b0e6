"""The cases of `benchmarks/field.py`, with their targets. docs/testbed.md describes each."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.field import cells, districts, figures
from ridgemesh.testbed.field.figures import Figure, measure_reference, measure_share, measure_share_difference
from ridgemesh.testbed.field.runs import Variant
from ridgemesh.testbed.generator import generate_scenario
from ridgemesh.testbed.report import ON_TIME_SHARE_MIN

_LIGHT_LOAD_MAX = 1000
_DIFFERENCE_FORMAT = "+.2%"

_ON_TIME = Figure("on_time", measure_share)
_REFERENCE = Figure("reference", partial(measure_reference, measure_share))
_MEDIAN = Figure("median_s", figures.measure_median_s, ".1f")
_EMERGENCIES = Figure("emergency_60_s", partial(measure_share, limit_s=60, is_emergency=True))
_CONTROL_SHARE = Figure("control_share", figures.measure_control_share)
_VIOLATIONS = Figure("violations", figures.count_violations, "g", maximum=0, seed_share=1)


class Case(NamedTuple):
    loads: tuple[int, ...]  # The default messages per hour; empty if the traffic is fixed.
    variants: tuple[Variant, ...]  # The run under test, then any reference run.
    list_own_figures: Callable[[int], list[Figure]]  # Takes the load.

    def list_figures(self, load: int) -> list[Figure]:
        return [*self.list_own_figures(load), _VIOLATIONS]


def _list_load_figures(load: int) -> list[Figure]:
    is_light = load <= _LIGHT_LOAD_MAX
    return [
        _ON_TIME._replace(minimum=ON_TIME_SHARE_MIN, seed_share=1 if is_light else 0.8),
        _MEDIAN._replace(maximum=10 if is_light else 30),
        _EMERGENCIES._replace(minimum=0.99),
        Figure("outsider", partial(figures.measure_group_share, "outsider")),
        Figure("three_or_more_hops", partial(figures.measure_group_share, "three_or_more_hops")),
        Figure("control_s", figures.measure_control_airtime_s, ".0f"),
        _CONTROL_SHARE,
        Figure("max_duty_cycle", figures.measure_duty_cycle),
    ]


def _list_fault_figures(load: int) -> list[Figure]:
    return [_ON_TIME._replace(minimum=0.97), _MEDIAN, _EMERGENCIES, _CONTROL_SHARE]


def _list_comparison_figures(difference_min: float, load: int) -> list[Figure]:
    difference = Figure(
        "difference", measure_share_difference, _DIFFERENCE_FORMAT, difference_min, seed_share=1
    )
    return [_ON_TIME, _REFERENCE, difference, _MEDIAN, _CONTROL_SHARE]


def _list_death_figures(load: int) -> list[Figure]:
    result = []
    for prefix, labels in ("", ["early", "later"]), ("early_", ["early"]):
        measure = partial(measure_share, labels=labels)
        result += [
            Figure(f"{prefix}on_time", measure),
            Figure(f"{prefix}reference", partial(measure_reference, measure)),
            Figure(
                f"{prefix}difference",
                partial(measure_share_difference, labels=labels),
                _DIFFERENCE_FORMAT,
                -0.05,
            ),
        ]
    return result


def _list_uplink_figures(load: int) -> list[Figure]:
    measure = partial(measure_share, limit_s=districts.OUTAGE_PROOF_LIMIT_S)
    labels = "partial/same", "partial/adjacent", "total/same", "total/adjacent"
    return [
        *(Figure(label, partial(measure, labels=[label]), minimum=0.95) for label in labels),
        Figure("partial/uplink", partial(measure, labels=["partial/uplink"])),
        Figure("emergency_300_s", partial(measure, is_emergency=True)),
        _MEDIAN,
        _CONTROL_SHARE,
    ]


def _list_one_way_figures(load: int) -> list[Figure]:
    return [_ON_TIME._replace(minimum=0.9, seed_share=1), _MEDIAN]


def _list_driven_figures(load: int) -> list[Figure]:
    return [Figure("to_driven", partial(measure_share, labels=["driven"]), minimum=0.95), _ON_TIME]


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
        _ON_TIME,
        _REFERENCE,
    ]


def _list_backlog_figures(load: int) -> list[Figure]:
    return [
        Figure("text_s", partial(figures.measure_median_s, labels=["text"]), ".1f"),
        Figure("text_delay_s", figures.measure_text_delay_s, "+.1f", maximum=120, seed_share=1),
        Figure("positions_before_text", figures.count_proofs_before_text, "g"),
    ]


def _create_contention_case(loads: tuple[int, ...], variant: Variant, difference_min: float) -> Case:
    """Compare `variant` with itself on plain TNCs, which allow only contention."""
    variants = variant, variant._replace(is_plain_tnc=True)
    return Case(loads, variants, partial(_list_comparison_figures, difference_min))


def _create_death_case(role: Role) -> Case:
    variants = (
        Variant(districts.build_router_death, (role,)),
        Variant(districts.build_router_absence, (role,)),
    )
    return Case((4000,), variants, _list_death_figures)


def _create_callout_case(load: int, is_plain_tnc: bool) -> Case:
    builders = districts.build_callout, districts.build_half_powered_district
    variants = tuple(Variant(builder, is_plain_tnc=is_plain_tnc) for builder in builders)
    return Case((load,), variants, partial(_list_comparison_figures, -0.02))


_DISTRICT = Variant(generate_scenario)
_SWEEP_LOADS = 500, 1000, 4000

CASES = {
    "load": Case(_SWEEP_LOADS, (_DISTRICT,), _list_load_figures),
    "contention": _create_contention_case(_SWEEP_LOADS, _DISTRICT, -0.01),
    "faults": Case((4000,), (Variant(districts.build_faults),), _list_fault_figures),
    "gateway-death": _create_death_case(Role.GATEWAY),
    "relay-death": _create_death_case(Role.RELAY),
    "uplink-loss": Case((500,), (Variant(districts.build_uplink_loss),), _list_uplink_figures),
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

"""Whole districts with fading, walking teams and the full backbone load."""

import pytest
from field_cases.figures import measure_median_s, measure_share
from field_cases.runs import Variant, simulate_variant

from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "load", "on_time_share_min", "median_max_s"),
    [
        (303, 1000, 0.99, 10),
        (303, 2000, 0.985, 25),
        (303, 4000, 0.99, 30),
        (307, 4000, 0.99, 30),
    ],
)
def test_field_district_carries_its_load(seed, load, on_time_share_min, median_max_s):
    options = GeneratorOptions(seed=seed, load=load, field=True, duration=1800, drain=130)
    run = simulate_variant(Variant(generate_scenario), options)
    assert run.report["violations"] == []
    assert measure_share([run]).value >= on_time_share_min
    assert measure_median_s([run]).value <= median_max_s

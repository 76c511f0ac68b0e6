import pytest
from support.fault_schedules import create_fault_scenario_document

from ridgemesh.testbed.scenario import parse_scenario
from ridgemesh.testbed.simulator import Simulator

QUICK_SEED_COUNT = 4
SEEDS = [pytest.param(seed, marks=[pytest.mark.slow] * (seed > QUICK_SEED_COUNT)) for seed in range(1, 1001)]


@pytest.mark.parametrize("seed", SEEDS)
def test_promises_hold_under_random_faults(seed):
    report = Simulator(parse_scenario(create_fault_scenario_document(seed))).run_scenario()
    assert report["violations"] == []
    assert report["messages"]["delivered"] > 0
    assert report["messages"]["pending"] == 0

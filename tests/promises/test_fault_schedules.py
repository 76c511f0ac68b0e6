import pytest
from support.connectivity import measure_connected_delays_s
from support.fault_schedules import create_fault_scenario_document

from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

CONNECTED_DELAY_MAX_S = 900  # 600 s to find an idle handheld, and 300 s for a long text over six hops.
QUICK_SEED_COUNT = 2
SEEDS = [pytest.param(seed, marks=[pytest.mark.slow] * (seed > QUICK_SEED_COUNT)) for seed in range(1, 1001)]


@pytest.mark.slow
@pytest.mark.parametrize("seed", SEEDS)
def test_promises_hold_under_random_faults(seed):
    report = Simulator(parse_scenario(create_fault_scenario_document(seed))).run_scenario()
    assert report["violations"] == []
    assert report["messages"]["delivered"] > 0
    assert report["messages"]["pending"] == 0


@pytest.mark.slow
@pytest.mark.parametrize("seed", SEEDS)
def test_messages_are_proven_when_a_path_exists_long_enough(seed):
    """The same faults with fewer sends, because the full load can saturate a lossy relay chain."""
    simulator = Simulator(parse_scenario(create_fault_scenario_document(seed, send_count=12)))
    assert simulator.run_scenario()["violations"] == []
    delays_s = measure_connected_delays_s(simulator)
    assert {index: delay_s for index, delay_s in delays_s.items() if delay_s > CONNECTED_DELAY_MAX_S} == {}

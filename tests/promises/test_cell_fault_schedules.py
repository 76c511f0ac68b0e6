"""The random fault schedules with eight frequencies, and a plan that crosses the radio."""

import math

import pytest
from support.connectivity import measure_connected_delays_s
from support.fault_schedules import create_fault_scenario_document

from ridgemesh.node.planning import demand
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

CONNECTED_DELAY_MAX_S = 900  # As with one frequency.
SEEDS = range(1, 25)

pytestmark = pytest.mark.slow


def run_schedule(monkeypatch, seed, send_count):
    """Any message starts cells. With an odd seed they end after a pause, so faults meet both changes."""
    monkeypatch.setattr(demand, "START_LOAD_PER_HOUR", 20)
    monkeypatch.setattr(demand, "IDLE_TIMEOUT_S", 60 if seed % 2 else math.inf)
    document = create_fault_scenario_document(seed, send_count)
    simulator = Simulator(parse_scenario(document | {"radio": document["radio"] | {"frequency_count": 8}}))
    report = simulator.run_scenario()
    assert report["violations"] == []
    return simulator, report


@pytest.mark.parametrize("seed", SEEDS)
def test_promises_hold_under_random_faults(monkeypatch, seed):
    simulator, report = run_schedule(monkeypatch, seed, 40)
    assert report["messages"]["delivered"] > 0 and report["messages"]["pending"] == 0
    gateway = simulator.hosts["gateway0"]
    assert seed % 2 or gateway.node.radio.get_status(gateway.now_s)["cell"]["mode"] == "cell"


@pytest.mark.parametrize("seed", SEEDS)
def test_messages_are_proven_when_a_path_exists_long_enough(monkeypatch, seed):
    delays_s = measure_connected_delays_s(run_schedule(monkeypatch, seed, 12)[0])
    assert {index: delay_s for index, delay_s in delays_s.items() if delay_s > CONNECTED_DELAY_MAX_S} == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="relays keep losing their parents")
def test_messages_on_a_long_chain_are_proven_in_time_after_a_fault(monkeypatch):
    """These were the late ones among 384 schedules. Each has a chain of five relays."""
    for seed in 22041, 23035, 20144, 20036, 20062:
        delays_s = measure_connected_delays_s(run_schedule(monkeypatch, seed, 12)[0])
        assert max(delays_s.values()) <= CONNECTED_DELAY_MAX_S, f"{seed=}"

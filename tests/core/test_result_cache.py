"""The caches of pure functions change no result, and are off outside the simulator."""

from contextlib import nullcontext
from io import StringIO

import pytest

from ridgemesh.core.result_cache import cache_in_simulation, enable_result_caches
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator


def test_results_are_shared_only_while_enabled():
    create_list = cache_in_simulation(4)(lambda value: [value])
    with enable_result_caches():
        assert create_list(1) is create_list(1)
        assert create_list(2) == [2]
    assert create_list(1) is not create_list(1)


@pytest.mark.slow
def test_trace_is_the_same_without_caches(monkeypatch):
    options = GeneratorOptions(
        load=300,
        relays=3,
        gateways=2,
        handhelds=8,
        coordinators=1,
        outsiders=1,
        warmup=120,
        duration=180,
        drain=60,
    )
    document = generate_scenario(options)
    document["backbone"] = document["backbone"] | {"announces_per_s": 1}

    def record_trace():
        trace_file = StringIO()
        assert Simulator(parse_scenario(document), trace_file).run_scenario()["messages"]["delivered"]
        return trace_file.getvalue()

    expected_trace = record_trace()
    monkeypatch.setattr("ridgemesh.testbed.sim.scheduler.enable_result_caches", nullcontext)
    assert record_trace() == expected_trace

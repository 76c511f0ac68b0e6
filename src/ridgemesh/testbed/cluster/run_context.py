"""The objects that every part of a run on one machine shares."""

from typing import NamedTuple

from ridgemesh.testbed.cluster.scheduler import LAG_TOLERANCE_S, RETUNING_LAG_TOLERANCE_S, RealTimeScheduler
from ridgemesh.testbed.scenario.district import ScenarioDistrict, create_district
from ridgemesh.testbed.scenario.model import Scenario


class RunContext(NamedTuple):
    scenario: Scenario
    district: ScenarioDistrict
    scheduler: RealTimeScheduler


def create_run_context(scenario: Scenario) -> RunContext:
    """Create the context. Call it in the event loop."""
    lag_tolerance_s = RETUNING_LAG_TOLERANCE_S if scenario.radio.frequency_count > 1 else LAG_TOLERANCE_S
    scheduler = RealTimeScheduler(scenario.end_s, scenario.warmup_s, lag_tolerance_s)
    return RunContext(scenario, create_district(scenario), scheduler)

"""Emergencies that leave outside the slots of a schedule."""

from unittest.mock import Mock

import pytest
from support.busy_district import create_district, create_links, is_scheduled, wait_until_proven
from support.radio_context import FIRST_HANDHELD, create_context
from support.traffic import assert_delivered

from ridgemesh.radio.access.cycle import CYCLE_S
from ridgemesh.radio.access.preemption import PREEMPTION_BYTES_MAX, Preemption


@pytest.fixture
def simulation(forced_schedule):
    simulation = create_district(links=create_links([1, 1], ["gateway0", "relay0"], loss=0))
    assert all(map(is_scheduled, simulation.handhelds))
    return simulation


@pytest.mark.parametrize("index", [0, 1], ids=["below_gateway", "below_relay"])
@pytest.mark.parametrize("direction", [1, -1], ids=["upward", "downward"])
def test_emergency_is_proven_within_a_cycle_from_any_part_of_it(simulation, index, direction):
    pair = [simulation.handhelds[index], simulation.coordinators[0]][::direction]
    start_s = simulation.scheduler.now_s
    for step in range(5):
        simulation.scheduler.run_until(start_s + step * 5.2 * CYCLE_S)
        assert_delivered(simulation, *pair, timeout_s=CYCLE_S, priority="emergency")
    wait_until_proven(simulation)


@pytest.mark.parametrize("size_bytes", [20, PREEMPTION_BYTES_MAX])
def test_saturated_sender_preempts_a_tenth_of_the_time(size_bytes):
    context, duration_s = create_context(FIRST_HANDHELD), 1000
    preemption = Preemption(context, Mock(emergency_due_s=0))
    airtime_s = 0
    while preemption.due_s < duration_s and airtime_s < duration_s:
        preemption.record_frame(size_bytes, preemption.due_s)
        airtime_s += context.parameters.get_airtime_s(size_bytes)
    assert airtime_s / duration_s == pytest.approx(0.1, abs=0.005)

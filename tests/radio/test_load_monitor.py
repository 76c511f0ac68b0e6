import pytest
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.load import LoadMonitor

from ridgemesh.core.ports import RadioParameters

CYCLE = Cycle(RadioParameters())


def list_busy_states(exchange_counts, hop_count=1, sender_count=20):
    monitor, states, sender = LoadMonitor(CYCLE), [], 0
    for cycle_index, exchange_count in enumerate(exchange_counts):
        for _ in range(exchange_count):
            sender = sender % sender_count + 1
            monitor.record_exchange(sender, hop_count)
        states.append(monitor.update_pressure(0, 20, False, cycle_index * CYCLE.period_s) > 0)
    return states


@pytest.mark.parametrize(("hop_count", "is_busy"), [(1, False), (3, True)])
def test_load_counts_every_hop(hop_count, is_busy):
    assert list_busy_states([2] * 50, hop_count)[-1] == is_busy


def test_surge_engages_the_schedule_at_once_and_a_lower_load_keeps_it():
    states = list_busy_states([20] + [2] * 50 + [0] * 20)
    assert all(states[:51]) and not states[-1]


def test_single_sender_does_not_engage_the_schedule():
    assert not any(list_busy_states([20] * 50, sender_count=1))

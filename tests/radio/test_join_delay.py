from random import Random

import pytest
from ridgemesh.radio.beacon import Beacon
from ridgemesh.radio.join_delay import JoinDelay

from ridgemesh.radio.frame import Frame

YOUNG_BEACON = Beacon(bytes(4), 10.0, 1, 0.0, 0, True, False, False, (), ())
FRAME = Frame(1, 0, {}, [], [])


def create_join_delay(beacon, own_address=1, best_relay=1):
    delay = JoinDelay(own_address, window_s=40, time_scale=1, random=Random(1), now_s=0)
    delay.observe_beacon(beacon, best_relay)
    return delay


def test_traffic_does_not_delay_a_solitary_join():
    delay = create_join_delay(YOUNG_BEACON._replace(mesh_time_s=5000))
    expected_s = delay.due_s
    delay.observe_frame(FRAME, 1)
    assert delay.due_s == expected_s <= 60


def test_overlapping_busy_periods_count_once():
    delay = create_join_delay(YOUNG_BEACON)
    initial_s = delay.due_s
    delay.observe_frame(FRAME, 1)
    delay.observe_frame(FRAME, 1.5)
    assert delay.due_s == pytest.approx(initial_s + 1.7)


def test_forged_frames_cannot_defer_a_join_without_bound():
    delay = create_join_delay(YOUNG_BEACON)
    initial_s = delay.due_s
    for now_s in range(5000):
        delay.observe_frame(FRAME, now_s)
    assert delay.due_s == 4 * initial_s


def test_dense_joins_form_ten_batches_per_relay_within_23_minutes():
    beacon = YOUNG_BEACON._replace(is_dense=True)
    due_times_s = {
        create_join_delay(beacon, address, relay).due_s for address in range(50) for relay in (1, 2, 3)
    }
    assert len(due_times_s) == 30
    assert min(due_times_s) >= 160 and max(due_times_s) <= 1360

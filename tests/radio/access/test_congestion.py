"""The congestion level, and the backoff that follows from it."""

from statistics import mean
from unittest.mock import Mock

import pytest
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, LOADED_ROUTE, create_context

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.wire.routing_items import FULL_LEVEL


def measure_backoff_s(level=0, attempt_count=1, is_emergency=False):
    control = CongestionControl(create_context(FIRST_HANDHELD), LOADED_ROUTE, 0)
    control.follow_level(level, True, 0)
    entry = Mock(kind=PacketKind.MESSAGE, attempt_count=attempt_count, is_emergency=is_emergency)
    return mean(control.draw_backoff_s(entry, 0) for _ in range(200))


@pytest.mark.parametrize(("retry_percent", "is_congested"), [(100, True), (70, True), (10, False)])
def test_level_rises_only_while_many_frames_are_retries(retry_percent, is_congested):
    control = CongestionControl(create_context(FIRST_RELAY), LOADED_ROUTE, 0)
    for now_s in range(200):
        control.record_attempt(now_s % 10 * 10 < retry_percent, 1, now_s)
    assert (control.get_level(200) > 3) if is_congested else (control.get_level(200) < 0.5)
    assert control.get_level(200) < FULL_LEVEL
    assert control.get_level(1200) == 0


def test_handheld_follows_another_relay_upward_only_and_at_a_discount():
    control = CongestionControl(create_context(FIRST_HANDHELD), LOADED_ROUTE, 0)
    control.follow_level(4, False, 0)
    level = control.get_level(0)
    assert 2 < level < 4
    control.follow_level(0, False, 0)
    assert control.get_level(0) == level
    control.follow_level(0, True, 0)
    assert control.get_level(0) < level


def test_backoff_grows_with_the_level():
    assert measure_backoff_s(level=4) > 3 * measure_backoff_s(level=0)


def test_backoff_grows_with_own_attempts_when_the_relay_advertises_nothing():
    assert measure_backoff_s(attempt_count=8) > 10 * measure_backoff_s(attempt_count=1)


def test_emergency_backs_off_too_but_no_longer_than_a_routine_message():
    congested_backoff_s = measure_backoff_s(level=4, is_emergency=True)
    assert 2 * measure_backoff_s(is_emergency=True) < congested_backoff_s <= measure_backoff_s(level=4)


@pytest.mark.parametrize(("handheld_count", "is_burst"), [(1, False), (4, False), (20, True)])
def test_burst_of_emergencies_widens_the_window_until_it_ends(handheld_count, is_burst):
    control = CongestionControl(create_context(FIRST_HANDHELD), LOADED_ROUTE, 0)
    for index in range(handheld_count):
        control.emergencies.record_emergency(FIRST_HANDHELD + index, index)
    assert (control.get_window_s(20) > 10) if is_burst else (control.get_window_s(20) == 0)
    assert control.is_expedited(True, 20) == (handheld_count == 1)
    assert control.get_window_s(200) == 0
    assert control.is_expedited(True, 200)


@pytest.mark.parametrize(("handheld_count", "is_expedited"), [(3, True), (20, False)])
def test_overload_expedites_all_emergencies_but_those_of_a_burst(handheld_count, is_expedited):
    control = CongestionControl(create_context(FIRST_HANDHELD), LOADED_ROUTE, 0)
    for index in range(handheld_count):
        control.emergencies.record_emergency(FIRST_HANDHELD + index, index)
    control.record_overload(20)
    assert control.is_expedited(True, 20) == is_expedited
    assert not control.is_expedited(False, 20)
    assert not control.is_expedited(True, 90)

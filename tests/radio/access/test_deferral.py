"""Neighbors of an RNode gateway leave it idle time under congestion."""

import math
from dataclasses import replace
from itertools import pairwise
from unittest.mock import Mock

import pytest
from support.busy_district import create_district, create_links, run_traffic
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.modem import Modem
from ridgemesh.radio.wire.frame import Frame, get_frame_id
from ridgemesh.radio.wire.routing_items import Advertisement

GATEWAY = FIRST_RELAY - 1
CONGESTED_LEVEL = 6
FRAMES = [bytes([index]) * 30 for index in range(1, 7)]


def create_modem(own_address, csma_slot_s=0.1, get_emergency_due_s=lambda: math.inf):
    context = replace(create_context(own_address), parameters=RadioParameters(csma_slot_s=csma_slot_s))
    return Modem(context, Mock(), None, get_emergency_due_s)


def transmit_frames(modem, level, frames=FRAMES, has_emergency=False):
    """Write each of `frames` as early as possible, and return the times."""
    times_s = []
    for frame in frames:
        times_s.append(modem.timeout_s if times_s else 0)
        modem.finish_frame(False)
        modem.transmit_frame(frame, 127, level, times_s[-1], has_emergency)
    return times_s


@pytest.mark.parametrize(
    ("csma_slot_s", "level", "has_emergency", "is_deferred"),
    [
        (0.1, CONGESTED_LEVEL, False, True),
        (0.1, CONGESTED_LEVEL, True, False),
        (0.1, 1, False, False),
        (0, CONGESTED_LEVEL, False, False),
    ],
)
def test_handheld_defers_only_routine_frames_on_a_congested_rnode(
    csma_slot_s, level, has_emergency, is_deferred
):
    times_s = transmit_frames(create_modem(FIRST_HANDHELD, csma_slot_s), level, has_emergency=has_emergency)
    assert (times_s[-1] > 300) == is_deferred


@pytest.mark.parametrize(("acks", "level"), [([get_frame_id(FRAMES[-1])], CONGESTED_LEVEL), ([], 1)])
def test_confirmation_or_a_low_level_ends_the_deferral(acks, level):
    modem = create_modem(FIRST_HANDHELD)
    now_s = transmit_frames(modem, CONGESTED_LEVEL)[-1] + 10
    modem.observe_frame(Frame(GATEWAY), lambda now_s: CONGESTED_LEVEL, now_s)
    assert modem.timeout_s > now_s + 300
    modem.observe_frame(Frame(GATEWAY, acks=acks), lambda now_s: level, now_s)
    assert modem.timeout_s <= now_s


def test_emergency_ends_the_deferral():
    get_emergency_due_s = Mock(return_value=math.inf)
    modem = create_modem(FIRST_HANDHELD, get_emergency_due_s=get_emergency_due_s)
    get_emergency_due_s.return_value = due_s = transmit_frames(modem, CONGESTED_LEVEL)[-1] + 10
    assert modem.timeout_s == due_s


@pytest.mark.parametrize(("sender", "is_deferred"), [(GATEWAY, True), (FIRST_RELAY + 1, False)])
def test_relay_defers_only_to_a_congested_gateway_and_for_at_most_40_seconds(sender, is_deferred):
    modem = create_modem(FIRST_RELAY)
    frame = Frame(sender, advertisement=Advertisement(congestion_level=CONGESTED_LEVEL))
    modem.observe_frame(frame, lambda now_s: 0, 0)
    gap_max_s = max(later_s - earlier_s for earlier_s, later_s in pairwise(transmit_frames(modem, 0)))
    assert gap_max_s == pytest.approx(40) if is_deferred else gap_max_s < 10


@pytest.mark.parametrize(
    ("level", "interference", "is_starved"), [(3, 0.5, True), (1, 0.5, False), (3, 0.2, False)]
)
def test_gateway_on_a_colliding_channel_is_starved_until_a_confirmation(level, interference, is_starved):
    modem = create_modem(GATEWAY)
    now_s = transmit_frames(modem, level, FRAMES[:3])[-1]
    assert modem.is_starved(level, interference, now_s) == is_starved
    modem.confirm_frames([get_frame_id(FRAMES[1])], now_s)
    assert not modem.is_starved(level, interference, now_s)


@pytest.mark.slow
def test_gateway_of_250_hidden_handhelds_loses_no_reply_at_8000_messages_an_hour():
    simulation = create_district(links=create_links([250], ["gateway0"]), startup_s=900, modem="rnode")
    run_traffic(simulation, 900, 8000)
    simulation.advance_time(180)
    simulation.assert_promises_kept()

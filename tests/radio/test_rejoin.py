"""A relay that starts in range of a schedule whose frames it cannot verify yet."""

import math
from random import Random
from unittest.mock import Mock

from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.router import RouterContext

from ridgemesh.core.arena import Arena
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.frame import ControlType, Frame

SLOT_FRAME = Frame(2, 0, {ControlType.UP_SLOT: b""}, [], [])


def create_router():
    random = Random(1)
    context = RouterContext(1, Mock(), MeshClock(random, False, 0), Arena(65536), random, 1, Mock())
    return RelayRouter(context, 0)


def test_slots_delay_the_first_beacon_by_a_bounded_time():
    router = create_router()
    for now_s in range(1, 100):
        router.observe_unverified_frame(SLOT_FRAME, now_s)
        router.request_beacon(now_s)
        assert router.beacon_due_s == 40


def test_slots_cause_solicitations_only_soon_after_the_start():
    router = create_router()
    router.take_solicitation(2)
    router.observe_unverified_frame(SLOT_FRAME, 3)
    assert router.solicitation_due_s < 9
    router.take_solicitation(9)
    router.observe_unverified_frame(SLOT_FRAME, 700)
    assert router.solicitation_due_s == math.inf

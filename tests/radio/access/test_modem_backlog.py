"""Flow control for a modem that sends no READY."""

import math
from itertools import pairwise
from unittest.mock import Mock

import pytest
from support.busy_district import create_district, create_links, run_traffic, wait_until_proven
from support.radio_context import FIRST_RELAY, create_context

from ridgemesh.radio.access.modem import Modem
from ridgemesh.radio.wire.frame import StandaloneType, encode_standalone_frame, get_frame_id
from ridgemesh.testbed.sim.modems import PlainModem

QUEUE_FRAMES_MAX = PlainModem.queue_frames_max
GATEWAY = FIRST_RELAY - 1
CONGESTED_LEVEL = 5
FRAMES = [bytes([index]) * 30 for index in range(1, 41)]


def transmit_frames(
    frames, congestion_level=0, own_address=FIRST_RELAY, emergency_due_s=math.inf, has_emergency=False
):
    """Write each of `frames` at the previous one's timeout. Return the modem and the times."""
    modem, times_s = Modem(create_context(own_address), Mock(), None, lambda: emergency_due_s), []
    for frame in frames:
        times_s.append(modem.timeout_s if times_s else 0)
        modem.finish_frame(False)
        modem.transmit_frame(frame, 127, congestion_level, times_s[-1], has_emergency)
    return modem, times_s


def test_unconfirmed_frames_do_not_overflow_a_tnc_that_is_blocked_for_90_seconds():
    _, times_s = transmit_frames(FRAMES)
    for first_s, excess_s in zip(times_s, times_s[QUEUE_FRAMES_MAX:], strict=False):
        assert excess_s >= first_s + 90


@pytest.mark.parametrize("congestion_level", [0, CONGESTED_LEVEL])
def test_gateway_that_gets_no_confirmation_keeps_transmitting(congestion_level):
    _, times_s = transmit_frames(FRAMES, congestion_level, GATEWAY)
    assert max(later_s - earlier_s for earlier_s, later_s in pairwise(times_s)) < 60
    assert times_s[-1] < 12 * len(FRAMES)


def test_congested_relay_does_not_overflow_a_tnc_within_five_minutes():
    _, times_s = transmit_frames(FRAMES, CONGESTED_LEVEL)
    assert times_s[QUEUE_FRAMES_MAX] >= 300


@pytest.mark.parametrize("options", [{"emergency_due_s": 0}, {"has_emergency": True}], ids=str)
def test_congestion_does_not_lengthen_the_window_for_an_emergency(options):
    assert transmit_frames(FRAMES, CONGESTED_LEVEL, **options)[1] == transmit_frames(FRAMES)[1]


def test_received_frames_do_not_extend_the_wait_for_a_confirmation():
    modem, _ = transmit_frames(FRAMES[:QUEUE_FRAMES_MAX])
    timeout_s = modem.timeout_s
    modem.record_reception(10)
    assert modem.timeout_s == timeout_s


def test_answer_to_an_update_frame_confirms_only_the_oldest():
    update_frames = [encode_standalone_frame(StandaloneType.UPDATE, FIRST_RELAY, frame) for frame in FRAMES]
    modem, times_s = transmit_frames(update_frames[:QUEUE_FRAMES_MAX])
    timeouts_s = [modem.timeout_s]
    for _ in range(QUEUE_FRAMES_MAX):
        modem.confirm_update_frame(times_s[-1])
        timeouts_s.append(modem.timeout_s)
    assert timeouts_s[0] > timeouts_s[1] > timeouts_s[-1] == times_s[-1]


def test_short_burst_is_not_delayed_but_requests_confirmation():
    modem, times_s = transmit_frames(FRAMES[:5])
    assert times_s[-1] < 4
    assert modem.needs_confirmation(times_s[-1] + 5) and not modem.needs_confirmation(times_s[-1] + 30)


def test_modem_with_ready_needs_no_confirmation():
    modem, times_s = transmit_frames(FRAMES[:5])
    modem.finish_frame(True)
    modem.transmit_frame(FRAMES[5], 127, 0, times_s[-1])
    assert not modem.needs_confirmation(times_s[-1])


@pytest.mark.parametrize(("ready_count", "expected_timeout_count"), [(1, 1), (1000, 20)])
def test_node_stops_waiting_for_ready_that_no_longer_comes(ready_count, expected_timeout_count):
    modem, _ = transmit_frames([])
    for _ in range(ready_count):
        modem.finish_frame(True)
    now_s, timeout_count = 0, 0
    for frame in [FRAMES[0]] * 40:
        modem.transmit_frame(frame, 127, 0, now_s)
        timeout_count += modem.timeout_s > now_s + 5
        now_s = modem.timeout_s
        modem.finish_frame(False)
        modem.confirm_frames([get_frame_id(frame)], now_s)
    assert timeout_count == expected_timeout_count


@pytest.mark.parametrize(("frame_index", "delay_max_s"), [(-1, 0), (-2, 1)])
def test_ack_confirms_its_frame_and_all_earlier_ones(frame_index, delay_max_s):
    frames = FRAMES[:QUEUE_FRAMES_MAX]
    modem, (*_, now_s) = transmit_frames(frames)
    modem.confirm_frames([get_frame_id(b"frame of another node")], now_s)
    assert modem.timeout_s > now_s + 20
    modem.confirm_frames([get_frame_id(frames[frame_index])], now_s)
    assert modem.timeout_s <= now_s + delay_max_s


def test_handhelds_confirm_the_frames_of_a_gateway_that_sends_only_proofs():
    """Without confirmations, the window would admit 8 frames in any 90 s."""
    simulation = create_district(links=create_links([12], ["gateway0"]), modem="plain")
    counters = simulation.runner.medium.modems["gateway0"].counters
    first_count = counters["transmitted"]
    for handheld in simulation.handhelds * 2:
        handheld.send_text(simulation.coordinators[0].address, "Segment clear")
        simulation.advance_time(3.5)
    assert counters["transmitted"] - first_count > 1.5 * QUEUE_FRAMES_MAX
    wait_until_proven(simulation)


@pytest.mark.slow
@pytest.mark.parametrize("modem", ["plain", "rnode"])
def test_overloaded_cell_of_hidden_handhelds_loses_no_reply(modem):
    simulation = create_district(links=create_links([150], ["gateway0"]), startup_s=900, modem=modem)
    run_traffic(simulation, 420, 4000)
    simulation.advance_time(180)
    assert not simulation.runner.medium.modems["gateway0"].counters["queue_full"]
    simulation.assert_promises_kept()

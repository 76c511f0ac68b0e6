"""Flow control for a modem that sends no READY."""

from unittest.mock import Mock

import pytest
from support.busy_district import create_district, create_links, run_traffic
from support.radio_context import FIRST_RELAY, create_context

from ridgemesh.radio.access.modem import Modem
from ridgemesh.radio.wire.frame import get_frame_id
from ridgemesh.testbed.sim.modems import PlainModem

FRAMES = [bytes([index]) * 30 for index in range(PlainModem.queue_frames_max)]
CONGESTED_LEVEL = 5


def transmit_frames(congestion_level, expects_ack=True):
    """Write each of `FRAMES` at the previous one's timeout. Return the modem and the last frame's time."""
    modem, now_s = Modem(create_context(FIRST_RELAY), Mock(), None), 0
    modem.transmit_frame(FRAMES[0], 127, congestion_level, expects_ack, now_s)
    for frame in FRAMES[1:]:
        now_s = modem.timeout_s
        modem.finish_frame(False)
        modem.transmit_frame(frame, 127, congestion_level, expects_ack, now_s)
    return modem, now_s


def test_unconfirmed_frames_do_not_overflow_a_tnc_within_two_minutes_of_congestion():
    modem, _ = transmit_frames(CONGESTED_LEVEL)
    assert modem.timeout_s > 120


def test_frames_that_request_no_ack_do_not_stall_a_congested_node():
    modem, now_s = transmit_frames(CONGESTED_LEVEL, expects_ack=False)
    assert modem.timeout_s < now_s + 5


def test_unconfirmed_frames_delay_nothing_without_congestion():
    modem, _ = transmit_frames(0)
    assert modem.timeout_s < len(FRAMES)


@pytest.mark.parametrize(("frame_index", "delay_max_s"), [(-1, 0), (-2, 1)])
def test_ack_confirms_its_frame_and_all_earlier_ones(frame_index, delay_max_s):
    modem, now_s = transmit_frames(CONGESTED_LEVEL)
    modem.confirm_frames([get_frame_id(b"frame of another node")], now_s)
    assert modem.timeout_s > now_s + 30
    modem.confirm_frames([get_frame_id(FRAMES[frame_index])], now_s)
    assert modem.timeout_s <= now_s + delay_max_s


OVERFLOW_XFAIL = pytest.mark.xfail(strict=True, reason="the gateway overflows the TNC's queue of 8 frames")


@pytest.mark.slow
@pytest.mark.parametrize("modem", [pytest.param("plain", marks=OVERFLOW_XFAIL), "rnode"])
def test_overloaded_cell_of_hidden_handhelds_loses_no_reply(modem):
    simulation = create_district(links=create_links([150], ["gateway0"]), startup_s=900, modem=modem)
    run_traffic(simulation, 420, 4000)
    simulation.advance_time(180)
    assert not simulation.runner.medium.modems["gateway0"].counters["queue_full"]
    simulation.assert_promises_kept()

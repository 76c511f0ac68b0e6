import pytest
from support.frames import encode_packet_frame
from support.radio_context import FIRST_HANDHELD, create_context

from ridgemesh.radio.access.load import PEER_COUNT_MAX, LoadMonitor, LoadReport
from ridgemesh.radio.frame import parse_frame
from ridgemesh.radio.packet import Packet, PacketKind

INTERVAL_S = 10
FRAME = parse_frame(
    encode_packet_frame(3, 1, [Packet(PacketKind.MESSAGE, FIRST_HANDHELD, 0, bytes(40))], True)
)


def list_decisions(frame_counts, handheld_count=20):
    monitor, decisions = LoadMonitor(create_context(1)), []
    for index, frame_count in enumerate(frame_counts):
        for _ in range(frame_count):
            monitor.measure_frame(FRAME)
        monitor.review_load(INTERVAL_S, handheld_count, index * INTERVAL_S)
        decisions.append(monitor.is_schedule_needed)
    return decisions


def test_surge_engages_the_schedule_at_once_and_a_lower_load_keeps_it():
    frame_count = max(count for count in range(20) if not any(list_decisions([count] * 100)))
    decisions = list_decisions([80] + [frame_count] * 50 + [0] * 30)
    assert frame_count and all(decisions[:51]) and not decisions[-1]


def test_expected_proofs_engage_the_schedule_and_get_more_time_in_a_busy_tree():
    monitor = LoadMonitor(create_context(1))
    idle_window_s = monitor.expect_proofs(60)
    monitor.review_load(INTERVAL_S, 60, 0)
    assert monitor.is_schedule_needed
    assert monitor.expect_proofs(60) > 2 * idle_window_s > 0


def test_single_sender_does_not_engage_the_schedule():
    assert not any(list_decisions([40] * 50, handheld_count=1))


@pytest.mark.parametrize("peer_count", [1, PEER_COUNT_MAX, PEER_COUNT_MAX + 3])
def test_gateway_follows_a_peer_until_that_peer_is_silent(peer_count):
    monitor = LoadMonitor(create_context(1))
    for index in range(peer_count):
        monitor.record_peer(index + 2, LoadReport(0, index == peer_count - 1), False, 0)
    for now_s, is_expected in (INTERVAL_S, True), (120, False):
        monitor.review_load(INTERVAL_S, 20, now_s)
        assert monitor.is_schedule_needed == is_expected

import pytest
from support.channel import FRAME, OTHER_FRAME, Channel

from ridgemesh.testbed.sim.medium import RadioLink


def test_rule_1_airtime_and_mtu():
    channel = Channel(("a", "b", 20, 0))
    channel.transmit_frames((0, "a", bytes(500)), (10, "a", bytes(501)))
    assert channel.hosts["a"].ready_times_s == [pytest.approx(4.16)]
    assert channel.hosts["b"].frames == [bytes(500)]
    assert channel.hosts["c"].frames == []


@pytest.mark.parametrize(
    ("submitted_at_s", "full_duplex", "expected_start_s"),
    [(0.029, False, 0.029), (0.03, False, 1), (0.5, False, 1), (0.5, True, 0.5)],
)
def test_rule_2_carrier_sense(submitted_at_s, full_duplex, expected_start_s):
    channel = Channel(("a", "b", 0, 1))
    channel.modems["b"].configure_access(255, 0.1, full_duplex)
    channel.transmit_frames((0, "a", FRAME), (submitted_at_s, "b", FRAME), (0.5, "c", FRAME))
    assert channel.start_times_s == {"a": [0], "b": [pytest.approx(expected_start_s)], "c": [0.5]}


def test_rule_2_default_persistence_is_geometric_in_slots():
    channel = Channel()
    channel.modems["a"].power_off()
    channel.modems["a"].power_on(channel.hosts["a"])
    channel.transmit_frames(*((100 * index, "a", FRAME) for index in range(4000)))
    slot_counts = [round(start_s % 100 / 0.1, 3) for start_s in channel.start_times_s["a"]]
    assert all(count.is_integer() for count in slot_counts)
    for count in range(3):
        assert slot_counts.count(count) / 4000 == pytest.approx(0.25 * 0.75**count, abs=0.02)


def test_rule_3_queue_holds_eight_frames_and_reports_ready():
    channel = Channel(("a", "b", 20, 0))
    frames = [bytes([index]) * 105 for index in range(10)]
    channel.transmit_frames(*((0, "a", frame) for frame in frames))
    assert channel.hosts["b"].frames == frames[:8]
    assert channel.hosts["a"].ready_times_s == pytest.approx(range(1, 9))


@pytest.mark.parametrize(
    ("interferer_margin_db", "interferer_start_s", "expected_frames"),
    [
        (10.4, 5.5, [FRAME]),
        (10.4, 4.5, [FRAME]),
        (10.5, 5.999, []),
        (10.5, 4.001, []),
        (22.4, 5.5, [OTHER_FRAME]),
        (16.4, 6, [FRAME, OTHER_FRAME]),
    ],
)
def test_rule_4_capture(interferer_margin_db, interferer_start_s, expected_frames):
    channel = Channel(("a", "b", 16.4, 0), ("c", "b", interferer_margin_db, 0))
    channel.transmit_frames((5, "a", FRAME), (interferer_start_s, "c", OTHER_FRAME))
    assert channel.hosts["b"].frames == expected_frames


def test_rule_4_half_duplex():
    channel = Channel(("a", "b", 20, 0))
    channel.modems["b"].configure_access(255, 0.1, True)
    channel.transmit_frames((0, "a", FRAME), (0.9, "b", FRAME))
    assert channel.hosts["a"].frames == channel.hosts["b"].frames == []


@pytest.mark.parametrize("name", "ab")
def test_rule_4_power_loss_during_frame(name):
    channel = Channel(("a", "b", 20, 0))
    channel.scheduler.call_at(0.4, channel.modems[name].power_off)
    channel.scheduler.call_at(0.5, channel.modems[name].power_on, channel.hosts[name])
    channel.transmit_frames((0, "a", FRAME), (0.6, "a", OTHER_FRAME))
    assert channel.hosts["b"].frames == [OTHER_FRAME]


def test_rule_4_loss_is_independent_for_each_receiver():
    channel = Channel(("a", "b", 20, 0.3), ("a", "c", 20, 0.3))
    channel.transmit_frames(*((index, "a", index.to_bytes(2)) for index in range(3000)))
    frames_b, frames_c = (set(channel.hosts[name].frames) for name in "bc")
    assert len(frames_b) / 3000 == pytest.approx(0.7, abs=0.03)
    assert len(frames_b & frames_c) / 3000 == pytest.approx(0.49, abs=0.03)


def test_rule_5_latency_and_signal_report():
    channel = Channel(("a", "b", 40, 0), ("a", "c", 12.6, 0))
    channel.transmit_frames(*((2 * index, "a", FRAME) for index in range(200)))
    latencies_s = [time_s % 2 - 1 for time_s in channel.hosts["b"].arrival_times_s]
    assert 0.2 <= min(latencies_s) < 0.21 and 0.29 < max(latencies_s) <= 0.3
    assert (channel.hosts["b"].margins_db[0], channel.hosts["c"].margins_db[0]) == (31, 12.5)


def test_rule_5_jitter_does_not_reorder_frames():
    channel = Channel(("a", "b", 20, 0), jitter_s=30)
    frames = [bytes([index]) for index in range(8)]
    channel.transmit_frames(*((0, "a", frame) for frame in frames))
    assert channel.hosts["b"].frames == frames


def test_plain_tnc_sends_neither_ready_nor_signal_report():
    channel = Channel(("a", "b", 20, 0), is_plain_tnc=True)
    channel.transmit_frames((0, "a", FRAME), (0, "a", FRAME))
    assert channel.hosts["a"].ready_times_s == []
    assert channel.hosts["b"].margins_db == [None, None]


def test_set_links_applies_to_frame_on_air_and_later_frames():
    channel = Channel(("a", "b", 20, 0))
    channel.scheduler.call_at(0.5, channel.medium.set_links, "a", [RadioLink("c", "a", 20, 0)])
    channel.transmit_frames((0, "a", FRAME), (0.6, "c", FRAME), (5, "a", OTHER_FRAME))
    assert channel.start_times_s["c"] == [pytest.approx(1)]
    assert (channel.hosts["b"].frames, channel.hosts["c"].frames) == ([], [OTHER_FRAME])


def test_each_direction_has_its_own_margin_and_loss():
    channel = Channel(("a", "b", 20, 0), ("b", "a", 7, 0), ("a", "c", 20, 1), ("c", "a", 9, 0))
    channel.transmit_frames((0, "a", FRAME), (2, "b", FRAME), (4, "c", FRAME))
    assert [channel.hosts[name].margins_db for name in "abc"] == [[7, 9], [20], []]

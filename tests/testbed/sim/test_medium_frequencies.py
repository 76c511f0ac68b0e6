import pytest
from support.channel import FRAME, OTHER_FRAME, Channel
from support.simulation import create_simulation

from ridgemesh.testbed.sim.fading import FadingParameters

LINKS = ("a", "b", 20, 0), ("c", "b", 20, 0)


def create_channel(*tunings, links=LINKS, **options):
    """Each tuning is a time, a node and a frequency. `channel.tunings` records those that start."""
    channel = Channel(*links, frequency_count=3, **options)
    channel.tunings = []
    channel.medium.record_tuning = lambda *fields: channel.tunings.append((channel.scheduler.now_s, *fields))
    for time_s, name, frequency in tunings:
        channel.scheduler.call_at(time_s, channel.modems[name].tune_frequency, frequency)
    return channel


def test_modem_does_not_transmit_during_a_retune():
    channel = create_channel((1, "a", 1), (5, "a", 2), (5.03, "a", 1))
    channel.transmit_frames((1, "a", FRAME), (5.04, "a", FRAME))
    assert channel.start_times_s["a"] == pytest.approx([1.05, 5.08])


def test_selecting_the_current_frequency_interrupts_nothing():
    channel = create_channel((0.5, "b", 0))
    channel.transmit_frames((0, "a", FRAME))
    assert (channel.hosts["b"].frames, channel.tunings) == ([FRAME], [])


def test_retune_waits_for_the_frames_that_were_queued_before_it():
    channel = create_channel((0, "c", 1), (1.5, "a", 1), (1.7, "a", 2), links=[*LINKS, ("a", "c", 20, 0)])
    channel.transmit_frames((1, "a", FRAME), (1.1, "a", FRAME), (1.6, "a", OTHER_FRAME))
    assert channel.start_times_s["a"] == pytest.approx([1, 2, 3.05])
    assert channel.tunings == [(0, "c", 1), (3, "a", 1), (pytest.approx(4.05), "a", 2)]
    assert (channel.hosts["b"].frames, channel.hosts["c"].frames) == ([FRAME, FRAME], [OTHER_FRAME])


@pytest.mark.parametrize(
    ("receiver_tunings", "is_received"),
    [
        ([], False),
        ([(0, 2)], False),
        ([(0.949, 1)], True),
        ([(0.951, 1)], False),
        ([(1.5, 1)], False),
        ([(0, 1), (1.999, 0)], False),
        ([(0, 1), (2, 0)], True),
        ([(0, 1), (1.2, 0), (1.4, 1)], False),
    ],
)
def test_reception_requires_the_frequency_from_start_to_end(receiver_tunings, is_received):
    channel = create_channel((0, "a", 1), *((time_s, "b", index) for time_s, index in receiver_tunings))
    channel.transmit_frames((1, "a", FRAME))
    assert channel.hosts["b"].frames == [FRAME] * is_received
    assert channel.modems["b"].counters == {"received" if is_received else "off_frequency": 1}


@pytest.mark.parametrize(
    ("sender_tunings", "expected_start_s"),
    [([], 1.5), ([(0.949, 1)], 2), ([(0.951, 1)], 1.5), ([(0, 1), (1.1, 0), (1.2, 1)], 1.5)],
)
def test_carrier_sense_covers_frames_on_its_frequency_since_the_retune(sender_tunings, expected_start_s):
    channel = create_channel((0, "a", 1), *((time_s, "b", index) for time_s, index in sender_tunings))
    channel.transmit_frames((1, "a", FRAME), (1.5, "b", FRAME))
    assert channel.start_times_s["b"] == [pytest.approx(expected_start_s)]


@pytest.mark.parametrize("interferer_start_s", [0.5, 1.5])
@pytest.mark.parametrize(("interferer_margin_db", "expected_frames"), [(54, [FRAME]), (54.1, [])])
def test_another_frequency_interferes_40_db_weaker(interferer_start_s, interferer_margin_db, expected_frames):
    channel = create_channel((0, "c", 1), links=[LINKS[0], ("c", "b", interferer_margin_db, 0)])
    channel.transmit_frames((1, "a", FRAME), (interferer_start_s, "c", OTHER_FRAME))
    assert channel.hosts["b"].frames == expected_frames


def test_frame_that_started_before_the_retune_interferes_at_its_full_level():
    channel = create_channel((0, "a", 1), (0, "c", 1), (1.2, "b", 1))
    channel.transmit_frames((1, "c", OTHER_FRAME), (1.5, "a", FRAME))
    assert channel.modems["b"].counters == {"off_frequency": 1, "collision": 1}


@pytest.mark.parametrize(("interferer_names", "outcome"), [("c", "received"), ("cd", "collision")])
def test_fading_sums_the_interference_of_other_frequencies(interferer_names, outcome):
    links = [("a", "b", 30, 0), ("c", "b", 62, 0), ("d", "b", 62, 0)]
    fading = FadingParameters(0, 0, 120, 0, 0)
    channel = create_channel((0, "c", 1), (0, "d", 2), links=links, names="abcd", fading=fading)
    channel.transmit_frames((1, "a", FRAME), *((1.5, name, OTHER_FRAME) for name in interferer_names))
    assert channel.modems["b"].counters == {outcome: 1, "off_frequency": len(interferer_names)}


def test_boot_resets_the_frequency():
    channel = create_channel((0, "b", 1), (1.5, "b", 2))
    for name in "bc":
        channel.scheduler.call_at(1, channel.modems[name].power_off)
        channel.scheduler.call_at(2, channel.modems[name].power_on, channel.hosts[name])
    channel.transmit_frames((2.01, "a", FRAME), (5, "b", OTHER_FRAME))
    assert channel.tunings == [(0, "b", 1), (2, "b", 0)]
    assert (channel.hosts["b"].frames, channel.hosts["a"].frames) == ([FRAME], [OTHER_FRAME])


@pytest.mark.parametrize(
    "options", [{"is_plain_tnc": True}, {"modem": "plain"}, {"modem": "meshcore"}, {"modem": "rnode"}]
)
def test_modem_that_cannot_retune_refuses(options):
    modem = create_channel(**options).modems["a"]
    modem.tune_frequency(0)
    with pytest.raises(ValueError, match="cannot retune"):
        modem.tune_frequency(1)


def test_trace_has_each_retune_and_the_frequency_of_each_frame():
    simulation = create_simulation(radio={"frequency_count": 2})
    modem = simulation.runner.medium.modems["handheld0"]
    modem.tune_frequency(1)
    modem.transmit_frame(FRAME)
    simulation.advance_time(10)
    simulation.apply_event("crash", node="handheld0", duration_s=1)
    simulation.advance_time(2)
    assert [(line["node"], line["frequency"]) for line in simulation.read_trace("tuned")] == [
        ("handheld0", 1),
        ("handheld0", 0),
    ]
    frequencies = {line["frame"]: line["frequency"] for line in simulation.read_trace("transmitted")}
    assert (next(iter(frequencies.values())), frequencies[FRAME.hex()]) == (0, 1)


@pytest.mark.parametrize("frequency", [-1, 3])
def test_frequency_outside_the_district_is_refused(frequency):
    with pytest.raises(ValueError, match=f"frequency={frequency} is out of range for frequency_count=3"):
        create_channel().modems["a"].tune_frequency(frequency)


@pytest.mark.parametrize(("size_bytes", "expected_share"), [(20, 0.8), (64, 0.8), (96, 0.716), (256, 0.41)])
def test_loss_applies_to_each_block(size_bytes, expected_share):
    channel = Channel(("a", "b", 20, 0.2))
    channel.medium.loss_block_bytes = 64
    channel.transmit_frames(*((10 * index, "a", bytes(size_bytes)) for index in range(3000)))
    assert len(channel.hosts["b"].frames) / 3000 == pytest.approx(expected_share, abs=0.025)

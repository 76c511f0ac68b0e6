import math
from itertools import pairwise
from statistics import NormalDist, correlation, fmean, stdev

import pytest
from support.channel import FRAME, OTHER_FRAME, Channel
from support.simulation import create_simulation

from ridgemesh.node.factory import create_node
from ridgemesh.testbed.sim.fading import FIELD_FADING, FadingParameters, Shadowing
from ridgemesh.testbed.sim.medium import RadioLink

NO_VARIATION = FadingParameters(0, 0, 120, 0, 0)
SAMPLE_COUNT = 3000


def create_channel(*links, **changes):
    return Channel(*links, names="abcdh", fading=NO_VARIATION._replace(**changes))


def transmit_samples(channel, names="a"):
    """Transmit from each of `names` at once, at intervals that make the slow offsets independent."""
    channel.transmit_frames(*((250 * index, name, FRAME) for index in range(SAMPLE_COUNT) for name in names))


def compute_expected_delivery(margin_db):
    return 1 - min(1, 0.03 + 0.87 * math.exp(-margin_db / 2.5))


@pytest.mark.parametrize("margin_db", [-1, 0, 2.5, 6, 30])
def test_loss_follows_the_margin_and_ignores_frame_fading_and_the_listed_loss(margin_db):
    channel = create_channel(("a", "b", margin_db, 0), frame_fading_db=6)
    transmit_samples(channel)
    delivered_share = len(channel.hosts["b"].frames) / SAMPLE_COUNT
    assert delivered_share == pytest.approx(compute_expected_delivery(margin_db), abs=0.02)


def test_loss_includes_the_slow_offset():
    channel = create_channel(("a", "b", 6, 0), relay_shadowing_db=6)
    transmit_samples(channel)
    expected_share = fmean(map(compute_expected_delivery, NormalDist(6, 6).quantiles(1000)))
    assert len(channel.hosts["b"].frames) / SAMPLE_COUNT == pytest.approx(expected_share, abs=0.03)


@pytest.mark.parametrize(
    ("sender", "receiver", "expected_deviation_db"), [(*"ab", 1.5), (*"ah", 3), (*"ha", 3)]
)
def test_shadowing_deviation_depends_on_the_roles(sender, receiver, expected_deviation_db):
    channel = create_channel((sender, receiver, 18, 0), relay_shadowing_db=1.5, handheld_shadowing_db=3)
    transmit_samples(channel, sender)
    assert stdev(channel.hosts[receiver].margins_db) == pytest.approx(expected_deviation_db, rel=0.05)
    assert fmean(channel.hosts[receiver].margins_db) == pytest.approx(18, abs=0.3)


def test_slow_offset_applies_to_both_directions_and_survives_set_links():
    channel = create_channel(
        ("a", "b", 20, 0), ("b", "a", 15, 0), relay_shadowing_db=3, shadowing_period_s=1e9
    )
    channel.scheduler.call_at(20, channel.medium.set_links, "b", [])
    channel.scheduler.call_at(24, channel.medium.set_links, "b", [RadioLink("b", "a", 15, 0)])
    channel.transmit_frames(*((2 * index, "ab"[index % 2], FRAME) for index in range(24)))
    (offset_db,) = {margin_db - 15 for margin_db in channel.hosts["a"].margins_db}
    assert offset_db != 0
    assert set(channel.hosts["b"].margins_db) == {20 + offset_db, 15 + offset_db}


def test_slow_offset_joins_draws_by_quarter_waves_at_a_random_phase():
    phases_s = []
    for key in range(50):
        offsets_db = list(map(Shadowing(str(key), 3, 120).get_offset_db, range(482)))
        assert max(abs(b - a) for a, b in pairwise(offsets_db)) < 0.25
        # Samples of x cos(f pi/2) + y sin(f pi/2) satisfy this recurrence, except around a new draw.
        boundaries_s = [
            time_s
            for time_s in range(1, 481)
            if abs(
                offsets_db[time_s - 1]
                + offsets_db[time_s + 1]
                - 2 * math.cos(math.pi / 240) * offsets_db[time_s]
            )
            > 1e-10
        ]
        assert (len(boundaries_s), len({time_s % 120 for time_s in boundaries_s})) == (8, 2)
        phases_s.append(boundaries_s[0])
    assert {phase_s // 30 for phase_s in phases_s} == {0, 1, 2, 3}


def test_slow_offsets_of_other_pairs_and_periods_are_independent():
    first, second = (list(map(Shadowing(key, 3, 1).get_offset_db, range(0, 6000, 2))) for key in "xy")
    assert abs(correlation(first, second)) < 0.06
    assert abs(correlation(first[1:], first[:-1])) < 0.06


def test_frame_fading_is_independent_for_each_frame_and_receiver():
    channel, reports = create_channel(("a", "b", 20, 0), ("a", "c", 20, 0), frame_fading_db=2), []
    channel.medium.record_signal_reports = lambda *arguments: reports.append(arguments[-1])
    transmit_samples(channel)
    first, second = ([report[name] for report in reports if len(report) == 2] for name in "bc")
    assert stdev(first) == pytest.approx(2, rel=0.05)
    assert abs(correlation(first, second)) < 0.06
    assert abs(correlation(first[1:], first[:-1])) < 0.06


def test_signal_report_is_at_least_zero():
    channel = create_channel(("a", "b", 1, 0), frame_fading_db=2)
    transmit_samples(channel)
    assert min(channel.hosts["b"].margins_db) == 0


def test_capture_uses_the_level_of_each_frame_even_if_links_are_replaced():
    channel = create_channel(("a", "b", 26, 0), ("c", "b", 20, 0), frame_fading_db=2)
    for index in range(SAMPLE_COUNT):
        channel.scheduler.call_at(
            250 * index + 0.5, channel.medium.set_links, "c", [RadioLink("c", "b", 20, 0)]
        )
    transmit_samples(channel, "ac")
    assert len(channel.hosts["b"].frames) / SAMPLE_COUNT == pytest.approx(0.5 * 0.97, abs=0.03)


@pytest.mark.parametrize(
    ("fading", "interferer_margin_db", "second_start_s", "is_captured"),
    [
        (None, 13, 5.3, True),
        (NO_VARIATION, 11, 5.3, False),
        (NO_VARIATION, 11, 4.6, False),
        (NO_VARIATION, 10.9, 5.3, True),
        (NO_VARIATION, 14, 5.6, True),
    ],
)
def test_simultaneous_interference_adds_up(fading, interferer_margin_db, second_start_s, is_captured):
    links = [("a", "b", 20, 0), *((name, "b", interferer_margin_db, 0) for name in "cd")]
    channel = Channel(*links, names="abcd", fading=fading)
    channel.transmit_frames((5, "a", FRAME), (4.5, "c", OTHER_FRAME), (second_start_s, "d", OTHER_FRAME))
    assert channel.modems["b"].counters["collision"] == 3 - is_captured


def test_transmit_jitter_delays_only_a_frame_given_to_an_idle_modem():
    channel = create_channel(transmit_jitter_s=0.02)
    transmit_samples(channel, "aa")
    start_times_s = channel.start_times_s["a"]
    delays_s = [start_s % 250 for start_s in start_times_s[::2]]
    assert 0 <= min(delays_s) < 0.001 and 0.019 < max(delays_s) <= 0.02
    assert fmean(delays_s) == pytest.approx(0.01, rel=0.05)
    assert start_times_s[1::2] == pytest.approx([start_s + 1 for start_s in start_times_s[::2]], abs=1e-6)


def list_reports_db(simulation, sender, receiver):
    lines = simulation.read_trace("received")
    return [
        line["margins_db"][receiver]
        for line in lines
        if line["node"] == sender and receiver in line["margins_db"]
    ]


def run_exchanges(**settings):
    simulation = create_simulation(links=[["gateway0", "handheld0", 20, 0, 12, 0]], **settings)
    for _ in range(10):
        simulation.handhelds[0].send_text(simulation.coordinators[0].address, "Segment 3 clear")
        simulation.advance_time(60)
    return simulation


def test_trace_has_the_signal_reports_of_each_direction():
    simulation = run_exchanges()
    assert set(list_reports_db(simulation, "gateway0", "handheld0")) == {20}
    assert set(list_reports_db(simulation, "handheld0", "gateway0")) == {12}


def test_scenario_fading_reaches_the_medium():
    simulation = run_exchanges(fading=FIELD_FADING._asdict())
    assert stdev(list_reports_db(simulation, "gateway0", "handheld0")) > 1.5


def test_extra_preamble_lengthens_every_frame_and_is_hidden_from_nodes():
    configured_preambles_s = set()

    def create_observed_node(context, now_s):
        configured_preambles_s.add(context.radio_parameters.preamble_s)
        return create_node(context, now_s)

    simulation = run_exchanges(extra_preamble_s=0.3, node_factory=create_observed_node)
    frames = {
        (line["node"], line["at_s"]): bytes.fromhex(line["frame"])
        for line in simulation.read_trace("transmitted")
    }
    preambles_s = {
        round(line["at_s"] - line["start_s"] - 0.008 * len(frames[line["node"], line["start_s"]]), 4)
        for line in simulation.read_trace("received")
    }
    assert (configured_preambles_s, preambles_s) == ({0.16}, {0.46})

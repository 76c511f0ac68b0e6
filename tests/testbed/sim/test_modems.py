"""The models that `--modem` selects, against figures computed by hand from the firmware's rules."""

import pytest
from support.channel import Channel
from support.simulation import create_simulation

from ridgemesh.core.ports import RadioParameters
from ridgemesh.node.modem_timing import describe_lora_modem
from ridgemesh.testbed.sim.modems import LORA_SETTINGS, describe_modem

SYMBOL_S = 0.008192
SLOT_S = 12 * SYMBOL_S


@pytest.mark.parametrize(
    ("modem", "spreading_factor", "size_bytes", "expected_symbol_count"),
    [
        ("meshcore", 10, 49, 16 + 12.25 + 50),
        ("meshcore", 10, 50, 16 + 12.25 + 55),
        ("meshcore", 10, 255, 16 + 12.25 + 260),
        ("meshcore", 8, 50, 32 + 12.25 + 65),
        ("meshcore", 12, 50, 16 + 12.25 + 50),
        ("meshcore", 6, 50, 32 + 14.25 + 90),
        ("meshcore", 11, 50, 16 + 12.25 + 60),
        ("sx126x", 10, 50, 8 + 12.25 + 55),
        ("rnode", 11, 49, 18 + 12.25 + 50),  # Without low data rate optimization.
        ("rnode", 12, 49, 18 + 12.25 + 50),
        ("rnode", 10, 48, 18 + 12.25 + 50),
        ("rnode", 10, 49, 18 + 12.25 + 55),
        ("rnode", 10, 254, 18 + 12.25 + 260),
        ("rnode", 10, 255, 2 * (18 + 12.25) + 260 + 5),
    ],
)
def test_lora_airtime(modem, spreading_factor, size_bytes, expected_symbol_count):
    lora = LORA_SETTINGS._replace(spreading_factor=spreading_factor)
    parameters = describe_lora_modem(modem, lora, RadioParameters())
    airtime_s = parameters.get_airtime_s(size_bytes)
    assert airtime_s == pytest.approx(expected_symbol_count * 2**spreading_factor / 125_000)
    longest_bytes = parameters.find_frame_bytes(airtime_s)
    assert parameters.get_airtime_s(longest_bytes) == airtime_s < parameters.get_airtime_s(longest_bytes + 1)


def test_descriptions_state_who_controls_access():
    meshcore, rnode = (describe_modem(modem, RadioParameters()) for modem in ("meshcore", "rnode"))
    assert (meshcore.mtu_bytes, meshcore.is_persistence_honored, meshcore.access_delay_s) == (255, True, 0)
    assert not rnode.is_persistence_honored
    assert rnode.access_delay_s == pytest.approx(8.5 * SLOT_S)


@pytest.mark.parametrize(("spreading_factor", "expected_slot_s"), [(7, 0.024), (9, 0.049152), (12, 0.1)])
def test_rnode_slot_is_limited(spreading_factor, expected_slot_s):
    lora = LORA_SETTINGS._replace(spreading_factor=spreading_factor)
    assert describe_lora_modem("rnode", lora, RadioParameters()).csma_slot_s == pytest.approx(expected_slot_s)


def test_rnode_rounds_the_bandwidth_up():
    parameters = describe_lora_modem("rnode", LORA_SETTINGS._replace(bandwidth_hz=150_000), RadioParameters())
    assert parameters.bitrate_bps == pytest.approx(1953.125)


@pytest.mark.parametrize(
    ("earlier_frames", "margin_db", "is_sensed"),
    [
        ([], 10, True),
        ([(0.9, "b", b"x")], 30, False),
        ([(0.9, "c", b"x")], 25.9, False),
        ([(0.9, "c", b"x")], 26, True),
    ],
)
def test_sx126x_senses_only_a_frame_whose_preamble_it_received(earlier_frames, margin_db, is_sensed):
    channel = Channel(("a", "b", margin_db, 0), ("c", "b", 20, 0), modem="sx126x")
    channel.modems["a"].configure_access(255, 0.1, True)
    channel.transmit_frames(*earlier_frames, (1, "a", bytes(255)), (2, "b", b"y"))
    assert channel.start_times_s["b"][-1] == pytest.approx(1 + 280.25 * SYMBOL_S if is_sensed else 2)


def test_sx126x_retunes_in_10_ms():
    channel = Channel(("a", "b", 20, 0), modem="sx126x", frequency_count=2)
    for name in "ab":
        channel.modems[name].tune_frequency(1)
    channel.transmit_frames((0, "a", b"x"))
    assert (channel.start_times_s["a"], channel.hosts["b"].frames) == ([0.01], [b"x"])


@pytest.mark.parametrize("modem", ["meshcore", "rnode"])
def test_lora_latency_and_signal_reports(modem):
    channel = Channel(("a", "b", 12.3, 0), ("a", "c", 28.6, 0), names="abc", modem=modem)
    channel.transmit_frames((0, "a", bytes(50)))
    end_s = channel.start_times_s["a"][0] + channel.medium.parameters.get_airtime_s(50)
    assert 0.015 <= channel.hosts["b"].arrival_times_s[0] - end_s <= 0.025
    assert (channel.hosts["b"].margins_db, channel.hosts["c"].margins_db) == ([12.25], [28])
    assert channel.hosts["a"].ready_times_s == ([end_s] if modem == "meshcore" else [])


def test_meshcore_drops_a_second_frame_and_a_long_one():
    channel = Channel(("a", "b", 20, 0), modem="meshcore")
    channel.transmit_frames((0, "a", b"1"), (0.1, "a", b"2"), (5, "a", bytes(256)), (10, "a", bytes(255)))
    assert channel.hosts["b"].frames == [b"1", bytes(255)]


@pytest.mark.parametrize(
    ("second_start_s", "expected_start_s"), [(2, 0.1 + 1.5 * 288.25 * SYMBOL_S), (9, 288.25 * SYMBOL_S)]
)
def test_meshcore_transmits_on_a_channel_that_stays_busy(second_start_s, expected_start_s):
    channel = Channel(("a", "b", 20, 0), ("c", "b", 20, 0), modem="meshcore")
    channel.transmit_frames((0, "a", bytes(255)), (0.1, "b", b"x"), (second_start_s, "c", bytes(255)))
    assert channel.start_times_s["b"] == [pytest.approx(expected_start_s)]


@pytest.mark.parametrize(("configured_at_s", "expected_start_s"), [(0.4, 0.5), (0.6, 288.25 * SYMBOL_S)])
def test_meshcore_full_duplex_does_not_release_a_waiting_frame(configured_at_s, expected_start_s):
    channel = Channel(("a", "b", 20, 0), modem="meshcore")
    channel.scheduler.call_at(configured_at_s, channel.modems["b"].configure_access, 255, 0, True)
    channel.transmit_frames((0, "a", bytes(255)), (0.5, "b", b"x"))
    assert channel.start_times_s["b"] == [pytest.approx(expected_start_s)]


@pytest.mark.parametrize(
    ("previous_frame_count", "expected_slot_count_min"), [(0, 2), (1, 17), (3, 32), (5, 47)]
)
def test_rnode_waits_longer_after_its_own_airtime(previous_frame_count, expected_slot_count_min):
    channel = Channel(modem="rnode")
    slot_counts = set()
    for start_s in range(0, 20_000, 100):
        channel.scheduler.run_until(start_s)
        for _ in range(previous_frame_count):
            channel.modems["a"].transmit_frame(bytes(254))  # 2.38 s each.
        submitted_at_s = start_s + 1.5 + 2.38 * previous_frame_count
        channel.scheduler.run_until(submitted_at_s)
        channel.modems["a"].transmit_frame(b"x")
        channel.scheduler.run_until(start_s + 50)
        slot_counts.add(round((channel.start_times_s["a"][-1] - submitted_at_s) / SLOT_S, 3))
    assert slot_counts == set(range(expected_slot_count_min, expected_slot_count_min + 14))


def test_rnode_countdown_pauses_while_the_channel_is_busy(monkeypatch):
    channel = Channel(("a", "b", 20, 0), modem="rnode")
    slot_counts = iter([5, 12])
    monkeypatch.setattr(channel.medium.random, "randint", lambda *_: next(slot_counts))
    channel.transmit_frames((0, "a", bytes(48)), (0, "b", b"x"))
    end_s = 5 * SLOT_S + 80.25 * SYMBOL_S
    assert channel.start_times_s["b"] == [pytest.approx(end_s + (2 + 7) * SLOT_S - 0.03)]


def test_rnode_sends_its_whole_queue_back_to_back():
    channel = Channel(("a", "b", 20, 0), modem="rnode")
    channel.transmit_frames(*((0, "a", bytes(48)) for _ in range(201)))
    start_times_s = channel.start_times_s["a"]
    assert len(channel.hosts["b"].frames) == 200
    assert start_times_s[-1] - start_times_s[0] == pytest.approx(199 * 80.25 * SYMBOL_S)


@pytest.mark.parametrize("modem", ["plain", "meshcore", "rnode", "sx126x"])
def test_message_is_proven_through_a_relay(modem):
    simulation = create_simulation(relay_count=1, modem=modem)
    assert simulation.scenario.radio.latency_s == 0.015
    message = simulation.handhelds[0].send_text(simulation.coordinators[0].address, "Segment 3 clear")
    simulation.advance_time(300)
    assert simulation.handhelds[0].get_status(message).name == "DELIVERED"


@pytest.mark.slow
@pytest.mark.parametrize("modem", ["plain", "meshcore", "rnode"])
def test_overloaded_radios_keep_a_ten_percent_duty_cycle_in_every_hour(modem):
    simulation = create_simulation(handheld_count=6, modem=modem, radio={"duty_cycle_percent": 10})
    for index in range(1500):
        simulation.handhelds[index % 6].send_text(
            simulation.coordinators[0].address, f"Segment {index} clear"
        )
        simulation.advance_time(3.5)
    frames = [(line["start_s"], line["at_s"], line["node"]) for line in simulation.read_trace("received")]
    peak_s = max(
        sum(
            end_s - start_s
            for start_s, end_s, name in frames
            if name == sender and 0 <= start_s - at_s < 3600
        )
        for at_s, _, sender in frames
    )
    assert 300 < peak_s <= 360

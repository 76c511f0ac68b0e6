"""A saturated relay's admission level, and the frame rate that it leaves to each handheld."""

import math
from statistics import mean
from unittest.mock import Mock

import pytest
from support.busy_district import create_district, create_links
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, LOADED_ROUTE, create_context
from support.radio_mesh import create_settled_mesh
from support.traffic import assert_delivered

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.access.admission import AdmissionController, AdmissionGate
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.wire.frame import Frame, Hop, parse_frame

SAMPLE_INTERVAL_S = 4
MESSAGE = Packet(PacketKind.MESSAGE, FIRST_HANDHELD, UPLINK_ADDRESS, b"text")


def record_delays(controller, delays_s, start_s=0, is_from_handheld=True, answer_delay_s=2, is_full=False):
    """Have each frame follow a reception by `answer_delay_s`, and return the level after the last."""
    for index, delay_s in enumerate(delays_s):
        now_s = start_s + SAMPLE_INTERVAL_S * index
        controller.record_reception(0.5, is_from_handheld, now_s)
        controller.record_frame(is_full, now_s + answer_delay_s)
        controller.record_access_delay(delay_s, now_s + answer_delay_s)
    return controller.get_advertised_level(now_s + answer_delay_s)


def create_controller(handheld_count=300):
    return AdmissionController(create_context(FIRST_RELAY), lambda: handheld_count, 0)


def create_gate(level):
    """Return a handheld's gate that has heard `level` from its parent at time 0, and its link."""
    context, link = create_context(FIRST_HANDHELD), Mock()
    gate = AdmissionGate(context, link, CongestionControl(context, LOADED_ROUTE, 0))
    gate.observe_frame(Frame(FIRST_RELAY, admission_level=level), False, True, 0)
    return gate, link


@pytest.mark.parametrize(
    ("delays_s", "options", "is_saturated"),
    [
        ([0.05, 2.0], {}, True),
        ([0.05, 0.3], {}, False),
        ([0.45, 0.55], {}, False),  # A slow modem on a clear channel.
        ([0.05, 2.0], {"is_from_handheld": False}, False),
        ([0.05, 1.5], {"answer_delay_s": 0.1}, False),
        ([0.05, 4.0], {"answer_delay_s": 0.1}, True),
    ],
)
def test_level_rises_only_if_handhelds_keep_the_channel_busy(delays_s, options, is_saturated):
    level = record_delays(create_controller(), delays_s * 20, **options)
    assert level > 8 if is_saturated else level == 0


def test_busy_carrier_does_not_silence_a_small_cell():
    assert 2 ** record_delays(create_controller(handheld_count=2), [0.05, 4.0] * 20) < 30


@pytest.mark.parametrize("is_full", [False, True])
def test_level_falls_on_a_clear_channel_unless_the_relay_holds_the_messages(is_full):
    controller = create_controller()
    record_delays(controller, [0.05, 2.0] * 20)
    level = record_delays(controller, [0.05] * 50, start_s=160, is_full=is_full)
    assert level > 8 if is_full else level == 0


@pytest.mark.parametrize(("last_delay_s", "is_saturated"), [(0.05, False), (4.0, True)])
def test_level_falls_while_nothing_is_decoded_unless_the_channel_is_jammed(last_delay_s, is_saturated):
    controller = create_controller()
    record_delays(controller, [0.05, 2.0] * 20 + [last_delay_s])
    level = controller.get_advertised_level(360)
    assert level > 8 if is_saturated else level == 0


def test_overload_share_follows_the_time_in_which_the_relay_is_full():
    controller = create_controller()
    for now_s in range(0, 3000, 10):
        controller.record_frame(now_s % 40 == 0, now_s)
    assert controller.get_overload_share(3000) == pytest.approx(0.25, abs=0.01)
    controller.record_frame(True, 3000)  # Its last frame in contention.
    assert controller.get_overload_share(5000) < 0.02


@pytest.mark.parametrize(("frame_interval_s", "age_range_s"), [(10, (120, 120)), (120, (1000, 2000))])
def test_overload_decays_sooner_on_an_idle_channel(frame_interval_s, age_range_s):
    congestion = CongestionControl(create_context(FIRST_HANDHELD), LOADED_ROUTE, 0)
    congestion.record_traffic(0)
    assert congestion.get_overload_age_s(0) == math.inf
    congestion.record_overload(0)
    for now_s in range(0, 121, frame_interval_s):
        congestion.record_traffic(now_s)
    assert age_range_s[0] <= congestion.get_overload_age_s(120) <= age_range_s[1]


@pytest.mark.parametrize(("retry_percent", "is_saturated"), [(80, True), (40, False)])
def test_level_follows_the_retries_without_ready(retry_percent, is_saturated):
    controller = create_controller()
    for index in range(100):
        controller.record_attempt(index % 10 * 10 < retry_percent, 3 * index)
    level = controller.get_advertised_level(300)
    assert level > 7 if is_saturated else level == 0


@pytest.mark.parametrize("level", [4, 6])
def test_backlogged_handheld_sends_once_in_the_advertised_interval(level):
    """The relay's frames, which make it draw again, do not change that rate."""
    gate, link = create_gate(level)
    sent_count, duration_s = 0, 400 * 2**level
    for now_s in range(0, duration_s, 2):
        gate.observe_frame(Frame(FIRST_RELAY, admission_level=level), False, True, now_s)
        while (due_s := max(link.pause_packets.call_args.args[0], now_s)) < now_s + 2:
            gate.record_frame(Frame(FIRST_HANDHELD, [Hop(MESSAGE, FIRST_RELAY, True)]), due_s)
            sent_count += 1
        link.pause_packets.call_args_list.clear()
        link.mock_calls.clear()
    assert sent_count == pytest.approx(400, rel=0.15)


def test_idle_handheld_sends_its_first_message_at_once_but_defers_control_packets():
    gate, link = create_gate(3)
    ends_s = []
    for _ in range(100):
        gate.observe_frame(Frame(FIRST_RELAY, admission_level=3), False, True, 0)
        ends_s.append(link.pause_packets.call_args.args[:2])
    assert all(message_end_s <= 0 for message_end_s, _ in ends_s)
    assert mean(control_end_s for _, control_end_s in ends_s) > 30


def test_only_the_saturated_relay_lowers_its_level():
    gate, _ = create_gate(9)
    gate.observe_frame(Frame(FIRST_RELAY + 1), False, True, 1)
    assert gate.get_level(1) > 8
    gate.observe_frame(Frame(FIRST_RELAY), False, False, 2)
    assert not gate.is_active


def test_gate_opens_within_five_minutes_after_the_relay_fails():
    gate, link = create_gate(10.5)
    gate.record_frame(Frame(FIRST_HANDHELD, [Hop(MESSAGE, FIRST_RELAY, True)]), 0)
    while gate.is_active:
        assert gate.timer_s <= 300
        gate.handle_timer(gate.timer_s)
    assert link.pause_packets.call_args.args[:2] == (-math.inf, -math.inf)


def test_level_holds_back_routine_messages_but_no_emergency(monkeypatch):
    mesh = create_settled_mesh("g0-h1", loss=0)
    monkeypatch.setattr(AdmissionController, "get_advertised_level", lambda self, now_s: 10.5)
    mesh.advance_time(60)
    assert parse_frame(mesh.frames[-1][1]).admission_level == 10.5
    assert mesh.transfer_payload("h1", "g0", timeout_s=10)
    assert not mesh.transfer_payload("h1", "g0", timeout_s=10)
    mesh["h1"].send_payload(UPLINK_ADDRESS, b"SOS", is_emergency=True)
    mesh.advance_time(5)
    assert mesh["g0"].list_payloads()[1:] == [b"SOS"]


@pytest.mark.slow
def test_crowd_of_hidden_handhelds_keeps_its_goodput_and_passes_emergencies():
    """Without admission, about 20 proofs arrive in these five minutes."""
    simulation = create_district(links=create_links([150], ["gateway0"]), startup_s=600)
    (coordinator,), records = simulation.coordinators, simulation.runner.recorder.messages.records.values()
    for index, handheld in enumerate(simulation.handhelds * 6):
        handheld.send_text(coordinator.address, f"Segment {index} clear, returning to the trailhead")
        simulation.advance_time(0.2)
    start_s = simulation.scheduler.now_s
    simulation.advance_time(300)
    assert sum((record.delivered_at_s or 0) > start_s for record in records) > 80
    (health,) = coordinator.node.list_health_records(coordinator.host.now_s)
    assert health["remedy"] == {"action": "add_gateway", "call_sign": "gateway0"}
    for handheld in simulation.handhelds[::50]:
        assert_delivered(simulation, handheld, coordinator, priority="emergency")
    simulation.assert_promises_kept()

"""The duty-cycle limit, alone and in a simulated district."""

import math
from random import Random

import pytest
from support.radio_mesh import create_settled_mesh
from support.simulation import call_node, create_simulation

from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.packet import BackbonePacket, PacketType, create_proof
from ridgemesh.core import payloads
from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.duty_cycle import WINDOW_S, DutyCycleLimiter
from ridgemesh.radio.wire.frame import ITEM_PAYLOAD_BYTES_MAX
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator


def compute_peak_percent(frames):
    """Return the highest duty cycle of any window, for `frames` of (start_s, size_bytes)."""
    airtimes_s = [RadioParameters().get_airtime_s(size_bytes) for _, size_bytes in frames]
    peak_s = total_s = first_index = 0
    for (start_s, _), airtime_s in zip(frames, airtimes_s, strict=True):
        total_s += airtime_s
        while frames[first_index][0] + airtimes_s[first_index] < start_s - WINDOW_S:
            total_s -= airtimes_s[first_index]
            first_index += 1
        peak_s = max(peak_s, total_s)
    return 100 * peak_s / WINDOW_S


def build_longest_frame(limiter, now_s, limit_bytes=500):
    if size_bytes := min(limiter.request_frame_bytes(now_s), limit_bytes):
        limiter.charge_frame(size_bytes, now_s)
    return bytes(size_bytes)


@pytest.mark.parametrize("limit_percent", [1, 10])
@pytest.mark.parametrize("restart_probability", [0, 0.01, 1])
@pytest.mark.parametrize("emergency_due_s", [0, math.inf])
def test_saturated_sender_stays_within_the_limit(limit_percent, restart_probability, emergency_due_s):
    random, parameters = Random(1), RadioParameters(duty_cycle_percent=limit_percent)
    limiter = DutyCycleLimiter(parameters, lambda: emergency_due_s, -WINDOW_S)
    now_s, frames = 0, []
    while now_s < 4 * WINDOW_S:
        if frame := build_longest_frame(limiter, now_s, random.randint(9, 500)):
            frames.append((now_s, len(frame)))
            if random.random() < restart_probability:
                limiter = DutyCycleLimiter(parameters, lambda: emergency_due_s, now_s)
        else:
            assert limiter.defer_timer(now_s) > now_s
            now_s = limiter.defer_timer(now_s)
    utilization_min = 0.5 if restart_probability else 0.9
    assert utilization_min * limit_percent < compute_peak_percent(frames) <= limit_percent


def test_emergency_is_sent_at_once_when_general_credit_is_exhausted():
    emergency_due_s = math.inf
    limiter = DutyCycleLimiter(RadioParameters(duty_cycle_percent=1), lambda: emergency_due_s, 0)
    while build_longest_frame(limiter, WINDOW_S):
        pass
    assert limiter.defer_timer(WINDOW_S) > WINDOW_S + 100
    emergency_due_s = WINDOW_S
    assert limiter.defer_timer(WINDOW_S) == WINDOW_S
    assert build_longest_frame(limiter, WINDOW_S)


def test_frame_size_is_limited_by_the_credit():
    limiter = DutyCycleLimiter(RadioParameters(duty_cycle_percent=10), lambda: math.inf, 0)
    assert 0 < limiter.request_frame_bytes(25) < 400
    assert limiter.get_status(25)["credit_s"] > 1.4
    assert limiter.request_frame_bytes(100) >= 400


def test_limit_too_low_for_the_bit_rate_is_refused():
    with pytest.raises(InputError, match=r"duty_cycle_percent=0\.1 allows 3\.6 s"):
        DutyCycleLimiter(RadioParameters(duty_cycle_percent=0.1), lambda: math.inf, 0)


@pytest.mark.slow
def test_overloaded_district_keeps_the_limit_across_restarts_and_delivers_an_emergency():
    simulation = create_simulation(1, handheld_count=4, radio={"duty_cycle_percent": 3}, startup_s=900)
    coordinator, gateway = simulation.coordinators[0], simulation.gateways[0]
    for index in range(250):
        simulation.handhelds[index % 3].send_text(coordinator.address, f"Segment {index} clear")
        simulation.advance_time(20)
        if index in (60, 120):
            simulation.crash_node(gateway, disk="empty")
            simulation.restart_node(gateway)
    sender = simulation.handhelds[3]
    message_id = sender.send_text(coordinator.address, "Fall", priority="emergency")
    simulation.advance_time(120)

    assert sender.store.get_outbox_message(message_id).status == "delivered"
    assert gateway.node.get_status(gateway.host.now_s)["radio"]["duty_cycle"]["deferrals"] > 0
    records = simulation.read_trace("transmitted")
    for node in gateway, *simulation.handhelds:
        frames = [
            (record["at_s"], len(record["frame"]) // 2) for record in records if record["node"] == node.name
        ]
        assert compute_peak_percent(frames) <= 3


@pytest.mark.slow
@pytest.mark.parametrize("seed", [6001, 6004])
def test_gateways_admit_only_the_replies_that_a_duty_cycle_of_one_percent_can_transmit(seed):
    sizes = {"relays": 13, "gateways": 4, "handhelds": 200, "coordinators": 5, "outsiders": 30}
    options = GeneratorOptions(
        seed=seed, field=True, modem="meshcore", duty_cycle=1, load=330, duration=1800, drain=130, **sizes
    )
    document = generate_scenario(options)
    document["backbone"]["announces_per_s"] = 0.1
    simulator = Simulator(parse_scenario(document))
    assert simulator.run_scenario()["violations"] == []
    assert simulator.runner.recorder.boundary.count_reply_outcomes()["forwarded"] > 10


LATE_PROOFS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="their airtime exceeds 1% of 600 s"
)


@pytest.mark.slow
@pytest.mark.parametrize("timeout_s", [pytest.param(600, marks=LATE_PROOFS), 2400])
def test_simultaneous_proofs_at_a_duty_cycle_of_one_percent_are_all_transmitted(timeout_s):
    """The gateway must admit the first proof of each packet that it has forwarded."""
    options = {"backbone": {"announces_per_s": 0.001}, "radio": {"duty_cycle_percent": 1}}
    simulation = create_simulation(handheld_count=1, startup_s=1200, **options)
    gateway, random = simulation.gateways[0], Random(1)
    handheld = gateway.node.boundary.channel.roster.find_member(simulation.handhelds[0].address)
    signatures = [random.randbytes(64) for _ in range(16)]
    for signature in signatures:
        data = payloads.OutboundData(bytes(16), random.randbytes(96))
        packet = payloads.create_outbound_packet(handheld.short_address, data)
        call_node(gateway, gateway.node.boundary.receive_radio_packet, packet)
        proof = create_proof(BackbonePacket(PacketType.DATA, *data).compute_hash(), signature)
        call_node(gateway, gateway.node.receive_uplink_bytes, encode_frame(proof.encode()))
    simulation.advance_time(timeout_s)
    frames = " ".join(record["frame"] for record in simulation.read_trace("transmitted"))
    assert all(signature.hex() in frames for signature in signatures)


def test_acks_and_beacons_do_not_keep_a_long_packet_out_of_every_frame():
    """They are always due, so the credit never exceeds the shortest frame that the limiter allows."""
    chains = " ".join(f"g0-h{index}" for index in range(1, 7))
    mesh = create_settled_mesh(chains, 3600, parameters=RadioParameters(duty_cycle_percent=1), loss=0)
    payload = mesh.random.randbytes(ITEM_PAYLOAD_BYTES_MAX)
    for step_index in range(20):
        mesh[f"h{step_index % 6 + 1}"].send_payload(0, mesh.random.randbytes(10))
        if step_index == 10:
            assert mesh["g0"].send_payload(mesh["h1"].short_address, payload)
        mesh.advance_time(45)
    assert any(payload in frame for name, frame in mesh.frames if name == "g0")

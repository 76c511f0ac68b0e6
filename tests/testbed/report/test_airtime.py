import pytest
from support.simulation import create_scenario_document, create_simulation

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.radio.wire.frame import TAG_BYTES, Frame, Hop, encode_frame
from ridgemesh.testbed.report.airtime import TIME_CLASSES, RadioTimeCounter
from ridgemesh.testbed.report.run_html import render_run_html
from ridgemesh.testbed.scenario.model import parse_scenario


def create_frame(next_hop, kind, payload):
    hop = Hop(Packet(kind, 9, next_hop, payload), next_hop, True)
    return encode_frame(Frame(9, [hop])) + bytes(TAG_BYTES)


def test_counter_assigns_every_second_to_one_class():
    scenario = parse_scenario(create_scenario_document(warmup_s=10, duration_s=100))
    counter = RadioTimeCounter(scenario, {"gateway0": 1})
    message = create_frame(1, PacketKind.MESSAGE, bytes(50))
    frame_s = scenario.radio.get_airtime_s(len(message))
    for start_s, frame, outcome in [
        (10 - frame_s / 2, create_frame(1, PacketKind.MESSAGE, b"a" * 50), "link_loss"),
        (20, message, "received"),
        (30, message, "received"),
        (40, create_frame(2, PacketKind.MESSAGE, bytes(50)), "received"),
        (50, message, "collision"),
        (50.1, message, "collision"),
        (59.8, message, "half_duplex"),
    ]:
        counter.record_frame("handheld0", frame, start_s, start_s + frame_s, {"gateway0": outcome})
    counter.record_frame("gateway0", create_frame(2, PacketKind.PROOF, bytes(50)), 60, 60 + frame_s, {})

    expected = dict.fromkeys(TIME_CLASSES, 0) | {"payload": 0.4, "proof": 0.4, "header": 2 * (frame_s - 0.4)}
    expected |= {"retry": frame_s, "overheard": frame_s, "link_loss": frame_s / 2, "collision": frame_s + 0.3}
    expected["idle"] = 100 - sum(expected.values())
    assert counter.summarize_radios(100)["gateway0"] == pytest.approx(expected, abs=0.001)


def test_report_locates_late_messages_in_space_and_time():
    simulation = create_simulation(gateway_count=2)
    connected, isolated = simulation.handhelds
    simulation.apply_event("set_links", node=isolated, links=[])
    for _ in range(20):
        for sender in connected, isolated:
            sender.send_text(simulation.coordinators[0].address, "Copy")
        simulation.advance_time(30)
    simulation.advance_time(180)
    report = simulation.create_report()

    assert report["worst_neighborhood"] == "gateway1"
    assert [group["on_time_share"] for group in report["neighborhoods"].values()] == [0, 1]
    assert report["proven_per_hour"] == 80
    assert [row["on_time_share"] for row in report["timeline"]] == [None] * 2 + [0.5] * 10 + [None] * 3
    assert sum(row["proven"] for row in report["timeline"]) == report["timeline"][-1]["backlog"] == 20
    assert report["radio_time_s"]["gateway0"]["payload"] > 0 == report["radio_time_s"]["gateway1"]["payload"]
    for times_s in report["radio_time_s"].values():
        assert sum(times_s.values()) == pytest.approx(900, abs=0.01)


def test_handhelds_without_a_link_are_the_worst_neighborhood():
    simulation = create_simulation(
        links=[["gateway0", "handheld0", 20, 0], ["handheld1", "handheld2", 20, 0]]
    )
    for sender in [simulation.handhelds[0]] * 20 + simulation.handhelds[1:]:
        sender.send_text(simulation.coordinators[0].address, "Copy")
        simulation.advance_time(15)
    report = simulation.create_report()
    shares = {name: group["on_time_share"] for name, group in report["neighborhoods"].items()}
    assert (report["worst_neighborhood"], shares) == ("(no link)", {"(no link)": 0, "gateway0": 1})
    assert "(no link)" in render_run_html(simulation.scenario, report)
